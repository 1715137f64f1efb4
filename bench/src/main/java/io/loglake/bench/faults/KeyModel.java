package io.loglake.bench.faults;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one table with a primary key, and the rows that each snapshot must have. These
 * depend only on the snapshot's source offsets and on its log of statements. Thread-safe.
 */
final class KeyModel {
  private static final int DELETION_PERCENT = 5;
  private static final int MAX_VERSION_DISORDER = 5000;

  private final Rule rule;
  private final TestRecord.Generator generator;
  private final List<List<Change>> changesByPartition =
      IntStream.range(0, TestRecord.PARTITION_COUNT)
          .mapToObj(_ -> Collections.synchronizedList(new ArrayList<Change>()))
          .toList();

  /** Which record of a key becomes its row. */
  enum Rule {
    LAST_RECORD("user_id, event_id", "format = 'debezium-json'"),
    LARGEST_VERSION("user_id, event_id", "format = 'debezium-json', sequence_column = 'version'"),
    FIRST_RECORD("user_id, event_time, event_id", "merge_engine = 'first_row'");

    private final String keyColumns;
    private final String options;

    Rule(String keyColumns, String options) {
      this.keyColumns = keyColumns;
      this.options = options;
    }

    String getKeyColumns() {
      return keyColumns;
    }

    String formatCreateTable(String table) {
      return TestRecord.getCreateTableSql(table)
          .replace(
              "VARCHAR>)",
              "VARCHAR>, version BIGINT, statement_id BIGINT, PRIMARY KEY (" + keyColumns + "))")
          .replace("WITH (", "WITH (" + options + ", ");
    }
  }

  /**
   * One record.
   *
   * @param version is unique, and only roughly ascends
   * @param offset completes with -1 if Kafka stored the record without reporting where
   */
  record Change(
      int partition,
      TestRecord values,
      long version,
      boolean isDeletion,
      CompletableFuture<Long> offset) {
    boolean isRejected() {
      return values.userId() == null || (values.isMalformed() && !isDeletion);
    }
  }

  /** The live row of a key. */
  record Row(TestRecord values, long version) {}

  /** The expected content of a snapshot. */
  record Content(List<Row> rows, long rejectedCount, long recordCount) {}

  KeyModel(Rule rule, TestRecord.Generator generator) {
    this.rule = rule;
    this.generator = generator;
  }

  Rule getRule() {
    return rule;
  }

  /** Half of the records repeat a key, whose age is log-uniform. The caller sends them in order. */
  Change addChange(long recordId, SplittableRandom random) {
    long keyId =
        random.nextBoolean()
            ? recordId
            : recordId + 1 - (long) Math.pow(recordId + 1.0, random.nextDouble());
    TestRecord key = generator.createRecord(keyId);
    TestRecord values = generator.createRecord(recordId);
    // Only a sequence column orders the records of different partitions.
    long routingId = rule == Rule.LARGEST_VERSION ? recordId : keyId;
    var change =
        new Change(
            (int) (routingId % TestRecord.PARTITION_COUNT),
            new TestRecord(
                keyId,
                (rule == Rule.FIRST_RECORD ? key : values).timeMillis(),
                values.type(),
                key.userId(),
                values.campaignId(),
                values.url(),
                values.amount(),
                values.slot(),
                values.isMalformed()),
            (recordId + 1 + random.nextInt(MAX_VERSION_DISORDER)) * MAX_VERSION_DISORDER
                + recordId % MAX_VERSION_DISORDER,
            rule != Rule.FIRST_RECORD && random.nextInt(100) < DELETION_PERCENT,
            new CompletableFuture<>());
    changesByPartition.get(change.partition).add(change);
    return change;
  }

  byte[] encodeChange(Change change) {
    String row =
        "{\"version\":%d,%s"
            .formatted(
                change.version,
                new String(change.values.encodeJson(), StandardCharsets.UTF_8).substring(1));
    String envelope =
        change.isDeletion ? "{\"op\":\"d\",\"before\":%s}" : "{\"op\":\"u\",\"after\":%s}";
    return (rule == Rule.FIRST_RECORD ? row : envelope.formatted(row))
        .getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns null while the offsets of sent records leave the snapshot's last record in doubt.
   *
   * @param statementEffects by the version of a row, how often statements incremented its amount,
   *     or a negative number if one deleted it
   */
  @Nullable Content computeContent(
      Map<Integer, Long> nextOffsets, Map<Long, Long> statementEffects) {
    Map<Long, Change> winnersByKey = new HashMap<>();
    long rejectedCount = 0;
    long recordCount = 0;
    for (Map.Entry<Integer, Long> partition : nextOffsets.entrySet()) {
      List<Change> changes = selectPrefix(partition.getKey(), partition.getValue());
      if (changes == null) {
        return null;
      }
      recordCount += changes.size();
      for (Change change : changes) {
        if (change.isRejected()) {
          rejectedCount++;
        } else {
          winnersByKey.merge(change.values.id(), change, this::selectWinner);
        }
      }
    }
    List<Row> rows = new ArrayList<>();
    for (Change change : winnersByKey.values()) {
      long effect = statementEffects.getOrDefault(change.version, 0L);
      if (!change.isDeletion && effect >= 0) {
        rows.add(new Row(change.values.addAmount(effect), change.version));
      }
    }
    return new Content(rows, rejectedCount, recordCount);
  }

  private Change selectWinner(Change earlier, Change later) {
    return switch (rule) {
      case LAST_RECORD -> later;
      case LARGEST_VERSION -> later.version > earlier.version ? later : earlier;
      case FIRST_RECORD -> earlier;
    };
  }

  /** An idempotent producer keeps the order of a partition. Offsets can have gaps. */
  private @Nullable List<Change> selectPrefix(int partition, long nextOffset) {
    List<Change> changes = List.copyOf(changesByPartition.get(partition));
    int count = 0;
    long lastOffset = -1;
    for (int index = 0; index < changes.size(); index++) {
      long offset = changes.get(index).offset.getNow(-1L);
      if (offset >= nextOffset) {
        return index == count || lastOffset == nextOffset - 1 ? changes.subList(0, count) : null;
      }
      if (offset >= 0) {
        count = index + 1;
        lastOffset = offset;
      }
    }
    return count == changes.size() || lastOffset == nextOffset - 1
        ? changes.subList(0, count)
        : null;
  }
}
