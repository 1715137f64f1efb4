package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableWrite;
import io.loglake.engine.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory and the commit preconditions of transactions that change rows. */
final class WriteTransactionTest {
  private final SqlFixture fixture = new SqlFixture();
  private final MemoryPool memory = new MemoryPool(32 << 20, Long.MAX_VALUE);
  private final AtomicReference<Runnable> preCommitHook = new AtomicReference<>(() -> {});

  WriteTransactionTest() {
    fixture.service.setMemory(memory);
    fixture.service.attachWriteCommitter(
        (writes, definitions, _) ->
            fixture.catalog.changeDefinitions(
                batch -> {
                  definitions.accept(batch);
                  for (TableWrite write : writes) {
                    batch.changeFiles(
                        new Catalog.FileChange(
                            write.table(),
                            TableChange.Operation.TRUNCATE,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of()));
                  }
                  preCommitHook.getAndSet(() -> {}).run();
                }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO numbers", "CREATE TABLE copied AS"})
  void insertsMoreRowsThanTheMemoryHolds(String statementPrefix) {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    for (int rowCount = 50_000; rowCount <= 1_600_000; rowCount *= 2) {
      fixture.queryRows("DROP TABLE IF EXISTS copied");
      fixture.queryRows(
          "%s SELECT n FROM generate_series(1, %d) AS n".formatted(statementPrefix, rowCount));
      assertThat(memory.getReservedBytes()).isZero();
    }
  }

  @Test
  void reportsNoOverloadOnAnIdleNode() {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    fixture.queryRows("BEGIN");

    assertThatThrownBy(
            () -> {
              for (int statement = 0; statement < 100; statement++) {
                fixture.queryRows(
                    "INSERT INTO numbers SELECT n FROM generate_series(1, 30000) AS n");
              }
            })
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.OUT_OF_MEMORY));
    fixture.queryRows("ROLLBACK");
    assertThat(memory.getReservedBytes()).isZero();
  }

  @Test
  void takesTheScaleOfANumericFromTheLastOfManyRows() {
    fixture.queryRows("BEGIN");
    fixture.queryRows(
        "CREATE TABLE copied AS SELECT (CASE WHEN n < 200000 THEN '1' ELSE '0.125' END)::numeric AS x FROM generate_series(1, 200000) AS n");

    assertThat(fixture.queryRows("SELECT sum(x) FROM copied")).asString().contains("199999.125");
  }

  @Test
  void keepsTheDroppedTableIfTheCommitFails() {
    fixture.queryRows("BEGIN");
    fixture.queryRows("DROP TABLE events");
    fixture.queryRows("CREATE TABLE events AS SELECT n FROM generate_series(1, 300000) AS n");

    preCommitHook.set(
        () -> {
          throw new LogLakeException(ErrorCode.DISK_FULL, "no space");
        });

    assertErrorCode(fixture.session, "COMMIT", ErrorCode.DISK_FULL);
    assertThat(fixture.queryRows("TABLE events")).hasSize(10);
  }

  @Test
  void releasesMemoryAtRollbackToSavepointAndAtClose() {
    fixture.queryRows("BEGIN");
    fixture.queryRows("CREATE TABLE copied AS SELECT n FROM generate_series(1, 10000) AS n");
    long reservedBytes = memory.getReservedBytes();
    fixture.queryRows("SAVEPOINT s");
    fixture.queryRows("INSERT INTO copied SELECT * FROM copied");
    assertThat(memory.getReservedBytes()).isGreaterThan(reservedBytes);

    fixture.queryRows("ROLLBACK TO s");
    assertThat(memory.getReservedBytes()).isPositive().isEqualTo(reservedBytes);
    fixture.session.close();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM system.rejected_records",
        "CREATE TABLE IF NOT EXISTS events AS SELECT 1"
      })
  void waitsForABackupIfARepeatedStatementChangesNothing(String sql) {
    InterceptedCatalog catalog = new InterceptedCatalog(fixture.catalog);
    SqlSession session =
        new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS)
            .openSession("admin", Map.of());
    catalog.preCommitHook.set(
        () -> {
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "no backup");
        });

    assertErrorCode(session, sql, ErrorCode.UNAVAILABLE);
  }

  @Test
  void terminatesAnIdleSessionThatHoldsManyRows() {
    SqlSession session =
        new SqlService(fixture.catalog, fixture, fixture.store, Settings.DEFAULTS, Duration.ZERO)
            .openSession("admin", Map.of());
    CompletableFuture<ErrorCode> errorCode = new CompletableFuture<>();
    session.setTerminationHandler(cause -> errorCode.complete(cause.getErrorCode()));
    queryRows(session, "BEGIN");
    queryRows(session, "CREATE TABLE copied AS SELECT n FROM generate_series(1, 40000) AS n");
    session.finishRequest();

    assertThat(errorCode)
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(ErrorCode.IDLE_IN_TRANSACTION_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"quantity BIGINT,price BIGINT", "note TEXT"})
  void storesNoRowsIfOtherColumnsTookTheirFieldIds(String concurrentColumns) {
    List<TableWrite> storedWrites = new ArrayList<>();
    fixture.service.attachWriteCommitter((writes, _, _) -> storedWrites.addAll(writes));
    fixture.queryRows("CREATE TABLE orders (id BIGINT) WITH (source = 'none')");
    fixture.queryRows("BEGIN");
    fixture.queryRows("ALTER TABLE orders ADD COLUMN IF NOT EXISTS price BIGINT");
    fixture.queryRows("ALTER TABLE orders ADD COLUMN IF NOT EXISTS quantity BIGINT");
    fixture.queryRows("INSERT INTO orders (price, quantity) VALUES (500, 2)");
    SqlSession otherSession = fixture.service.openSession("admin", Map.of());
    for (String column : concurrentColumns.split(",", -1)) {
      queryRows(otherSession, "ALTER TABLE orders ADD COLUMN " + column);
    }

    assertErrorCode(fixture.session, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
    assertThat(storedWrites).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE renamed", "TABLE all_events"})
  void refusesAReadThatWouldMissItsWritesAfterAConcurrentRename(String sql) {
    fixture.queryRows("CREATE VIEW all_events AS SELECT * FROM events");
    fixture.queryRows("BEGIN");
    fixture.queryRows("TRUNCATE events");
    queryRows(
        fixture.service.openSession("admin", Map.of()), "ALTER TABLE events RENAME TO renamed");

    assertErrorCode(fixture.session, sql, ErrorCode.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({
    "REVOKE TRUNCATE ON events FROM ada, INSUFFICIENT_PRIVILEGE",
    "DROP USER ada, INVALID_AUTHORIZATION",
    "DROP TABLE events, SERIALIZATION_FAILURE",
    "ALTER TABLE events ADD COLUMN note TEXT, SERIALIZATION_FAILURE"
  })
  void refusesACommitAfterAConcurrentDefinition(String concurrentSql, ErrorCode expectedCode) {
    fixture.queryRows("CREATE USER ada PASSWORD 'secret'");
    fixture.queryRows("GRANT TRUNCATE ON events TO ada");
    preCommitHook.set(() -> fixture.queryRows(concurrentSql));

    assertErrorCode(fixture.service.openSession("ada", Map.of()), "TRUNCATE events", expectedCode);
  }
}
