package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on a restored table whose records are still being read again. */
final class ReplayCheckTest {
  private final SqlFixture fixture = new SqlFixture();
  private final long snapshotId;

  ReplayCheckTest() {
    try (CatalogSnapshot snapshot = fixture.catalog.openLatestSnapshot()) {
      snapshotId = snapshot.getSnapshotId();
      recordRestore(snapshot, "events");
    }
  }

  private void recordRestore(CatalogSnapshot snapshot, String tableName) {
    fixture.catalog.compareAndSetProperty(
        ReplayProgress.getKey(snapshot.getTable(tableName).getDefinition().tableId()),
        0,
        ReplayProgress.PENDING_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM events",
        "SELECT (SELECT count(*) FROM events)",
        "DELETE FROM events",
        "CREATE TABLE copied AS SELECT * FROM events",
        "SELECT row_count FROM system.tables",
        "SELECT * FROM system.source_offsets",
        "SELECT sum(row_count) FROM system.files",
        "SELECT count(*) FROM system.files WHERE table_name = 'events'",
        "SELECT count(*) FROM system.files WHERE table_name = 'numbers' OR row_count > 0",
        "SELECT count(*) FROM system.files WHERE table_name = 'numbers' OR random() < 0",
        "SELECT 1 FROM system.tables WHERE row_count > 1000000",
        "SELECT count(*) FROM system.source_offsets WHERE table_name <> 'numbers'",
        "WITH f AS (SELECT * FROM system.files) SELECT count(*) FROM f a, f b WHERE a.table_name = 'numbers'",
        "SELECT * FROM system.rejected_records",
        "DELETE FROM system.rejected_records"
      })
  void refusesAStatementThatReadsTheRows(String sql) {
    assertErrorCode(fixture.session, sql, ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE numbers",
        "ALTER TABLE numbers ADD COLUMN added BIGINT",
        "ALTER TABLE numbers DROP COLUMN code",
        "ALTER TABLE numbers RENAME COLUMN code TO renamed",
        "ALTER TABLE numbers ALTER COLUMN code TYPE TIMESTAMPTZ",
        "ALTER TABLE numbers SET (round_decimals = 'true')"
      })
  void refusesAChangeThatWouldAffectTheReplayUntilItEnds(String sql) {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT, code TIMESTAMP) WITH (source = 'none')");
    long createdSnapshotId;
    try (CatalogSnapshot snapshot = fixture.catalog.openLatestSnapshot()) {
      createdSnapshotId = snapshot.getSnapshotId();
      recordRestore(snapshot, "numbers");
    }

    assertErrorCode(fixture.session, sql, ErrorCode.UNAVAILABLE);
    fixture.queryRows("BEGIN");
    assertErrorCode(fixture.session, sql, ErrorCode.UNAVAILABLE);
    fixture.queryRows("ROLLBACK");

    ReplayProgress.listAll(fixture.catalog)
        .forEach(replay -> replay.recordCompletion(fixture.catalog, createdSnapshotId));
    fixture.queryRows("BEGIN");
    fixture.queryRows(sql);
  }

  @Test
  void acceptsAColumnChangeButNoTruncationAfterTheRestoreOfAnOlderBackup() {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    try (CatalogSnapshot snapshot = fixture.catalog.openLatestSnapshot()) {
      recordRestore(snapshot, "numbers");
    }
    fixture.catalog.compareAndSetProperty(RestoreKeys.OLDER_BACKUP_KEY, 0, "");

    fixture.queryRows("ALTER TABLE numbers ADD COLUMN added BIGINT");

    assertErrorCode(fixture.session, "TRUNCATE numbers", ErrorCode.UNAVAILABLE);
    assertErrorCode(fixture.session, "SELECT added FROM numbers", ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusesAnEmptyTableAlsoBesideTheTransactionsOwnRows() {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");
    try (CatalogSnapshot snapshot = fixture.catalog.openLatestSnapshot()) {
      recordRestore(snapshot, "numbers");
    }
    fixture.queryRows("BEGIN");
    fixture.queryRows("INSERT INTO numbers VALUES (1)");

    assertErrorCode(fixture.session, "SELECT * FROM numbers", ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT row_count FROM system.tables WHERE table_name = 'numbers'",
        "SELECT row_count FROM system.tables WHERE table_oid = 'numbers'::regclass",
        "SELECT row_count FROM system.tables WHERE table_name <> 'events' ORDER BY table_name",
        "SELECT sum(row_count) FROM system.files WHERE table_name LIKE 'num%' AND size_bytes > 0",
        "SELECT * FROM (SELECT table_name AS name, sum(file_count) FROM system.tables GROUP BY 1) WHERE name = 'numbers'",
        "SELECT count(*) FROM system.source_offsets WHERE table_name IN ('numbers', 'other')",
        "SELECT count(*) FROM system.rejected_records WHERE table_name = 'numbers'",
        "SELECT pg_total_relation_size('numbers')"
      })
  void answersAStatementThatConcernsOnlyOtherTables(String sql) {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");

    var rows = fixture.queryRows(sql);

    ReplayProgress.listAll(fixture.catalog)
        .forEach(replay -> replay.deleteProperty(fixture.catalog));
    assertThat(rows).isNotEmpty().isEqualTo(fixture.queryRows(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT table_name FROM system.relations WHERE NOT is_view AND row_count IS NULL",
        "SELECT relname FROM pg_stat_user_tables WHERE n_live_tup IS NULL",
        "SELECT relname FROM pg_class WHERE reltuples = -1",
        "SELECT relname FROM pg_class WHERE relkind = 'r' AND pg_size_pretty(pg_table_size(oid)) IS NULL",
        "SELECT 'events' WHERE pg_database_size('loglake') IS NULL"
      })
  void listsTheFiguresOfOnlyThatTableAsUnknown(String sql) {
    fixture.queryRows("CREATE TABLE numbers (id BIGINT) WITH (source = 'none')");

    assertThat(fixture.queryRows(sql)).isEqualTo(fixture.queryRows("SELECT 'events'"));

    fixture.queryRows("SET snapshot_id = " + snapshotId);
    assertThat(fixture.queryRows(sql)).isEmpty();
  }

  @Test
  void listsTheTableAndCountsItsRowsAtANamedSnapshot() {
    assertThat(fixture.queryRows("SELECT table_name FROM system.tables")).isNotEmpty();
    assertThat(fixture.queryRows("SHOW TABLES")).isNotEmpty();

    fixture.queryRows("SET snapshot_id = " + snapshotId);
    assertThat(fixture.queryRows("SELECT row_count FROM system.tables WHERE table_name = 'events'"))
        .hasSize(1);
  }

  @Test
  void readsANamedSnapshotAndTheCompleteTable() {
    fixture.queryRows("SET snapshot_id = " + snapshotId);
    assertThat(fixture.queryRows("TABLE events")).hasSize(10);
    fixture.queryRows("RESET snapshot_id");

    ReplayProgress.listAll(fixture.catalog)
        .getFirst()
        .recordCompletion(fixture.catalog, snapshotId);

    assertThat(fixture.queryRows("TABLE events")).hasSize(10);
  }
}
