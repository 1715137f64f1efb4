package io.loglake.query.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.TableLoad;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoadCollectorTest {
  @Test
  void attributesDivertedWorkToItsOwner() {
    Map<String, TableLoad> loadByNode =
        Map.of("slow", new TableLoad(600, 10), "fast", new TableLoad(600, 30));
    LoadCollector collector =
        new LoadCollector(
            (address, _, _, _) ->
                CompletableFuture.completedFuture(
                    Json.encode(
                        new Protocol.LoadReport(
                            Map.of(1L, loadByNode.get(address)), true, Map.of(), 0, 0))));
    collector.pollWorkers(
        loadByNode.keySet().stream()
            .map(id -> new NodeInfo(id, Set.of(Role.QUERY), "", id, 1, NodeInfo.State.UP, Map.of()))
            .toList(),
        Map.of(),
        0);
    ShardLayout layout =
        new ShardLayout(
            loadByNode.keySet().stream()
                .map(id -> new ShardLayout.Entry(Shard.of(BucketRange.ALL), List.of(id), ""))
                .toList(),
            BucketRing.EMPTY,
            true);

    assertThat(collector.getBusyNanosByNode(1, layout))
        .isEqualTo(Map.of("slow", 1200L, "fast", 400L));
  }
}
