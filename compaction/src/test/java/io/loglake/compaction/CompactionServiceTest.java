package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.DAY_MILLIS;
import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.table.DataFile;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CompactionServiceTest {
  @Test
  void expiresNothingByPeerTimeFromBeforeItBecameThePlanner() throws InterruptedException {
    long fastMillis = NOW_MILLIS + 30 * DAY_MILLIS;
    var arePeersUp = new AtomicBoolean(true);
    var failedCalls = new CountDownLatch(9);
    RpcClient client =
        (_, _, _, _) -> {
          if (arePeersUp.get()) {
            return CompletableFuture.completedFuture(Longs.toByteArray(fastMillis));
          }
          failedCalls.countDown();
          return CompletableFuture.failedFuture(new TimeoutException());
        };
    RpcServer server = Reflection.newProxy(RpcServer.class, (_, _, _) -> "127.0.0.1");
    try (var harness = new CompactionHarness(Map.of("retention", "3d"))) {
      harness.stopPlanners();
      DataFile file = harness.appendRows(100, NOW_MILLIS);
      // Another writer holds the lease until the peers go down.
      Catalog catalog =
          Reflection.newProxy(
              Catalog.class,
              (_, method, arguments) ->
                  method.getName().equals("tryAcquireLease")
                      ? !arePeersUp.get()
                      : method.invoke(harness.catalog, arguments));
      var context =
          new NodeContext(
              "standby",
              Path.of("unused"),
              Settings.DEFAULTS,
              2,
              1L << 30,
              0,
              Clock.fixed(Instant.ofEpochMilli(fastMillis), ZoneOffset.UTC),
              new SimpleMeterRegistry());

      try (var _ = CompactionService.start(context, catalog, harness.store, server, client)) {
        // A standby that samples its peers does so within this time.
        Thread.sleep(500);
        arePeersUp.set(false);
        assertThat(failedCalls.await(2, TimeUnit.MINUTES)).isTrue();
      }

      assertThat(harness.listFiles()).containsExactly(file);
    }
  }

  @Test
  @SuppressWarnings("unchecked") // The proxy receives the handler as an Object.
  void publishesStagedRecordsWithoutCompaction() {
    Map<RpcMethod, Function<byte[], CompletableFuture<byte[]>>> handlers =
        new ConcurrentHashMap<>();
    RpcServer server =
        Reflection.newProxy(
            RpcServer.class,
            (_, method, arguments) -> {
              if (method.getName().equals("registerHandler")) {
                handlers.put(
                    (RpcMethod) arguments[0],
                    (Function<byte[], CompletableFuture<byte[]>>) arguments[1]);
              }
              return "127.0.0.1";
            });
    RpcClient client = (_, method, request, _) -> handlers.get(method).apply(request);
    var context =
        new NodeContext(
            "writer",
            Path.of("unused"),
            new Settings(Map.of("compaction.enabled", "false")),
            2,
            1L << 30,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    try (var harness = new CompactionHarness(Map.of());
        var _ = CompactionService.start(context, harness.catalog, harness.store, server, client)) {
      KeyedTable table = new KeyedTable(harness, Map.of("primary_key", "owner,name"));
      table.stageChanges(0, List.of(new KeyedTable.Change(1, "name", NOW_MILLIS, null, "payload")));
      CompactionHarness.waitUntil(() -> table.getSnapshot().getRowCount() == 1);
      table.assertLatestRows();
    }
  }
}
