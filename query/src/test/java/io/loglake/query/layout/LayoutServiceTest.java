package io.loglake.query.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.query.worker.Protocol;
import io.loglake.rpc.RpcClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LayoutServiceTest {
  @Test
  @Timeout(120)
  void movesNoShardToANodeThatSentNoLoadReport(@TempDir Path directory)
      throws InterruptedException {
    LocalCatalog catalog = new LocalCatalog();
    for (String nodeId : List.of("a", "b")) {
      catalog.updateNode(
          new NodeInfo(nodeId, Set.of(Role.QUERY), "", nodeId, 1, NodeInfo.State.UP, Map.of()));
    }
    long tableId =
        catalog
            .createTable(
                "events",
                List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true)),
                Map.of())
            .tableId();
    ShardLayout moving =
        new ShardLayout(
            List.of(new ShardLayout.Entry(Shard.of(BucketRange.ALL), "a", "", "b")), true);
    catalog.compareAndSetProperty(ShardLayout.PROPERTY_PREFIX + tableId, 0, moving.encode());
    RpcClient rpc =
        (address, _, _, _) ->
            address.equals("a")
                ? CompletableFuture.completedFuture(
                    Json.encode(new Protocol.LoadReport(Map.of(), true, Map.of())))
                : CompletableFuture.failedFuture(new TimeoutException());
    LayoutService layouts =
        new LayoutService(
            new NodeContext(
                "a",
                directory,
                Settings.DEFAULTS,
                1,
                0,
                0,
                Clock.systemUTC(),
                new SimpleMeterRegistry()),
            catalog.createClient("a"),
            rpc);

    // The round that completes a measurement also assigns a standby.
    while (layouts.getLayout(tableId).equals(moving)) {
      layouts.runRound();
      Thread.sleep(200);
    }

    assertThat(layouts.getLayout(tableId).entries()).allMatch(entry -> entry.owner().equals("a"));
  }
}
