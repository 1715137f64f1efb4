package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.config.Settings;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancellation, timeouts, and the resources that statements and transactions hold. */
final class StatementLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final SqlFixture fixture = new SqlFixture();
  private final InterceptedCatalog catalog = new InterceptedCatalog(fixture.catalog);
  private final SqlService service =
      new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS);
  private final SqlSession session = service.openSession("admin", Map.of());

  @ParameterizedTest
  @ValueSource(strings = {"TABLE events", "EXPLAIN TABLE events"})
  void cancelsStatementDuringPlanning(String sql) {
    catalog.quorumReadHook.set(session::cancelStatement);

    assertErrorCode(session, sql, ErrorCode.QUERY_CANCELED);
    assertThat(catalog.openSnapshots).isEmpty();
    assertThat(fixture.queryRows("TABLE events")).hasSize(10);
  }

  @Test
  void cancelsTheNextStatementIfAnOpenResultReceivedTheRequest() {
    session.prepareStatement("TABLE events", List.of()).execute(List.of());
    session.cancelStatement();

    assertErrorCode(session, "DROP TABLE events", ErrorCode.QUERY_CANCELED);
    assertThat(queryRows(session, "TABLE events")).hasSize(10);
  }

  @Test
  void timesOutADeferredQueryAfterItsFirstRead() {
    assertThat(queryRows(session, "TABLE events")).hasSize(10);
    queryRows(session, "SET statement_timeout = '1s'");
    SqlSession.Result result =
        session.prepareStatement("TABLE events", List.of()).executeDeferred(List.of());
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1200));

    assertThat(result.rows().readBatch()).isNotNull();

    assertThat(result.failure())
        .succeedsWithin(TIMEOUT)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.QUERY_CANCELED);
  }

  @Test
  void releasesTheSnapshotOfAnUnreadDeferredQueryAtTheTimeLimit() {
    fixture.queryRows("TABLE events");
    fixture.queryRows("CREATE USER ada PASSWORD 'secret' ROLE read_only TIME LIMIT '2s'");
    SqlSession limited = service.openSession("ada", Map.of());

    SqlSession.Result result =
        limited.prepareStatement("TABLE events", List.of()).executeDeferred(List.of());

    assertThat(result.failure())
        .succeedsWithin(TIMEOUT)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.QUERY_CANCELED);
    await().atMost(TIMEOUT).until(catalog.openSnapshots::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(strings = {"system.tables", "system.users", "information_schema.columns"})
  void selectsTheSnapshotOfADeferredSystemQueryBeforeItsFirstRead(String tableName) {
    String sql = "TABLE " + tableName;
    int expectedRowCount = queryRows(session, sql).size();
    SqlSession.Result result = session.prepareStatement(sql, List.of()).executeDeferred(List.of());
    fixture.queryRows("CREATE TABLE later (a INTEGER)");
    fixture.queryRows("CREATE USER ada PASSWORD 'secret'");

    assertThat(result.rows().readAll().stream().mapToInt(Batch::rowCount).sum())
        .isEqualTo(expectedRowCount);
    assertThat(catalog.openSnapshots).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"queries", "recent_queries", "nodes", "settings", "cursors", "keywords"})
  void readsTheStateOfNodesWithoutAQuorumRead(String tableName) {
    int expectedReadCount = catalog.quorumReadCount;

    queryRows(session, "TABLE system." + tableName);

    assertThat(catalog.quorumReadCount).isEqualTo(expectedReadCount);
  }

  @Test
  void listsSnapshotsAfterThePinnedOneHasExpired() {
    List<String> expectedRows = queryRows(session, "TABLE system.snapshots");
    queryRows(
        session,
        "SET snapshot_id = " + queryRows(session, "SELECT current_snapshot_id()").getFirst());
    catalog.hasExpiredSnapshots = true;

    assertErrorCode(session, "TABLE events", ErrorCode.SNAPSHOT_EXPIRED);
    assertThat(queryRows(session, "TABLE system.snapshots")).isEqualTo(expectedRows);
  }

  @Test
  void readsNoViewIdInABatchWithoutViews() {
    queryRows(session, "BEGIN");
    queryRows(session, "CREATE TABLE later (a INTEGER)");
    queryRows(session, "COMMIT");

    assertThat(catalog.batchPropertyKeys).isNotEmpty().doesNotContain(ViewDirectory.LAST_ID_KEY);
  }

  @Test
  void discardsCancelOfIdleSession() {
    session.cancelStatement();
    session.beginRequest();

    assertThat(queryRows(session, "TABLE events")).hasSize(10);
  }

  @Test
  void appliesStatementTimeoutToDefinitions() {
    fixture.queryRows("CREATE USER ada PASSWORD 'secret' ROLE admin");
    SqlSession limited = service.openSession("ada", Map.of("statement_timeout", "1"));
    catalog.quorumReadHook.set(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5)));

    assertErrorCode(limited, "DROP TABLE events", ErrorCode.QUERY_CANCELED);
    assertThat(fixture.queryRows("TABLE events")).hasSize(10);
  }

  @Test
  void retainsNoFinishedResult() {
    WeakReference<BatchStream> rows = readWholeResult();

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              System.gc();
              return rows.refersTo(null);
            });
  }

  @Test
  void closesCanceledQueryWithoutItsClient() {
    SqlSession.Result result = startQuery(session);
    session.cancelStatement();

    assertReleased(result, "user request");
  }

  @Test
  void closesTimedOutQueryWithoutItsClient() {
    queryRows(session, "TABLE events");
    queryRows(session, "SET statement_timeout = '5s'");

    assertReleased(startQuery(session), "statement timeout");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE events",
        "DECLARE c CURSOR WITH HOLD FOR TABLE events",
        "COPY events TO STDOUT"
      })
  void releasesResultsAndSnapshotOfIdleSession(String sql) {
    SqlSession idle =
        new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS, Duration.ZERO)
            .openSession("admin", Map.of("statement_timeout", "0"));
    queryRows(idle, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    SqlSession.Result result = idle.prepareStatement(sql, List.of()).execute(List.of());
    idle.finishRequest();

    assertReleased(result, "stopped fetching");
    fixture.queryRows("DROP TABLE events");
    assertThat(queryRows(idle, "TABLE events")).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK", "COMMIT AND CHAIN"})
  void holdsSnapshotFromFirstQueryToEndOfTransaction(String endSql) {
    queryRows(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    queryRows(session, "SELECT 1");
    assertThat(catalog.openSnapshots).hasSize(1);
    fixture.queryRows("DROP TABLE events");
    assertThat(queryRows(session, "TABLE events")).hasSize(10);

    queryRows(session, endSql);
    assertThat(catalog.openSnapshots).isEmpty();
    assertErrorCode(session, "TABLE events", ErrorCode.UNDEFINED_TABLE);
    session.close();
    assertThat(catalog.openSnapshots).isEmpty();
  }

  @Test
  void terminatesSessionThatIsIdleInTransaction() {
    CompletableFuture<ErrorCode> errorCode = new CompletableFuture<>();
    session.setTerminationHandler(cause -> errorCode.complete(cause.getErrorCode()));
    queryRows(session, "SET idle_in_transaction_session_timeout = 1");
    queryRows(session, "BEGIN");
    session.finishRequest();

    assertThat(errorCode).succeedsWithin(TIMEOUT).isEqualTo(ErrorCode.IDLE_IN_TRANSACTION_TIMEOUT);
  }

  private void assertReleased(SqlSession.Result result, String expectedMessage) {
    await()
        .atMost(TIMEOUT)
        .until(() -> result.failure().isDone() && catalog.openSnapshots.isEmpty());
    assertThatThrownBy(result.rows()::readBatch).hasMessageContaining(expectedMessage);
  }

  private WeakReference<BatchStream> readWholeResult() {
    BatchStream rows = startQuery(session).rows();
    assertThat(rows.readAll()).isNotEmpty();
    return new WeakReference<>(rows);
  }

  private static SqlSession.Result startQuery(SqlSession target) {
    return target.prepareStatement("TABLE events", List.of()).execute(List.of());
  }
}
