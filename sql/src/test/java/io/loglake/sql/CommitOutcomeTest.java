package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The recorded outcome of a commit. */
final class CommitOutcomeTest {
  @Test
  void recordsACommitThatOutlastsItsCancelRequestAsFinished() {
    var fixture = new SqlFixture();
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    fixture.service.attachWriteCommitter(
        (_, _, _) -> {
          fixture.session.cancelStatement();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        });

    for (int index = 0; index < 300; index++) {
      fixture.session.beginRequest();
      fixture.queryRows("INSERT INTO numbers VALUES (1)");
    }

    assertThat(fixture.service.getQueries().listQueries(1000))
        .isNotEmpty()
        .allSatisfy(query -> assertThat(query.state()).isEqualTo("finished"));
  }

  /** The committer stands for a pause, during which the client checks on another connection. */
  @Test
  @ExpectedFailure(value = "N462", message = "[tables after the client's check]")
  void commitsNothingAfterItsClientHasGivenUpUnnoticed() {
    var fixture = new SqlFixture();
    SqlSession checkSession = fixture.service.openSession("admin", Map.of());
    String checkSql = "SELECT table_name FROM system.tables ORDER BY 1";
    List<String> checkedNames = new ArrayList<>();
    fixture.service.attachWriteCommitter(
        (_, definitions, _) -> {
          checkedNames.addAll(SqlFixture.queryRows(checkSession, checkSql));
          fixture.catalog.changeDefinitions(definitions);
        });

    fixture.queryRows("CREATE TABLE numbers AS SELECT 1 AS id");

    assertThat(SqlFixture.queryRows(checkSession, checkSql))
        .as("tables after the client's check")
        .isEqualTo(checkedNames);
  }

  @Test
  void commitsNothingAfterAPausePastTheStatementTimeout() {
    var fixture = new SqlFixture();
    fixture.service.attachWriteCommitter(
        (_, definitions, _) ->
            fixture.catalog.changeDefinitions(
                definitions.andThen(
                    _ -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100)))));
    fixture.queryRows("BEGIN");
    fixture.queryRows("CREATE TABLE numbers AS SELECT 1 AS id");
    fixture.queryRows("SET LOCAL statement_timeout = '1s'");

    SqlFixture.assertErrorCode(fixture.session, "COMMIT", ErrorCode.QUERY_CANCELED);

    SqlFixture.assertErrorCode(fixture.session, "TABLE numbers", ErrorCode.UNDEFINED_TABLE);
  }
}
