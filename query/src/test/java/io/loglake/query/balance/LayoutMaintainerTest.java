package io.loglake.query.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.type.DataType;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.TableLoad;
import io.loglake.rpc.RpcClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutMaintainerTest {
  private static final List<String> NODE_IDS =
      List.of("query-0", "query-1", "query-2", "query-3", "query-4");

  private final LocalCatalog catalog = new LocalCatalog();
  private final LayoutReader layouts = new LayoutReader(catalog);
  private final Set<String> timedOutNodeIds = new HashSet<>();
  private final Set<String> coldNodeIds = new HashSet<>();
  private LayoutMaintainer maintainer;
  private final Map<String, Protocol.LoadRequest> requestByNodeId = new HashMap<>();
  private Map<Long, List<Integer>> fieldIdsInUse = Map.of();
  private long tableId;
  private long nowNanos;
  private int taskCount;
  private long finishedScanCount;
  private String owner;
  private String standby;

  @BeforeEach
  void createLayoutAndRestartOwner() {
    tableId =
        catalog
            .createTable(
                "events",
                List.of(
                    new Catalog.ColumnDefinition("time", DataType.TIMESTAMP, false),
                    new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
                Map.of("time_column", "time", "bucket_by", "id"))
            .tableId();
    NODE_IDS.forEach(nodeId -> setState(nodeId, NodeInfo.State.UP));
    RpcClient rpc =
        (address, _, request, _) -> {
          requestByNodeId.put(address, Json.decode(request, Protocol.LoadRequest.class));
          return timedOutNodeIds.contains(address)
              ? CompletableFuture.failedFuture(
                  new LogLakeException(ErrorCode.UNAVAILABLE, "Timeout"))
              : CompletableFuture.completedFuture(
                  Json.encode(
                      new Protocol.LoadReport(
                          Map.of(tableId, new TableLoad(1, 0)),
                          !coldNodeIds.contains(address),
                          fieldIdsInUse,
                          taskCount,
                          finishedScanCount)));
        };
    NodeContext node =
        new NodeContext(
            "query-0",
            Path.of("unused"),
            new Settings(Map.of()),
            1,
            0,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    maintainer =
        new LayoutMaintainer(node, catalog.createClient("query-0"), layouts, rpc, () -> nowNanos);
    runRounds(Duration.ofSeconds(30));
    owner = getEntry().owner();
    standby = getEntry().standby();
    setState(owner, NodeInfo.State.DOWN);
    runRounds(Duration.ofSeconds(30));
    setState(owner, NodeInfo.State.UP);
  }

  @ParameterizedTest
  @CsvSource({"300, 300, 8", "300, 0, 8", "20, 300, 1", "1, 0, 1"})
  void slowsBackgroundWorkOnlyWhileScansQueue(
      int queuedCount, long finishedCount, int expectedFactor) {
    taskCount = queuedCount;
    finishedScanCount = finishedCount;
    runRounds(Duration.ofSeconds(15));
    assertThat(BackgroundSlowdown.readFactor(catalog)).isEqualTo(expectedFactor);
    taskCount = 0;
    runRounds(Duration.ofSeconds(15));
    assertThat(BackgroundSlowdown.readFactor(catalog)).isEqualTo(1);
  }

  @Test
  void sendsStoredColumnsOnlyToColdNodes() {
    coldNodeIds.add(owner);
    fieldIdsInUse = Map.of(tableId, List.of(13));
    runRounds(Duration.ofSeconds(30));
    fieldIdsInUse = Map.of();
    runRounds(Duration.ofSeconds(30));

    assertThat(requestByNodeId.get(owner).fieldIdsInUseByTable())
        .isEqualTo(Map.of(tableId, List.of(13)));
    assertThat(requestByNodeId.get(standby).fieldIdsInUseByTable()).isEmpty();
  }

  @Test
  void completesNoMoveToANodeWhosePollTimesOut() {
    timedOutNodeIds.add(owner);
    runRounds(Duration.ofMinutes(10));
    assertThat(getEntry().owner()).isEqualTo(standby);
    assertThat(getEntry().nextOwner()).isEqualTo(owner);

    timedOutNodeIds.clear();
    runRounds(Duration.ofSeconds(30));
    assertThat(getEntry().candidates()).startsWith(owner, standby);
  }

  @Test
  void movesNoShardToANodeThatSentNoLoadReport() {
    runRounds(Duration.ofMinutes(1));
    ShardLayout layout = layouts.getLayout(tableId);
    ShardLayout moving =
        new ShardLayout(
            List.of(new ShardLayout.Entry(getEntry().shard(), getEntry().candidates(), standby)),
            layout.ring(),
            true);
    catalog.compareAndSetProperty(
        ShardLayout.getPropertyKey(tableId),
        layouts.readLayout(tableId).version(),
        moving.encode());
    assertThat(getEntry().nextOwner()).isEqualTo(standby);
    timedOutNodeIds.add(standby);

    for (int round = 0; round < 100; round++) {
      runRounds(LayoutMaintainer.ROUND_INTERVAL);
      assertThat(getEntry().owner()).isEqualTo(owner);
    }
  }

  @Test
  void waitsALimitedTimeForAReturningNodeToBeWarm() {
    coldNodeIds.add(owner);
    runRounds(Duration.ofMinutes(2));
    assertThat(getEntry().owner()).isEqualTo(standby);
    runRounds(Duration.ofMinutes(2));
    assertThat(getEntry().owner()).isEqualTo(owner);
  }

  @Test
  void replacesASingleNodeSoonerThanAZone() {
    String third = getEntry().candidates().get(2);
    List.of(owner, third).forEach(nodeId -> setState(nodeId, NodeInfo.State.DOWN));
    runRounds(Duration.ofMinutes(10));
    assertThat(getEntry().candidates()).hasSize(4).startsWith(standby, owner, third);

    setState(third, NodeInfo.State.UP);
    runRounds(Duration.ofMinutes(1));
    assertThat(getEntry().candidates()).contains(owner);
    runRounds(Duration.ofMinutes(2));
    assertThat(getEntry().candidates()).hasSize(4).doesNotContain(owner);
  }

  private ShardLayout.Entry getEntry() {
    return layouts.getLayout(tableId).entries().getFirst();
  }

  private void runRounds(Duration duration) {
    for (long round = 0; round < duration.dividedBy(LayoutMaintainer.ROUND_INTERVAL); round++) {
      nowNanos += LayoutMaintainer.ROUND_INTERVAL.toNanos();
      maintainer.runRound();
    }
  }

  private void setState(String nodeId, NodeInfo.State state) {
    catalog.updateNode(new NodeInfo(nodeId, Set.of(Role.QUERY), "", nodeId, 1, state, Map.of()));
  }
}
