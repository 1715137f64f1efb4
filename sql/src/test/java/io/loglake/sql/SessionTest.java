package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.loglake.catalog.Checkpoint;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.parser.SqlException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SessionTest {
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM generate_series(1, 9000000000000)";

  private final SqlFixture fixture = new SqlFixture();

  @Test
  void runsDefinitionStatements() {
    fixture.queryRows(
        "CREATE TABLE IF NOT EXISTS public.\"It's\" (time timestamp, value float8 NOT NULL) WITH (time_column = 'time', kafka_topic = 'it')");
    fixture.queryRows("CREATE TABLE IF NOT EXISTS \"It's\" (other int)");
    fixture.queryRows("ALTER TABLE \"It's\" ADD COLUMN tags MAP<TEXT, TEXT>");
    fixture.queryRows("ALTER TABLE \"It's\" SET (retention = '30d')");
    assertThat(fixture.queryRows("SHOW TABLES")).containsExactly("It's", "events");
    assertThat(fixture.queryRows("DESCRIBE \"It's\""))
        .containsExactly(
            "time|TIMESTAMP(3)|t|time_column",
            "value|DOUBLE PRECISION|f|NULL",
            "tags|MAP<VARCHAR, VARCHAR>|t|NULL");
    assertThat(fixture.getDefinition("It's").options()).containsEntry("retention", "30d");
    fixture.queryRows("DROP TABLE \"It's\"");
    fixture.queryRows("DROP TABLE IF EXISTS \"It's\"");
    assertFails("DESCRIBE \"It's\"", ErrorCode.UNDEFINED_TABLE);
    assertFails("CREATE TABLE events (id int)", ErrorCode.DUPLICATE_TABLE);
  }

  @Test
  void pinsASnapshot() {
    long snapshotId =
        Long.parseLong(fixture.queryRows("SELECT current_snapshot_id('events')").getFirst());
    fixture.queryRows("CREATE TABLE later (id int)");
    fixture.queryRows("SET snapshot_id = " + snapshotId);
    assertThat(fixture.queryRows("SELECT current_snapshot_id('events')"))
        .containsExactly(String.valueOf(snapshotId));
    assertFails("TABLE later", ErrorCode.UNDEFINED_TABLE);
    assertFails("SET snapshot_id = 999999", ErrorCode.INVALID_PARAMETER_VALUE);
    fixture.catalog.expireSnapshotsBefore(snapshotId + 1);
    assertFails("TABLE events", ErrorCode.SNAPSHOT_EXPIRED);
    fixture.queryRows("RESET snapshot_id");
    assertThat(fixture.queryRows("TABLE later")).isEmpty();
  }

  @Test
  void opensANewSnapshotForAStatementOfAnEarlierRequest() {
    SqlSession.Statement statement =
        fixture.session.prepareStatement("SELECT current_snapshot_id('events')", List.of());
    fixture.session.finishRequest();
    fixture.catalog.setTableOptions("events", Map.of("retention", "1d"));
    assertThat(SqlFixture.executeStatement(statement, List.of()))
        .containsExactly(
            List.of(String.valueOf(fixture.catalog.openLatestSnapshot().getSnapshotId())));
  }

  @Test
  void refusesAPreparedStatementWhoseColumnsChanged() {
    SqlSession.Statement statement =
        fixture.session.prepareStatement("SELECT * FROM events", List.of());
    fixture.queryRows("ALTER TABLE events ADD region text");
    assertThatThrownBy(() -> statement.execute(List.of()))
        .hasMessage("cached plan must not change result type");
  }

  @Test
  void infersParameterTypes() {
    SqlSession.Statement statement =
        fixture.session.prepareStatement(
            "SELECT campaign_id, $5 FROM events WHERE user_id = ANY($1) AND event_time > $2 AND amount > $3 ORDER BY 1 LIMIT $4",
            List.of());
    assertThat(statement.getParameterTypes())
        .containsExactly(
            DataType.createArray(DataType.BIGINT),
            DataType.TIMESTAMP_MICROS,
            DataType.NUMERIC,
            DataType.BIGINT,
            DataType.VARCHAR);
    assertThat(
            SqlFixture.executeStatement(
                statement, List.of(List.of(1L, 2L), 0L, new BigDecimal("0.499"), 2L, "x")))
        .containsExactly(List.of("2", "x"), List.of("4", "x"));
  }

  @Test
  void scopesParametersToTransactions() {
    for (String sql :
        List.of(
            "SET statement_timeout = 1500",
            "BEGIN READ ONLY",
            "SET application_name TO 'undone'",
            "SET LOCAL statement_timeout = '2s'")) {
      fixture.queryRows(sql);
    }
    assertThat(fixture.session.isInTransaction()).isTrue();
    assertThat(fixture.queryRows("SHOW statement_timeout")).containsExactly("2s");
    fixture.queryRows("ROLLBACK");
    assertThat(
            fixture.queryRows(
                "SELECT current_setting('statement_timeout'), current_setting('application_name')"))
        .containsExactly("1500ms|");
    fixture.queryRows("DISCARD ALL");
    assertThat(fixture.queryRows("SHOW statement_timeout")).containsExactly("5min");
    assertFails("SET no_such_parameter = 1", ErrorCode.UNDEFINED_OBJECT);
  }

  @Test
  void commitsParametersAfterAFailedQuery() {
    fixture.queryRows("BEGIN");
    fixture.queryRows("SET application_name = 'kept'");
    fixture.session.recordFailure();
    fixture.queryRows("SET statement_timeout = '7min'");
    fixture.queryRows("COMMIT");

    assertThat(fixture.queryRows("SHOW application_name")).containsExactly("kept");
    assertThat(fixture.queryRows("SHOW statement_timeout")).containsExactly("7min");
  }

  @Test
  void countsRepeatedSavepointsOnceTowardTheLimit() {
    fixture.queryRows("BEGIN");
    IntStream.range(0, 1_100).forEach(_ -> fixture.queryRows("SAVEPOINT s"));
    fixture.queryRows("SET application_name = 'undone'");
    fixture.queryRows("SAVEPOINT s");
    IntStream.range(0, 1_100).forEach(_ -> fixture.queryRows("RELEASE s"));
    fixture.queryRows("ROLLBACK TO s");

    assertThat(fixture.queryRows("SHOW application_name")).containsExactly("");
    fixture.queryRows("RELEASE s");
    assertFails("RELEASE s", ErrorCode.INVALID_SAVEPOINT);
  }

  @Test
  void validatesTableOptionsBeforeCommit() {
    fixture.queryRows("BEGIN");
    assertFails("ALTER TABLE events SET (retention = '13m')", ErrorCode.INVALID_PARAMETER_VALUE);
    assertFails(
        "CREATE TABLE other (a INTEGER) WITH (retention = '13m')",
        ErrorCode.INVALID_PARAMETER_VALUE);
  }

  @Test
  void keepsOneSnapshotInARepeatableReadTransaction() {
    fixture.queryRows("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    fixture.queryRows("BEGIN");
    List<String> firstId = fixture.queryRows("SELECT current_snapshot_id('events')");
    fixture.catalog.setTableOptions("events", Map.of("retention", "1d"));
    assertThat(fixture.queryRows("SELECT current_snapshot_id('events')")).isEqualTo(firstId);
    fixture.queryRows("COMMIT");
    assertThat(fixture.queryRows("SELECT current_snapshot_id('events')")).isNotEqualTo(firstId);
    assertThat(fixture.queryRows("SHOW TRANSACTION ISOLATION LEVEL"))
        .containsExactly("repeatable read");
  }

  @Test
  void cancelsAndTimesOutAndRecordsQueries() {
    BatchStream rows =
        fixture.session.prepareStatement(ENDLESS_QUERY, List.of()).execute(List.of()).rows();
    fixture.session.cancelStatement();
    assertThatThrownBy(rows::readBatch).hasMessageContaining("user request");
    fixture.queryRows("SET statement_timeout = '20ms'");
    assertFails(ENDLESS_QUERY, ErrorCode.QUERY_CANCELED);
    fixture.queryRows("RESET ALL");
    assertThat(
            fixture.queryRows(
                "SELECT state, error_code FROM system.queries WHERE sql_text LIKE '%9000%'"))
        .containsExactly("canceled|57014", "canceled|57014", "running|NULL");
  }

  @Test
  void enforcesRolesAndQueryLimits() {
    fixture.queryRows("CREATE USER ann PASSWORD 'hunter2' ROLE read_only QUERY LIMIT 1");
    SqlSession ann = fixture.service.openSession("ann", Map.of());
    for (String sql :
        List.of(
            "DROP TABLE events",
            "ALTER USER ann ROLE admin",
            "ALTER USER ann QUERY LIMIT 0",
            "CREATE USER bob PASSWORD 'x'")) {
      assertThatThrownBy(() -> SqlFixture.queryRows(ann, sql))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INSUFFICIENT_PRIVILEGE);
    }
    SqlFixture.queryRows(ann, "ALTER USER ann PASSWORD 'hunter3'");
    assertThat(
            ScramVerifier.parse(
                    UserAccount.findUser(fixture.catalog, "ann").orElseThrow().scramVerifier())
                .orElseThrow()
                .matchesPassword("hunter3"))
        .isTrue();
    try (BatchStream _ =
        ann.prepareStatement("TABLE events", List.of()).execute(List.of()).rows()) {
      assertThatThrownBy(() -> SqlFixture.queryRows(ann, "SELECT 1"))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    }
    assertThat(
            SqlFixture.queryRows(
                ann, "SELECT count(sql_text) FROM system.queries WHERE user_name = 'admin'"))
        .containsExactly("0");
    assertThat(fixture.queryRows("TABLE system.queries")).noneMatch(row -> row.contains("hunter"));
    assertThat(assertFails("ALTER USER ann PASSWD 'hunter4'", ErrorCode.SYNTAX_ERROR))
        .hasMessageNotContaining("hunter");
    assertFails("DROP USER admin", ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void readsVersionOneOfAUserRecordAndRefusesAnUnknownOne() {
    String json =
        "{\"formatVersion\":1,\"name\":\"ann\",\"scramVerifier\":\"v\",\"isAdmin\":true,\"maxConcurrentQueries\":3}";
    assertThat(UserAccount.decode(json))
        .isEqualTo(
            new UserAccount(
                1, "ann", "v", true, 3, 0, 0, 0, null, Set.of(), Set.of(), Set.of(), null));
    assertThatThrownBy(() -> UserAccount.decode(json.replace(":1,", ":3,")))
        .hasMessageContaining("formatVersion=3");
  }

  @Test
  void readsRejectedRecords() {
    long tableId = fixture.getDefinition("events").tableId();
    Batch batch =
        Vectors.createBatch(
            TableSchema.REJECTED_RECORDS.columns().stream().map(Column::type).toList(),
            List.of(List.of("malformed", new byte[] {1, 2}, 3L, 7L, 0L)));
    io.loglake.format.EncodedFile file =
        io.loglake.format.DataFileWriter.writeFile(
            TableSchema.REJECTED_RECORDS,
            0,
            fixture.catalog.allocateFilePath(tableId),
            List.of(batch));
    Futures.await(fixture.store.writeObject(file.file().path(), file.content()));
    fixture.catalog.commitCheckpoint(
        new Checkpoint(
            tableId,
            List.of(new Checkpoint.SourceRange(3, 7, new SourcePosition("topic", 8, -1))),
            List.of(),
            List.of(file.file()),
            Checkpoint.computeParsingFingerprint(fixture.getDefinition("events"))));
    assertThat(
            fixture.queryRows(
                "SELECT table_name, source_partition, source_offset, reason, payload FROM system.rejected_records"))
        .containsExactly("events|3|7|malformed|\\x0102");
    assertThat(fixture.queryRows("SELECT count(*) FROM system.rejected_records"))
        .containsExactly("1");
    assertThat(fixture.queryRows("SELECT source_partition, next_offset FROM system.source_offsets"))
        .containsExactly("3|8");
    assertThat(fixture.queryRows("SELECT operation FROM system.snapshots ORDER BY snapshot_id"))
        .containsExactly("create", "append");

    fixture.queryRows("CREATE USER ann PASSWORD 'secret' ROLE restricted");
    fixture.queryRows("GRANT SELECT ON events TO ann");
    SqlSession restricted = fixture.service.openSession("ann", Map.of());
    String sql =
        "SELECT count(source_offset), count(reason), count(payload) FROM system.rejected_records";
    assertThat(SqlFixture.queryRows(restricted, sql)).containsExactly("1|0|0");
    assertThat(SqlFixture.queryRows(restricted, sql + " WHERE reason = 'malformed'"))
        .containsExactly("0|0|0");
    fixture.queryRows("GRANT pg_read_all_data TO ann");
    assertThat(SqlFixture.queryRows(restricted, sql)).containsExactly("1|0|0");
    fixture.queryRows("ALTER TABLE events OWNER TO ann");
    assertThat(SqlFixture.queryRows(restricted, sql)).containsExactly("1|1|1");
  }

  @Test
  void reportsPositionsInCodePoints() {
    SqlException error =
        (SqlException) assertFails("SELECT '😀', usr_id FROM events", ErrorCode.UNDEFINED_COLUMN);
    assertThat(error.getPosition()).isEqualTo(13);
    assertThat(error.getHint()).contains("\"user_id\"");
    assertThat(
            ((SqlException) assertFails("SELECT 1 FROM events WERE x = 1", ErrorCode.SYNTAX_ERROR))
                .getPosition())
        .isEqualTo(27);
  }

  @Test
  void splitsStatementsOutsideQuotesAndComments() {
    assertThat(fixture.session.splitStatements("SELECT ';' /* ; */;; SELECT $$;$$; -- ;"))
        .containsExactly("SELECT ';' /* ; */", " SELECT $$;$$");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE events SET user_id = 1 RETURNING user_id",
        "SELECT (SELECT 1 OFFSET user_id) FROM events",
        "SELECT n FROM events, generate_series(1, 5, user_id) AS n",
        "CREATE UNIQUE INDEX ON events (user_id)",
        "WITH RECURSIVE t AS (TABLE u), u AS (SELECT 1) TABLE t",
        "SELECT * FROM events TABLESAMPLE bernoulli (1)",
        "SELECT * FROM events FOR UPDATE",
        "SELECT (WITH RECURSIVE t (n) AS (SELECT user_id UNION SELECT n FROM t) SELECT count(*) FROM t) FROM events",
        "SELECT set_config('jit', 'on', false), current_setting('jit')",
        "SELECT '[1]'::jsonb || '[2]'",
        "SELECT properties -> 'plan' FROM events ORDER BY 1",
        "SELECT 1 FROM events ORDER BY properties -> 'plan'",
        "COPY events TO 'events.csv'",
        "COPY events FROM 'events.csv'",
        "COPY events FROM STDIN (ON_ERROR ignore)",
        "COPY events FROM STDIN WHERE user_id = 1",
        "FETCH BACKWARD 1 FROM c",
        "SET ROLE admin",
        "SELECT event_type COLLATE \"de_DE\" FROM events",
        "SELECT (SELECT sum(e.amount)) FROM events e",
        "SELECT random() BETWEEN 0 AND 1",
        "CREATE TABLE t (day date PRIMARY KEY) WITH (source = 'kafka')",
        "CREATE TABLE t (id bytea[])",
        "CREATE TABLE t (span interval day)",
        "CREATE TABLE t (code char(5))",
        "CREATE TABLE t (id oid[])",
        "SELECT sum(amount) OVER (ORDER BY user_id GROUPS 1 PRECEDING) FROM events"
      })
  void refusesUnsupportedSql(String sql) {
    assertFails(sql, ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void refusesStatementsPastTheLimits() {
    String doublingTables =
        IntStream.range(1, 40)
            .mapToObj(
                index ->
                    ", t%d AS (TABLE t%d UNION ALL TABLE t%d)"
                        .formatted(index, index - 1, index - 1))
            .collect(Collectors.joining());
    for (String sql :
        List.of(
            "SELECT '" + "x".repeat(1 << 20) + "'",
            "SELECT " + "(".repeat(101) + "1" + ")".repeat(101),
            "SELECT 1" + " + 1".repeat(6000),
            "SELECT 1" + " + 1".repeat(500),
            "SELECT " + "- ".repeat(4000) + "user_id FROM events",
            "WITH t0 AS (SELECT 1)" + doublingTables + " TABLE t39",
            "SELECT "
                + "(".repeat(60)
                + "user_id > 0"
                + ") BETWEEN false AND true".repeat(60)
                + " FROM events",
            "SELECT "
                + "CASE ".repeat(60)
                + "user_id"
                + " WHEN 1 THEN 1 WHEN 2 THEN 2 END".repeat(60)
                + " FROM events",
            "SELECT "
                + "1 IN (SELECT CASE WHEN ".repeat(30)
                + "user_id > 0"
                + " THEN 1 END FROM events)".repeat(30))) {
      assertFails(sql, ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    }
  }

  @Test
  void acceptsLargeGeneratedStatements() {
    assertThat(
            fixture.queryRows(
                "SELECT count(*) FROM events WHERE campaign_id IN ("
                    + IntStream.range(-25_000, 25_000)
                        .mapToObj(String::valueOf)
                        .collect(Collectors.joining(","))
                    + ")"))
        .containsExactly("10");
    assertThat(
            fixture.queryRows(
                "SELECT count(*) FROM events WHERE "
                    + IntStream.range(5, 2000)
                        .mapToObj(id -> "campaign_id = " + id)
                        .collect(Collectors.joining(" OR "))))
        .containsExactly("6");
    assertThat(fixture.queryRows("SELECT " + "(".repeat(99) + "1" + ")".repeat(99)))
        .containsExactly("1");
  }

  private LogLakeException assertFails(String sql, ErrorCode expectedCode) {
    LogLakeException error =
        catchThrowableOfType(LogLakeException.class, () -> fixture.queryRows(sql));
    assertThat(error).as("%.100s", sql).hasFieldOrPropertyWithValue("errorCode", expectedCode);
    return error;
  }
}
