package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A user changes on one node while its session runs on another, whose replica is stale. */
final class AuthorizationTest {
  private final SqlFixture fixture = new SqlFixture();
  private final InterceptedCatalog replica = new InterceptedCatalog(fixture.catalog);
  private final SqlService service =
      new SqlService(replica.proxy, fixture, fixture.store, Settings.DEFAULTS);
  private final SqlSession session = createUserAndSession();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE events",
        "SELECT 1",
        "TABLE system.queries",
        "EXPLAIN TABLE events",
        "SHOW TimeZone",
        "BEGIN",
        "DROP TABLE events",
        "CREATE USER eve PASSWORD 'secret'",
        "ALTER USER ada PASSWORD 'other'"
      })
  void refusesDroppedUserEvenIfItsNameIsReused(String sql) {
    fixture.queryRows("DROP USER ada");
    assertErrorCode(session, sql, ErrorCode.INVALID_AUTHORIZATION);

    SqlSession newSession = createUserAndSession();
    assertErrorCode(session, sql, ErrorCode.INVALID_AUTHORIZATION);
    queryRows(newSession, sql);
    assertThat(replica.openSnapshots).isEmpty();
  }

  @Test
  void refusesDroppedUserOnAnOlderSnapshot() {
    queryRows(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    queryRows(session, "TABLE events");
    fixture.queryRows("DROP USER ada");

    assertErrorCode(session, "TABLE events", ErrorCode.INVALID_AUTHORIZATION);
  }

  @ParameterizedTest
  @CsvSource({
    "DROP USER ada, INVALID_AUTHORIZATION, false",
    "DROP USER ada, INVALID_AUTHORIZATION, true",
    "ALTER USER ada ROLE read_only, INSUFFICIENT_PRIVILEGE, false",
    "ALTER USER ada ROLE read_only, INSUFFICIENT_PRIVILEGE, true"
  })
  void authorizesChangeInItsCommit(
      String revocation, ErrorCode expectedCode, boolean usesTransaction) {
    if (usesTransaction) {
      queryRows(session, "BEGIN");
      queryRows(session, "DROP TABLE events");
    }
    replica.preCommitHook.set(() -> fixture.queryRows(revocation));

    assertErrorCode(session, usesTransaction ? "COMMIT" : "DROP TABLE events", expectedCode);
    assertThat(fixture.queryRows("SHOW TABLES")).containsExactly("events");
  }

  @Test
  @SuppressWarnings("unchecked")
  void authorizesResumeIngestInItsCommit() {
    long tableId = fixture.catalog.createValidationBatch().getTable("events").tableId();
    AtomicReference<Runnable> revocation =
        new AtomicReference<>(() -> fixture.queryRows("DROP USER ada"));
    service.attachIngest(
        Reflection.newProxy(
            IngestControl.class,
            (_, _, arguments) ->
                fixture.catalog.resetSourcePositions(
                    tableId,
                    Map.of(),
                    Map.of(),
                    ((Consumer<DefinitionBatch>) arguments[2])
                        .andThen(_ -> revocation.getAndSet(() -> {}).run()))));

    assertErrorCode(session, "ALTER TABLE events RESUME INGEST", ErrorCode.INVALID_AUTHORIZATION);
  }

  @Test
  void separatesNewUserFromSessionsOfTheDroppedOne() {
    queryRows(session, "SELECT 'private'");
    fixture.queryRows("DROP USER ada");
    fixture.queryRows("CREATE USER ada PASSWORD 'secret'");
    SqlSession newSession = service.openSession("ada", Map.of());

    assertThat(queryRows(newSession, "SELECT sql_text FROM system.queries"))
        .containsExactly("NULL", "SELECT sql_text FROM system.queries");
    assertErrorCode(
        newSession,
        "SELECT pg_cancel_backend(%d)".formatted(session.getProcessId()),
        ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void needsOneQuorumReadForAQuery() {
    replica.quorumReadCount = 0;
    queryRows(session, "TABLE events");
    assertThat(replica.quorumReadCount).isEqualTo(1);

    replica.quorumReadHook.set(
        () -> {
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "No quorum");
        });
    assertErrorCode(session, "SELECT 1", ErrorCode.UNAVAILABLE);
  }

  private SqlSession createUserAndSession() {
    fixture.queryRows("CREATE USER ada PASSWORD 'secret' ROLE admin");
    return service.openSession("ada", Map.of());
  }
}
