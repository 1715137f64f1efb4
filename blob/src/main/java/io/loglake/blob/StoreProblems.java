package io.loglake.blob;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.loglake.blob.BlobProtocol.DiskStatus;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Explains why reads or writes of the blob service can fail, from one view of the membership. */
final class StoreProblems {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Placement placement;
  private final RpcClient client;

  StoreProblems(Placement placement, RpcClient client) {
    this.placement = placement.createSnapshot();
    this.client = client;
  }

  Optional<String> findProblem() throws InterruptedException {
    return Stream.of(
            placement.findNodeShortage().map("nothing is saved, because %s"::formatted),
            describeDownNodes(),
            describeWaitingNodes())
        .flatMap(Optional::stream)
        .reduce((first, second) -> first + "; " + second);
  }

  private Optional<String> describeDownNodes() {
    List<String> downIds =
        placement.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.DOWN)
            .map(NodeInfo::nodeId)
            .sorted()
            .toList();
    int minCount = placement.getMinReplicaCount();
    return !downIds.isEmpty()
            && (downIds.size() >= minCount || placement.getLiveNodes().size() < minCount)
        ? Optional.of(
            "ingest and queries can fail, because %d of %d blob nodes are down: %s"
                .formatted(downIds.size(), placement.getNodes().size(), String.join(", ", downIds)))
        : Optional.empty();
  }

  /** A node that only copies replicas is no problem while any disk is admitted. */
  private Optional<String> describeWaitingNodes() throws InterruptedException {
    Map<String, DiskStatus> statuses =
        NodeResponses.collect(placement.getLiveNodes(), this::fetchDiskStatus).values();
    boolean hasAdmittedDisk = statuses.values().stream().anyMatch(DiskStatus::isAdmitted);
    Map<String, DiskStatus> waitingStatuses =
        Maps.filterValues(statuses, status -> !hasAdmittedDisk || status.lacksUnavailableObject());
    return waitingStatuses.values().stream()
        .findFirst()
        .map(
            status ->
                "ingest and queries can fail, because blob nodes %s are not ready: %s"
                    .formatted(Iterables.limit(waitingStatuses.keySet(), 10), status.waitReason()));
  }

  private CompletableFuture<DiskStatus> fetchDiskStatus(NodeInfo node) {
    return client
        .call(node.rpcAddress(), BlobProtocol.GET_DISK_STATUS, new byte[0], CALL_TIMEOUT)
        .thenApply(response -> Json.decode(response, DiskStatus.class));
  }
}
