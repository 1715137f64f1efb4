package io.loglake.bench.faults;

import com.google.common.base.Joiner;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.faults.History.Deletion;
import io.loglake.bench.faults.History.Send;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Deletes saved records. Each transaction also inserts its id into a log table, so every snapshot
 * says which deletions it must reflect, even those whose outcome no client learned. Thread-safe.
 */
final class Deleter {
  private static final int RECORDS_PER_DELETION = 20;

  private final String table;
  private final TestRecord.Generator generator;
  private final List<CompletableFuture<Send>> sends;
  private final LongSupplier elapsedMicros;
  private final AtomicLong lastDeletionId = new AtomicLong();
  private final Set<Integer> selectedIds = ConcurrentHashMap.newKeySet();
  private final Queue<Deletion> deletions = new ConcurrentLinkedQueue<>();

  Deleter(
      String table,
      TestRecord.Generator generator,
      List<CompletableFuture<Send>> sends,
      LongSupplier elapsedMicros) {
    this.table = table;
    this.generator = generator;
    this.sends = sends;
    this.elapsedMicros = elapsedMicros;
  }

  static String getLogTableName(String table) {
    return table + "_deletions";
  }

  void createLogTable(SqlClient client) throws SQLException {
    FaultSql.executeSql(
        client,
        "CREATE TABLE %s (deletion_id BIGINT NOT NULL) WITH (source = 'none')"
            .formatted(getLogTableName(table)),
        0);
  }

  List<Long> readLogTable(SqlClient client) throws SQLException {
    return FaultSql.executeSql(client, "TABLE " + getLogTableName(table), 0).stream()
        .map(Long::valueOf)
        .toList();
  }

  List<Deletion> listDeletions() {
    return List.copyOf(deletions);
  }

  /**
   * Deletes records that precede {@code lastOffsets}, the last visible row of each partition. Their
   * ages are log-uniform, so they are in files of every level.
   */
  void deleteRecords(SqlClient client, Map<Integer, Long> lastOffsets, SplittableRandom random) {
    int sendCount = sends.size();
    List<Integer> ids =
        IntStream.generate(() -> sendCount - (int) Math.pow(sendCount, random.nextDouble()))
            .limit(10 * RECORDS_PER_DELETION)
            .filter(id -> isVisible(id, lastOffsets) && selectedIds.add(id))
            .limit(RECORDS_PER_DELETION)
            .boxed()
            .toList();
    if (ids.isEmpty()) {
      return;
    }
    long deletionId = lastDeletionId.incrementAndGet();
    long startMicros = elapsedMicros.getAsLong();
    try {
      FaultSql.executeSql(
          client,
          "DELETE FROM %s WHERE event_id IN (%s); INSERT INTO %s VALUES (%d)"
              .formatted(table, Joiner.on(", ").join(ids), getLogTableName(table), deletionId),
          0);
      deletions.add(
          new Deletion(deletionId, ids, startMicros, elapsedMicros.getAsLong(), null, ""));
    } catch (SQLException failure) {
      deletions.add(
          new Deletion(
              deletionId,
              ids,
              startMicros,
              elapsedMicros.getAsLong(),
              String.valueOf(failure.getSQLState()),
              String.valueOf(failure.getMessage())));
    }
  }

  private boolean isVisible(int id, Map<Integer, Long> lastOffsets) {
    Send send = sends.get(id).getNow(new Send(-1, -1, 0));
    return send.offset() < lastOffsets.getOrDefault(send.partition(), -1L)
        && !generator.createRecord(id).isMalformed();
  }
}
