package io.loglake.bench.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multisets;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.faults.KeyModel.Content;
import io.loglake.bench.faults.KeyModel.Row;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Changes the rows of one keyed table, and compares its snapshots with the model. Thread-safe. */
final class KeyChecker {
  private static final int DELETION_EFFECT = -1_000_000;
  private static final int LISTED_ROW_COUNT = 5;

  private final String table;
  private final KeyModel model;
  private final Consumer<Violation> violations;
  private final AtomicLong lastStatementId = new AtomicLong();
  private final AtomicLong maxSeenRecordCount = new AtomicLong();

  private record Snapshot(long snapshotId, Content content) {}

  KeyChecker(String table, KeyModel model, Consumer<Violation> violations) {
    this.table = table;
    this.model = model;
    this.violations = violations;
  }

  String getTableName() {
    return table;
  }

  KeyModel getModel() {
    return model;
  }

  void createTables(SqlClient client) throws SQLException {
    FaultSql.executeSql(client, model.getRule().formatCreateTable(table), 0);
    FaultSql.executeSql(
        client,
        "CREATE TABLE %s_log (statement_id BIGINT, version BIGINT, effect BIGINT)".formatted(table),
        0);
  }

  /**
   * Increments or deletes the rows of one user. The transaction logs their versions, so each
   * snapshot says which changes it has, even those whose outcome no client learned.
   */
  void changeRows(SqlClient client, SplittableRandom random) throws SQLException {
    // With another rule, the row after a deletion depends on when the deletion commits.
    boolean deletes = model.getRule() == KeyModel.Rule.LAST_RECORD && random.nextInt(3) == 0;
    String change =
        random.nextBoolean()
            ? "UPDATE %1$s SET amount = amount + 1, statement_id = %3$d WHERE %2$s;"
            : "INSERT INTO %1$s AS t SELECT * FROM %1$s WHERE %2$s ON CONFLICT (%5$s) DO UPDATE SET amount = t.amount + 1, statement_id = %3$d;";
    String log =
        "INSERT INTO %1$s_log SELECT %3$d, version, %4$d FROM %1$s WHERE %2$s AND statement_id = %3$d;";
    String deletion = deletes ? "DELETE FROM %1$s WHERE %2$s AND statement_id = %3$d" : "";
    FaultSql.executeSql(
        client,
        (change + log + deletion)
            .formatted(
                table,
                "user_id = %d AND event_id %% 5 = 0"
                    .formatted(
                        TestRecord.HOT_USER_ID + 1 + random.nextInt(TestRecord.USER_COUNT / 10)),
                lastStatementId.incrementAndGet(),
                deletes ? DELETION_EFFECT : 1,
                model.getRule().getKeyColumns()),
        0);
  }

  /**
   * Checks the latest snapshot, with queries that repeat so that nodes build their indexes. Returns
   * false if the model does not know its content.
   */
  boolean checkSnapshot(SqlClient client, SplittableRandom random) throws SQLException {
    if (!(readSnapshot(client) instanceof Snapshot snapshot)) {
      return false;
    }
    List<Row> rows = snapshot.content.rows();
    String checksum =
        TestRecord.joinValues(
            rows.size(),
            rows.stream().mapToLong(Row::version).sum(),
            rows.stream()
                .map(row -> row.values().amount())
                .filter(Objects::nonNull)
                .reduce(BigDecimal::add)
                .orElse(null));
    if (!compareRows(
        client,
        snapshot,
        "SELECT count(*), coalesce(sum(version), 0), sum(amount) FROM " + table,
        List.of(checksum))) {
      compareAllRows(client, snapshot);
    }
    compareRows(
        client, snapshot, "SELECT count(*) FROM " + table, List.of(Integer.toString(rows.size())));
    for (Query query :
        List.of(
            new Query(Query.Kind.FUNNEL, 0, Query.ALL_IDS, 0, 0),
            new Query(Query.Kind.CAMPAIGN, 0, Query.ALL_IDS, 0, random.nextInt(3)),
            new Query(Query.Kind.LOOKUP, 0, Query.ALL_IDS, 0, random.nextInt(20)))) {
      compareRows(
          client, snapshot, query.toSql(table), query.evaluate(rows.stream().map(Row::values)));
    }
    return true;
  }

  /** Compares every row, and returns true, if the latest snapshot has {@code recordCount}. */
  boolean tryCheckFinalRows(SqlClient client, long recordCount) throws SQLException {
    if (!(readSnapshot(client) instanceof Snapshot snapshot)
        || snapshot.content.recordCount() < recordCount) {
      return false;
    }
    compareAllRows(client, snapshot);
    compareRows(
        client,
        snapshot,
        "SELECT count(*) FROM system.rejected_records WHERE table_name = '%s'".formatted(table),
        List.of(Long.toString(snapshot.content.rejectedCount())));
    return true;
  }

  private @Nullable Snapshot readSnapshot(SqlClient client) throws SQLException {
    long earlierRecordCount = maxSeenRecordCount.get();
    long snapshotId =
        Long.parseLong(
            FaultSql.executeSql(client, "SELECT current_snapshot_id('%s')".formatted(table), 0)
                .getFirst());
    Map<Integer, Long> nextOffsets =
        FaultSql.executeSql(client, Query.OFFSETS.toSql(table), snapshotId).stream()
            .map(HistoryChecker::parseNumbers)
            .collect(Collectors.toMap(values -> (int) values[0], values -> values[1]));
    Map<Long, Long> effects =
        FaultSql.executeSql(client, "SELECT version, effect FROM " + table + "_log", snapshotId)
            .stream()
            .map(HistoryChecker::parseNumbers)
            .collect(Collectors.toMap(values -> values[0], values -> values[1], Long::sum));
    if (!(model.computeContent(nextOffsets, effects) instanceof Content content)) {
      return null;
    }
    if (content.recordCount() < earlierRecordCount) {
      violations.accept(
          new Violation(
              Violation.Kind.STALE_SNAPSHOT,
              "table=%s, snapshotId=%d, recordCount=%d, earlierRecordCount=%d"
                  .formatted(table, snapshotId, content.recordCount(), earlierRecordCount)));
    }
    maxSeenRecordCount.accumulateAndGet(content.recordCount(), Math::max);
    return new Snapshot(snapshotId, content);
  }

  private void compareAllRows(SqlClient client, Snapshot snapshot) throws SQLException {
    compareRows(
        client,
        snapshot,
        "SELECT version, event_id, event_time, event_type, user_id, campaign_id, url, amount, properties['slot'] FROM "
            + table,
        snapshot.content.rows().stream()
            .map(row -> row.version() + "|" + row.values().formatRow())
            .toList());
  }

  private boolean compareRows(
      SqlClient client, Snapshot snapshot, String sql, List<String> expectedRows)
      throws SQLException {
    var actual = HashMultiset.create(FaultSql.executeSql(client, sql, snapshot.snapshotId));
    var expected = HashMultiset.create(expectedRows);
    if (actual.equals(expected)) {
      return true;
    }
    violations.accept(
        new Violation(
            Violation.Kind.WRONG_ANSWER,
            "snapshotId=%d, sql=%s, missingRows=%s, unexpectedRows=%s"
                .formatted(
                    snapshot.snapshotId,
                    sql,
                    Iterables.limit(Multisets.difference(expected, actual), LISTED_ROW_COUNT),
                    Iterables.limit(Multisets.difference(actual, expected), LISTED_ROW_COUNT))));
    return false;
  }
}
