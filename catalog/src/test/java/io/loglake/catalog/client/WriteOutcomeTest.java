package io.loglake.catalog.client;

import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.Deadline;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcMethod;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that may have been submitted succeeds or fails with {@code UNAVAILABLE}. */
@Execution(ExecutionMode.CONCURRENT)
class WriteOutcomeTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "isBackup={0}")
  @ValueSource(booleans = {false, true})
  void retriesCallThatAStoppingLeaderCanceled(boolean isBackup) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("client");
      runAfterFirstReply(
          cluster,
          isBackup,
          () -> {
            throw LogLakeException.from(new InterruptedException());
          });

      createTable(client, "events");

      assertTableExists(client);
    }
  }

  @ParameterizedTest(name = "isBackup={0}")
  @ValueSource(booleans = {false, true})
  void reportsUnknownOutcomeForAnyOtherFailure(boolean isBackup) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("client");
      runAfterFirstReply(
          cluster,
          isBackup,
          () -> {
            throw new LogLakeException(ErrorCode.DATA_CORRUPTED, "Injected fault");
          });

      assertFailsWith(ErrorCode.UNAVAILABLE, () -> createTable(client, "events"));

      assertTableExists(client);
    }
  }

  @ParameterizedTest(name = "isBackup={0}")
  @ValueSource(booleans = {false, true})
  void reportsUnknownOutcomeAfterAnInterrupt(boolean isBackup) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("client");
      Thread caller = Thread.currentThread();
      runAfterFirstReply(
          cluster,
          isBackup,
          () -> {
            caller.interrupt();
            throw new LogLakeException(ErrorCode.UNAVAILABLE, "Reply is lost");
          });

      try {
        assertFailsWith(ErrorCode.UNAVAILABLE, () -> createTable(client, "events"));
      } finally {
        Thread.interrupted();
      }

      assertTableExists(client);
    }
  }

  @Test
  void stopsResendingACanceledStatement() {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "events");
      var checkCount = new AtomicInteger();
      Runnable cancellationCheck =
          () -> {
            // The first attempt is lost, and a second one would arrive.
            cluster.delaysSubmissions = checkCount.incrementAndGet() == 1;
            if (checkCount.get() > 1) {
              throw new LogLakeException(ErrorCode.QUERY_CANCELED, "The client has disconnected");
            }
          };

      assertFailsWith(
          ErrorCode.UNAVAILABLE,
          () ->
              client.changeDefinitions(
                  batch -> {
                    batch.dropTable("events");
                    batch.setCancellationCheck(cancellationCheck);
                  }));

      assertTableExists(client);
    }
  }

  @ParameterizedTest(name = "sentCount={0}")
  @CsvSource({"0, QUERY_CANCELED", "1, UNAVAILABLE"})
  void sendsNothingAfterACheckThatThrowsOnce(int sentCount, ErrorCode expectedCode) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "events");
      var checkCount = new AtomicInteger();
      Runnable cancellationCheck =
          () -> {
            int index = checkCount.getAndIncrement();
            cluster.delaysSubmissions = index < sentCount;
            if (index == sentCount) {
              throw new LogLakeException(ErrorCode.QUERY_CANCELED, "The client has disconnected");
            }
          };

      assertFailsWith(
          expectedCode,
          () ->
              client.changeDefinitions(
                  batch -> {
                    batch.dropTable("events");
                    batch.setCancellationCheck(cancellationCheck);
                  }));

      assertThat(checkCount).hasValue(sentCount + 1);
      assertTableExists(client);
    }
  }

  @Test
  void resendsOnlyWhileTheCatalogRemembersTheResult() {
    var attempts = new SubmissionAttempts();
    attempts.recordAttempt(new Deadline(1, 50_000));
    attempts.recordAttempt(new Deadline(2, 110_000));

    assertFailsWith(ErrorCode.UNAVAILABLE, () -> attempts.recordAttempt(new Deadline(2, 650_000)));
  }

  @Test
  void reportsARefusalOnlyOfTheFirstAttempt() {
    var refusal = new LogLakeException(ErrorCode.PROGRAM_LIMIT_EXCEEDED, "Too large");
    var attempts = new SubmissionAttempts();
    attempts.recordAttempt(new Deadline(1, 0));
    assertThat(attempts.convertFailure(refusal)).isSameAs(refusal);

    attempts.recordAttempt(new Deadline(1, 1000));
    assertThat(attempts.convertFailure(refusal).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static void runAfterFirstReply(TestCluster cluster, boolean isBackup, Runnable fault) {
    RpcMethod faultyMethod = isBackup ? CatalogProtocol.AWAIT_BACKUP : CatalogProtocol.SUBMIT;
    var hasRun = new AtomicBoolean();
    cluster.replyListener =
        method -> {
          if (method.equals(faultyMethod) && !hasRun.getAndSet(true)) {
            fault.run();
          }
        };
  }

  private static void assertTableExists(Catalog catalog) {
    try (var snapshot = catalog.openLatestSnapshot()) {
      assertThat(snapshot.getTables()).hasSize(1);
    }
  }
}
