package io.loglake.server.warmup;

import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Synthetic rows with the value distributions that select different code in the loader and the
 * kernels: hot and NULL keys, columns that are constant within a session, sparse columns, and few
 * or many distinct values.
 */
final class SampleTable {
  static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  static final int DURATION_MILLIS = 3_600_000;

  private static final int COMPACTED_FILE_COUNT = 3;
  private static final int COMPACTED_FILE_ROWS = 110_000;
  private static final int LEVEL_0_FILE_COUNT = 8;
  private static final int LEVEL_0_FILE_ROWS = 1500;
  private static final int KEY_COUNT = 8000;

  /** The rows of a segment, which makes each compacted file a segment of its own. */
  static final int SEGMENT_ROWS = COMPACTED_FILE_ROWS;

  private final RandomGenerator random = new SplittableRandom(1);
  private final TableSchema schema;
  private long nextOffset;

  private SampleTable(TableSchema schema) {
    this.schema = schema;
  }

  static String formatCreateTable(String name) {
    return """
        CREATE TABLE %s (sample_key BIGINT, sample_time TIMESTAMP(3) NOT NULL, kind VARCHAR NOT NULL,
          session_key BIGINT, session_number INTEGER, session_tag VARCHAR, session_label VARCHAR,
          row_label VARCHAR, row_code INTEGER, amount DECIMAL(12, 2))
        WITH (time_column = 'sample_time', partition_by = 'kind', bucket_by = 'sample_key')"""
        .formatted(name);
  }

  /** Returns compacted files, then level-0 files. Their paths are placeholders. */
  static List<EncodedFile> generateFiles(TableSchema schema) {
    SampleTable table = new SampleTable(schema);
    List<EncodedFile> files = new ArrayList<>();
    int fileMillis = DURATION_MILLIS / COMPACTED_FILE_COUNT;
    for (int index = 0; index < COMPACTED_FILE_COUNT; index++) {
      files.add(
          table.generateFile(
              2, COMPACTED_FILE_ROWS, START_MILLIS + (long) index * fileMillis, fileMillis));
    }
    for (int index = 0; index < LEVEL_0_FILE_COUNT; index++) {
      files.add(
          table.generateFile(
              0, LEVEL_0_FILE_ROWS, START_MILLIS + DURATION_MILLIS + index * 5000L, 10_000));
    }
    return files;
  }

  /** Draws a number below {@code bound} from a log-uniform distribution, so small ones dominate. */
  static int drawSkewed(RandomGenerator random, int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  /** Returns the sparse 64-bit key with the given index. */
  static long computeKey(int index) {
    return HashCommon.murmurHash3(index + 1L) >>> 1;
  }

  private EncodedFile generateFile(
      int level, int minRowCount, long startMillis, int durationMillis) {
    List<VectorBuilder> builders =
        schema.columns().stream().map(column -> new VectorBuilder(column.type())).toList();
    while (builders.getFirst().size() < minRowCount) {
      appendSession(
          builders, startMillis + random.nextInt(durationMillis), startMillis + durationMillis);
    }
    int rowCount = builders.getFirst().size();
    Batch rows = new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount);
    DataFileWriter writer = new DataFileWriter(schema, level);
    writer.appendRows(List.of(rows), RowSorter.sortRows(schema, List.of(rows)));
    return writer.finishFile("", SegmentEncoder.selectEncoder(level));
  }

  private void appendSession(List<VectorBuilder> builders, long startMillis, long endMillis) {
    Long key =
        random.nextInt(40) == 0
            ? null
            : computeKey(random.nextInt(random.nextInt(10) == 0 ? 3 : KEY_COUNT));
    long sessionKey = random.nextLong();
    Long sessionNumber = random.nextBoolean() ? null : (Long) (long) drawSkewed(random, 10_000);
    String sessionTag = "v" + drawSkewed(random, 8);
    String sessionLabel = "v" + drawSkewed(random, 400);
    int rowCount = 1 + drawSkewed(random, 300);
    long timeMillis = startMillis;
    for (int row = 0; row < rowCount && timeMillis < endMillis; row++) {
      int kind = drawSkewed(random, random.nextInt(4) == 0 ? 400 : 6);
      @Nullable Object[] values = {
        key,
        timeMillis,
        "v" + kind,
        sessionKey,
        sessionNumber,
        sessionTag,
        sessionLabel,
        "v" + drawSkewed(random, 3000),
        random.nextInt(5) == 0 ? null : (Long) (long) drawSkewed(random, 3000),
        kind >= 6 && kind < 10 ? (Long) random.nextLong(1_000_000) : null,
        // The hidden columns: source partition, source offset and arrival time.
        0L,
        nextOffset++,
        timeMillis
      };
      for (int column = 0; column < values.length; column++) {
        builders.get(column).appendValue(values[column]);
      }
      timeMillis += drawSkewed(random, 30_000);
    }
  }
}
