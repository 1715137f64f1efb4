package io.loglake.query;

import static io.loglake.query.DistributedQueryTest.assertMatchesReference;
import static io.loglake.query.DistributedQueryTest.createCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.query.worker.Protocol;
import io.loglake.sql.SqlSession;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What happens to a query and its resources when a node stops, a call is lost or a client idles.
 */
@Timeout(180)
class QueryLifecycleTest {
  private static final String LARGE_RESULT_QUERY = "SELECT repeat(url, 20) FROM events";
  private static final String EXCHANGE_QUERY =
      "SELECT count(*) FROM (SELECT DISTINCT url FROM events) AS urls";

  @TempDir Path directory;

  @Test
  void retriesATaskThatOutlivesTheDrainOfItsWorker() throws InterruptedException {
    try (TestCluster cluster =
        createCluster(directory, 2, Map.of(QueryService.SHUTDOWN_TIMEOUT.key(), "0s"))) {
      AtomicBoolean isClosed = new AtomicBoolean();
      cluster.snapshotObserver =
          nodeId -> {
            if (nodeId.equals("query-1") && !isClosed.getAndSet(true)) {
              cluster.services.removeLast().close();
            }
          };

      assertMatchesReference(cluster, "SELECT count(url) FROM events");

      assertThat(isClosed).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void marksOnlyTheTasksOfTheLastAttempt(int failedAttemptCount) throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of())) {
      BatchStream rows =
          cluster
              .openSession()
              .prepareStatement("SELECT count(url) FROM events", List.of())
              .execute(List.of())
              .rows();
      // Each attempt opens the snapshot on the thread that reads the rows.
      Thread coordinator = Thread.currentThread();
      AtomicInteger attemptCount = new AtomicInteger();
      cluster.snapshotObserver =
          _ -> {
            if (coordinator.equals(Thread.currentThread())
                && attemptCount.incrementAndGet() <= failedAttemptCount) {
              throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected failure");
            }
          };
      Set<Boolean> lastAttemptFlags = ConcurrentHashMap.newKeySet();
      cluster.requestObserver =
          (method, request) -> {
            if (method.equals(Protocol.RUN_TASK)) {
              lastAttemptFlags.add(
                  Protocol.readValue(ByteBuffer.wrap(request), Protocol.TaskRequest.class)
                      .isLastAttempt());
            }
          };

      assertThat(rows.readAll()).isNotEmpty();

      assertThat(lastAttemptFlags).containsExactly(failedAttemptCount == 2);
    }
  }

  @Test
  void completesAnExportThatOutlivesTheDrainOfAWorker() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of());
        BatchStream rows =
            cluster
                .openSession()
                .prepareStatement(LARGE_RESULT_QUERY, List.of())
                .execute(List.of())
                .rows()) {
      long rowCount = rows.readBatch().rowCount();

      Thread shutdown = Thread.ofPlatform().start(cluster.services.removeLast()::close);
      // Half of the default server.shutdown_timeout.
      shutdown.join(Duration.ofSeconds(15));

      try {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          rowCount += batch.rowCount();
        }
      } catch (LogLakeException exception) {
        throw new AssertionError("The export failed with " + exception.getErrorCode(), exception);
      } finally {
        shutdown.join();
      }
      assertThat(
              TestCluster.runStatement(
                  cluster.openReferenceSession(), "SELECT count(*) FROM events"))
          .containsExactly("[" + rowCount + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"96", "2"})
  void completesAnExportThatStartsWhileAnotherNodeIsStopping(String maxFanOut)
      throws InterruptedException {
    try (TestCluster cluster =
        createCluster(
            directory,
            3,
            Map.of(
                QueryService.SHUTDOWN_TIMEOUT.key(),
                "0s",
                QueryService.MAX_FAN_OUT.key(),
                maxFanOut))) {
      cluster.services.getLast().beginShutdown();
      long rowCount = 0;

      try (BatchStream rows =
          cluster
              .openSession()
              .prepareStatement(LARGE_RESULT_QUERY, List.of())
              .execute(List.of())
              .rows()) {
        rowCount += rows.readBatch().rowCount();
        cluster.services.removeLast().close();
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          rowCount += batch.rowCount();
        }
      }

      assertThat(
              TestCluster.runStatement(
                  cluster.openReferenceSession(), "SELECT count(*) FROM events"))
          .containsExactly("[" + rowCount + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"96", "2"})
  void answersItsOwnClientsWhileAllNodesAreStopping(String maxFanOut) throws InterruptedException {
    try (TestCluster cluster =
        createCluster(directory, 3, Map.of(QueryService.MAX_FAN_OUT.key(), maxFanOut))) {
      cluster.services.forEach(QueryService::beginShutdown);

      assertMatchesReference(cluster, EXCHANGE_QUERY);
    }
  }

  @Test
  void dropsOutputsWhoseReleaseWasLost() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of())) {
      AtomicBoolean isDropped = new AtomicBoolean();
      cluster.isCallDropped =
          (_, method) -> {
            boolean isRelease = method.name().equals(Protocol.RELEASE_QUERY.name());
            isDropped.compareAndSet(false, isRelease);
            return isRelease;
          };

      assertMatchesReference(cluster, EXCHANGE_QUERY);

      assertThat(isDropped).isTrue();
      cluster.waitUntilMemoryIsFree();
    }
  }

  @Test
  void keepsTheOutputsOfAQueryThatIsReadSlowly() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of());
        BatchStream rows =
            cluster
                .openSession()
                .prepareStatement(LARGE_RESULT_QUERY, List.of())
                .execute(List.of())
                .rows()) {
      long rowCount = rows.readBatch().rowCount();
      CountDownLatch confirmations = new CountDownLatch(4);
      cluster.callObserver =
          (_, method) -> {
            if (method.equals(Protocol.FIND_RUNNING_QUERIES)) {
              confirmations.countDown();
            }
          };

      confirmations.await();

      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        rowCount += batch.rowCount();
      }
      assertThat(assertMatchesReference(cluster, "SELECT count(*) FROM events"))
          .containsExactly("[" + rowCount + "]");
    }
  }

  @Test
  void freesACanceledQueryThatItsClientNeverCloses() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of("query.max_concurrency", "1"))) {
      SqlSession session = cluster.openSession();
      BatchStream rows =
          session.prepareStatement(LARGE_RESULT_QUERY, List.of()).execute(List.of()).rows();
      WeakReference<ColumnVector> firstValues = new WeakReference<>(rows.readBatch().getColumn(0));

      session.cancelStatement();

      cluster.waitUntilMemoryIsFree();
      assertMatchesReference(cluster, "SELECT count(url) FROM events");
      while (!firstValues.refersTo(null)) {
        System.gc();
        Thread.sleep(100);
      }
      assertThatThrownBy(rows::readBatch).hasMessageContaining("cancel");
    }
  }

  @Test
  void avoidsAWorkerThatOnlyItsCombinerReaches() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 7, Map.of("query.max_fan_out", "4"))) {
      AtomicReference<String> cutAddress = new AtomicReference<>();
      cluster.isCallDropped =
          (address, method) ->
              method.equals(Protocol.FETCH_OUTPUT)
                  && (cutAddress.compareAndSet(null, address) || address.equals(cutAddress.get()));
      String userId =
          assertMatchesReference(cluster, "SELECT min(user_id) FROM recent")
              .getFirst()
              .replaceAll("[^0-9]", "");

      String sql =
          "SELECT rpad(min(page), 10000000, 'x') FROM recent WHERE user_id = "
              + userId
              + " GROUP BY user_id";
      List<String> expectedRows = assertMatchesReference(cluster, sql);
      // Routing depends on timing, and a coordinator that runs the lookup itself fetches nothing.
      for (int index = 1; index < cluster.services.size() && cutAddress.get() == null; index++) {
        SqlSession session = cluster.openSession(cluster.services.get(index));
        assertThat(TestCluster.runStatement(session, sql)).isEqualTo(expectedRows);
      }

      assertThat(cutAddress).doesNotHaveNullValue();
    }
  }

  @Test
  void boundsInlineRepliesBehindCombinersByTheMemoryLimit() throws InterruptedException {
    Map<String, String> settings = Map.of("query.max_fan_out", "4", "query.max_memory", "48MiB");
    try (TestCluster cluster = createCluster(directory, 7, settings)) {
      Set<Integer> inlineByteLimits = ConcurrentHashMap.newKeySet();
      cluster.requestObserver =
          (method, request) -> {
            if (method.equals(Protocol.RUN_GROUP_TASK)) {
              inlineByteLimits.add(
                  Protocol.readValue(ByteBuffer.wrap(request), Protocol.GroupTaskRequest.class)
                      .task()
                      .maxInlineBytes());
            } else if (method.equals(Protocol.RUN_TASK)) {
              inlineByteLimits.add(
                  Protocol.readValue(ByteBuffer.wrap(request), Protocol.TaskRequest.class)
                      .maxInlineBytes());
            }
          };

      assertMatchesReference(cluster, "SELECT count(*) FROM events");

      assertThat(inlineByteLimits).isNotEmpty().allMatch(bytes -> bytes <= (48 << 20) / 64);
    }
  }

  @Test
  void reservesEveryCopyOfABroadcast() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of())) {
      DoubleAccumulator maxReservedBytes = new DoubleAccumulator(Math::max, 0);
      cluster.callObserver =
          (_, method) -> {
            if (method.equals(Protocol.RUN_TASK)) {
              maxReservedBytes.accumulate(
                  cluster.registries.getFirst().get("loglake.query.memory.bytes").gauge().value());
            }
          };

      // The right side is too large to be inlined.
      assertMatchesReference(
          cluster,
          "SELECT max(length(padding || page)) FROM events JOIN (SELECT min(event_id) AS id, rpad(min(page), 5000000, 'x') AS padding FROM recent) AS wide ON event_id = id");

      // The rows, their frame and the message that is being sent.
      assertThat(maxReservedBytes.get()).isGreaterThan(3 * 5_000_000);
      cluster.waitUntilMemoryIsFree();
    }
  }

  @Test
  void runsNoStageOnAVirtualThread() throws InterruptedException {
    try (TestCluster cluster = createCluster(directory, 2, Map.of())) {
      Set<Thread> stageThreads = ConcurrentHashMap.newKeySet();
      cluster.callObserver =
          (_, method) -> {
            if (method.equals(Protocol.RUN_TASK)) {
              stageThreads.add(Thread.currentThread());
            }
          };

      assertMatchesReference(cluster, EXCHANGE_QUERY);

      assertThat(stageThreads).isNotEmpty().noneMatch(Thread::isVirtual);
    }
  }
}
