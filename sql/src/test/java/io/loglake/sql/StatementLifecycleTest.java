package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.config.Settings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancellation, timeouts, and the resources that statements and transactions hold. */
final class StatementLifecycleTest {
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
}
