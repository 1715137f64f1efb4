package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.encoding.ByteSink;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Recognizes an {@link IdColumn} from a sample of its pages, and builds its index. */
final class IdIndexBuilder {
  private static final int SAMPLE_PAGE_BITS = 5;
  private static final int SAMPLE_VALUE_COUNT = 2000;
  private static final int MIN_SAMPLE_VALUE_COUNT = 4;

  /** At most one in this many sampled values occurs in a second sampled page. */
  private static final int VALUES_PER_REPEAT = 32;

  private static final double ENTRY_BYTES = 3.2;

  /**
   * A build stops once a prefix of the file has this many entries more than 1.25 times its share.
   */
  private static final int ENTRY_COUNT_SLACK = 32_768;

  /** The first and the last granule of an entry are packed into one {@code int}. */
  private static final int MAX_ROW_COUNT = Short.MAX_VALUE << IdColumn.GRANULE_BITS;

  private IdIndexBuilder() {}

  static boolean isIdColumn(WrittenColumns columns, Column column) {
    if (!Set.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.VARCHAR)
        .contains(column.type().kind())) {
      return false;
    }
    // Bit reversal keeps the pages of every prefix far apart: 1/2, 1/4, 3/4, 1/8 of the file.
    int[] samplePages =
        IntStream.rangeClosed(1, 1 << SAMPLE_PAGE_BITS)
            .map(
                index ->
                    (int)
                        (Integer.toUnsignedLong(Integer.reverse(index)) * columns.pages().size()
                            >>> Integer.SIZE))
            .distinct()
            .toArray();
    Long2IntOpenHashMap lastPageByHash = new Long2IntOpenHashMap();
    lastPageByHash.defaultReturnValue(-1);
    ValueHasher hasher = new ValueHasher();
    int repeatCount = 0;
    for (int index = 0;
        index < samplePages.length && (index < 2 || lastPageByHash.size() < SAMPLE_VALUE_COUNT);
        index++) {
      ColumnVector values = columns.decodePage(column, samplePages[index], null);
      long[] hashes = hasher.hashValues(values);
      for (int position = 0; position < values.size(); position++) {
        if (isRunStart(values, hashes, position)) {
          int lastPage = lastPageByHash.put(hashes[position], index);
          repeatCount += lastPage >= 0 && lastPage < index ? 1 : 0;
        }
      }
      if (repeatCount > MIN_SAMPLE_VALUE_COUNT + lastPageByHash.size() / 4) {
        return false;
      }
    }
    return lastPageByHash.size()
        >= Math.max(MIN_SAMPLE_VALUE_COUNT, VALUES_PER_REPEAT * repeatCount);
  }

  static IdColumn buildColumn(
      WrittenColumns columns,
      Column column,
      long budgetBytes,
      Function<EncodedFile, EmbeddedFile> appender) {
    Int2IntOpenHashMap entries =
        collectEntries(columns, column, (long) (budgetBytes / ENTRY_BYTES));
    EncodedFile encoded = entries == null ? null : encodeEntries(entries);
    EmbeddedFile index =
        encoded == null || encoded.content().length > budgetBytes ? null : appender.apply(encoded);
    if (!column.type().isLongBacked()) {
      return new IdColumn(column.fieldId(), Long.MIN_VALUE, Long.MAX_VALUE, index);
    }
    Statistics statistics = columns.getStatistics(column);
    return new IdColumn(
        column.fieldId(),
        decodeBound(statistics.getMin_value()),
        decodeBound(statistics.getMax_value()),
        index);
  }

  private static long decodeBound(byte[] bound) {
    return bound.length == Integer.BYTES
        ? (int) ByteSink.INTS.get(bound, 0)
        : (long) ByteSink.LONGS.get(bound, 0);
  }

  /** Returns whether {@code position} starts a run of equal values that are not NULL. */
  private static boolean isRunStart(ColumnVector values, long[] hashes, int position) {
    return !values.isNull(position)
        && (position == 0
            || hashes[position] != hashes[position - 1]
            || values.isNull(position - 1));
  }

  /**
   * Returns {@code firstGranule << 16 | lastGranule} by fingerprint, or null above {@code
   * maxEntryCount}.
   */
  private static @Nullable Int2IntOpenHashMap collectEntries(
      WrittenColumns columns, Column column, long maxEntryCount) {
    if (columns.getRowCount() > MAX_ROW_COUNT) {
      return null;
    }
    Int2IntOpenHashMap entries = new Int2IntOpenHashMap();
    entries.defaultReturnValue(-1);
    ValueHasher hasher = new ValueHasher();
    ColumnVector values = null;
    for (int page = 0; page < columns.pages().size(); page++) {
      RowRange rows = columns.pages().get(page);
      values = columns.decodePage(column, page, values);
      addEntries(values, hasher.hashValues(values), rows.start(), entries);
      if (entries.size()
          > Math.min(
              maxEntryCount,
              ENTRY_COUNT_SLACK + maxEntryCount * 5 / 4 * rows.end() / columns.getRowCount())) {
        return null;
      }
    }
    return entries;
  }

  private static void addEntries(
      ColumnVector values, long[] hashes, int firstRow, Int2IntOpenHashMap entries) {
    for (int position = 0; position < values.size(); position++) {
      int granule = (firstRow + position) >>> IdColumn.GRANULE_BITS;
      boolean isGranuleStart = granule << IdColumn.GRANULE_BITS == firstRow + position;
      if (isGranuleStart ? !values.isNull(position) : isRunStart(values, hashes, position)) {
        int fingerprint = IdColumn.computeFingerprint(hashes[position]);
        int granules = entries.putIfAbsent(fingerprint, granule << Short.SIZE | granule);
        if (granules >= 0) {
          entries.put(fingerprint, (granules & 0xFFFF0000) | granule);
        }
      }
    }
  }

  private static EncodedFile encodeEntries(Int2IntOpenHashMap entries) {
    int count = entries.size();
    int[] fingerprints = entries.keySet().toIntArray();
    Arrays.sort(fingerprints);
    DataFileWriter writer = DataFileWriter.createIndexWriter(IdColumn.INDEX_SCHEMA);
    for (int start = 0; start < count; start += DataFileWriter.INDEX_BATCH_ROWS) {
      int rowCount = Math.min(count - start, DataFileWriter.INDEX_BATCH_ROWS);
      long[][] values = new long[IdColumn.INDEX_SCHEMA.columns().size()][rowCount];
      for (int row = 0; row < rowCount; row++) {
        int granules = entries.get(fingerprints[start + row]);
        values[0][row] = IdColumn.truncateFingerprint(fingerprints[start + row], count);
        values[1][row] = granules >>> Short.SIZE;
        values[2][row] = (granules & 0xFFFF) + 1 - values[1][row];
      }
      writer.appendRows(
          List.of(
              new Batch(
                  Arrays.stream(values)
                      .<ColumnVector>map(column -> new LongVector(column, null, rowCount))
                      .toList(),
                  rowCount)),
          IntStream.range(0, rowCount).toArray());
    }
    return writer.finishFile("id index");
  }
}
