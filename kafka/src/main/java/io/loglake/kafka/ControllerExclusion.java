package io.loglake.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.loglake.core.DurableFiles;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.patch.RaftPeerFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's record, on its disk, that it exchanges no metadata and no records with some silent
 * peers, in a cluster with three controllers. It admits such a peer again only after the catalog
 * has accepted a {@link DiskGeneration} that is later than its removal from the record. A disk with
 * the latest generation therefore has everything that its node ever exchanged with the peers in its
 * record, even after a rollback. {@link AbsentNodes} relies on that.
 */
final class ControllerExclusion {
  /** One node id on each line. */
  static final String FILE_NAME = "excluded-controller.v1";

  private static final Logger LOG = LoggerFactory.getLogger(ControllerExclusion.class);
  private static final int SILENT_CHECK_COUNT = 4;

  private final String nodeId;
  private final Path dataDirectory;
  private final Path file;
  private final Multiset<Integer> silentCheckCounts = HashMultiset.create();
  private final Set<Integer> excludedIds = new TreeSet<>();

  /** The blocked peers that are no longer in {@link #excludedIds}, nor in the file. */
  private final Set<Integer> returningIds = new HashSet<>();

  /** The file's content, or null after a failed write. */
  private @Nullable List<String> durableNodeIds;

  private @Nullable RaftPeerFilter filter;

  ControllerExclusion(NodeContext context) {
    nodeId = context.nodeId();
    dataDirectory = context.dataDirectory();
    file = dataDirectory.resolve(FILE_NAME);
  }

  /** Returns the nodes that this disk's run had excluded. */
  List<String> listExcludedNodeIds() throws IOException {
    return Files.exists(file)
        ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList()
        : List.of();
  }

  /** Must precede the generation with which Kafka starts, because a new run excludes no peer. */
  synchronized void clearExclusion() throws IOException {
    filter = null;
    deleteFile();
  }

  synchronized void beginRun(RaftPeerFilter runFilter) {
    filter = runFilter;
    durableNodeIds = List.of();
    silentCheckCounts.clear();
    excludedIds.clear();
    returningIds.clear();
  }

  /** Runs one check. Must precede each {@link #confirmGeneration} on the same thread. */
  synchronized void checkPeers(
      KafkaRegistry registry, Map<String, KafkaPeers.Status> statuses, KafkaMetadata metadata)
      throws IOException {
    if (filter == null || registry.controllerCount() == 1) {
      return;
    }
    Set<Integer> senderIds = filter.takeSenderIds();
    Set<Integer> silentIds =
        registry.brokers().stream()
            .map(KafkaRegistry.Broker::nodeId)
            .filter(id -> !id.equals(nodeId) && !statuses.containsKey(id))
            .map(registry::findBrokerId)
            .filter(id -> !senderIds.contains(id))
            .collect(Collectors.toSet());
    silentCheckCounts.retainAll(silentIds);
    silentCheckCounts.addAll(silentIds);
    // An active broker may lead partitions. A node that is cut off itself sees no peer fenced.
    Set<Integer> absentIds =
        silentIds.stream()
            .filter(id -> silentCheckCounts.count(id) >= SILENT_CHECK_COUNT)
            .filter(id -> !metadata.isBrokerActive(id) && !returningIds.contains(id))
            .collect(Collectors.toSet());
    writeFile(
        excludedIds.stream()
            .filter(absentIds::contains)
            .map(id -> registry.getBroker(id).nodeId())
            .toList(),
        filter.isBlockInEffect());
    returningIds.addAll(Sets.difference(excludedIds, absentIds));
    excludedIds.retainAll(absentIds);
    for (int id : absentIds) {
      if (excludedIds.add(id)) {
        filter.blockPeer(id);
      }
    }
  }

  /** Must be called when the catalog has accepted a generation. */
  synchronized void confirmGeneration() {
    if (filter != null) {
      returningIds.forEach(filter::unblockPeer);
      returningIds.clear();
    }
  }

  /** Stores {@code blockedNodeIds}, but no new ones unless {@code isBlockInEffect}. */
  private void writeFile(List<String> blockedNodeIds, boolean isBlockInEffect) throws IOException {
    List<String> storedNodeIds = Objects.requireNonNullElse(durableNodeIds, List.of());
    List<String> nodeIds =
        blockedNodeIds.stream()
            .filter(id -> isBlockInEffect || storedNodeIds.contains(id))
            .toList();
    if (nodeIds.equals(durableNodeIds)) {
      return;
    }
    durableNodeIds = null;
    if (nodeIds.isEmpty()) {
      deleteFile();
    } else {
      LOG.info("Excluding the silent Kafka nodes {} until they return", nodeIds);
      DurableFiles.writeFile(file, String.join("\n", nodeIds).getBytes(StandardCharsets.UTF_8));
    }
    durableNodeIds = nodeIds;
  }

  private void deleteFile() throws IOException {
    Files.deleteIfExists(file);
    DurableFiles.forceFile(dataDirectory);
  }
}
