package io.loglake.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Builds tables, files and checkpoints for tests. */
public final class TestTables {
  public static final String TOPIC_ID = "topic-1";
  public static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition("event_time", DataType.TIMESTAMP, false),
          new ColumnDefinition("user_id", DataType.BIGINT, true),
          new ColumnDefinition("kind", DataType.VARCHAR, true));

  private TestTables() {}

  public static long createTable(Catalog catalog, String name) {
    return catalog
        .createTable(name, COLUMNS, Map.of("time_column", "event_time", "bucket_by", "user_id"))
        .tableId();
  }

  public static DataFile createFile(String path, int level, long rowCount) {
    return new DataFile(
        path,
        level,
        rowCount,
        100,
        10,
        BucketRange.ALL,
        new TimeRange(0, 1000),
        rowCount,
        Map.of());
  }

  /** Returns a one-row file whose metadata does not compress. */
  public static DataFile createRandomFile(String path, Random random) {
    long minMillis = random.nextLong(1L << 60);
    return new DataFile(
        path,
        0,
        1,
        random.nextLong(1 << 30, 1L << 60),
        random.nextInt(1, 1 << 30),
        BucketRange.ALL,
        new TimeRange(minMillis, minMillis + random.nextLong(1L << 60)),
        random.nextLong(),
        Map.of());
  }

  public static Checkpoint createCheckpoint(
      Catalog catalog, long tableId, int partition, long startOffset, long endOffset) {
    return new Checkpoint(
        tableId,
        List.of(
            new SourceRange(partition, startOffset, new SourcePosition(TOPIC_ID, endOffset, 0))),
        List.of(createFile(catalog.allocateFilePath(tableId), 0, endOffset - startOffset)),
        List.of());
  }

  /** Commits one checkpoint per offset of partition 0. */
  public static void appendRows(Catalog catalog, long tableId, long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset++) {
      assertThat(
              catalog.commitCheckpoint(createCheckpoint(catalog, tableId, 0, offset, offset + 1)))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  public static TableSnapshot readTable(Catalog catalog, long tableId) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow();
    }
  }

  public static List<DataFile> listFiles(Catalog catalog, long tableId) {
    return readTable(catalog, tableId).findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  public static void assertFailsWith(ErrorCode expectedCode, Runnable operation) {
    assertThatThrownBy(operation::run)
        .isInstanceOfSatisfying(
            LogLakeException.class,
            exception ->
                assertThat(exception.getErrorCode())
                    .as(exception.getMessage())
                    .isEqualTo(expectedCode));
  }
}
