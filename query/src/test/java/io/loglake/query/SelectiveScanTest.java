package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.scan.ScanService;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node with one core, whose scans return a count of 1, and block unless they filter. */
class SelectiveScanTest {
  private static final String SELECTIVE_QUERY = "SELECT count(*) FROM events WHERE session_id = 7";

  /** Far longer than a scan may run as a lookup. */
  private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(3);

  private final Semaphore hasBlocked = new Semaphore(0);
  private final Semaphore mayContinue = new Semaphore(0);
  private final AtomicBoolean hangsOnce = new AtomicBoolean();
  private final CompletableFuture<Boolean> isHangCanceled = new CompletableFuture<>();

  @Test
  @Timeout(60)
  void overtakesScansOnceKnownAndIsRepeatedAsAScanAfterATimeout(@TempDir Path directory)
      throws InterruptedException {
    NodeContext node =
        new NodeContext(
            "node",
            directory,
            Settings.DEFAULTS,
            1,
            1L << 30,
            256L << 20,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    try (TestCluster tables = new TestCluster();
        NettyRpcServer server = new NettyRpcServer(RpcOptions.create("secret"));
        NettyRpcClient rpc = new NettyRpcClient(RpcOptions.create("secret"));
        QueryService service =
            QueryService.start(
                node, tables.catalog, createScans(node), server, new RelayingRpcClient(rpc))) {
      TestCluster.runStatement(tables.openSession(), EventSchema.getCreateTableSql("events", 1));
      EventBatchBuilder rows = new EventBatchBuilder(10_000);
      new EventGenerator(3, 1000, 5000, false, 0)
          .generateEvents(
              1_700_000_000_000L,
              1_700_000_003_000L,
              _ -> true,
              event -> rows.appendEvent(event, 0, rows.getRowCount()));
      tables.appendFile("events", rows.build());
      SqlService sql =
          new SqlService(tables.catalog, service, new MemoryObjectStore(), Settings.DEFAULTS);
      SqlSession session = sql.openSession("admin", Map.of());
      Runnable selectiveQuery =
          () ->
              assertThat(TestCluster.runStatement(session, SELECTIVE_QUERY)).containsExactly("[1]");

      // Measured times decide whether a scan runs as a lookup, so a pause can spoil a trial.
      do {
        selectiveQuery.run();
      } while (!tryOvertakeScan(sql, selectiveQuery));

      do {
        hangsOnce.set(true);
        selectiveQuery.run();
      } while (!Futures.awaitCompletion(isHangCanceled, TRIAL_TIMEOUT));
    }
  }

  /** Returns whether {@code query} finishes while a scan holds the only core. */
  private boolean tryOvertakeScan(SqlService sql, Runnable query) throws InterruptedException {
    Thread scan =
        Thread.startVirtualThread(
            () ->
                TestCluster.runStatement(
                    sql.openSession("admin", Map.of()), "SELECT count(page) FROM events"));
    hasBlocked.acquire();
    CompletableFuture<Void> result = CompletableFuture.runAsync(query, Thread::startVirtualThread);
    boolean hasOvertaken = Futures.awaitCompletion(result, TRIAL_TIMEOUT);
    mayContinue.release();
    scan.join();
    result.join();
    return hasOvertaken;
  }

  private void hangUntilCanceled(QueryContext context) {
    try {
      context.await(
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, TRIAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (LogLakeException cancellation) {
      isHangCanceled.complete(true);
      throw cancellation;
    }
  }

  private ScanService createScans(NodeContext node) {
    return new ScanService(node, new MemoryObjectStore()) {
      @Override
      public PlanSource createSource(
          TableSnapshot snapshot, List<Shard> shards, QueryContext context) {
        return plan -> {
          if (!hasFilter(plan)) {
            hasBlocked.release();
            mayContinue.acquireUninterruptibly();
          } else if (hangsOnce.getAndSet(false)) {
            hangUntilCanceled(context);
          }
          return BatchStream.of(
              List.of(new Batch(List.of(new LongVector(new long[] {1}, null, 1)), 1)));
        };
      }
    };
  }

  private static boolean hasFilter(PlanNode plan) {
    return plan instanceof PlanNode.Filter
        || plan.getChildren().stream().anyMatch(SelectiveScanTest::hasFilter);
  }
}
