package io.loglake.format.encoding;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Collects the standard statistics of a column chunk and of its pages. */
public final class ValueBounds {
  private static final int MAX_TEXT_BOUND_BYTES = 32;
  private static final byte[] NO_VALUE = new byte[0];
  private final DataType type;
  private final ColumnIndex index =
      new ColumnIndex(
          new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), BoundaryOrder.UNORDERED);
  private final Statistics statistics = new Statistics().setNull_count(0);
  private boolean hasBounds = true;

  /** The entries of the chunk's dictionary in order, and the index there of each entry. */
  private int[] sortedCodes = new int[0];

  private int[] ranks = new int[0];

  public ValueBounds(DataType type) {
    this.type = type;
  }

  /** Adds a page of {@code count} values that are not NULL; a double is its bits. */
  public void addNumbers(long[] values, int count, int nullCount) {
    if (count == 0) {
      addPage(NO_VALUE, NO_VALUE, nullCount, true);
      return;
    }
    long min = values[0];
    long max = values[0];
    if (type.kind() == TypeKind.DOUBLE) {
      var summary =
          Arrays.stream(values, 0, count).mapToDouble(Double::longBitsToDouble).summaryStatistics();
      hasBounds &= !Double.isNaN(summary.getMin());
      min = Double.doubleToLongBits(summary.getMin() == 0 ? -0.0 : summary.getMin());
      max = Double.doubleToLongBits(summary.getMax() == 0 ? 0.0 : summary.getMax());
    } else {
      for (int position = 0; position < count; position++) {
        min = Math.min(min, values[position]);
        max = Math.max(max, values[position]);
      }
    }
    addPage(encodeNumber(min), encodeNumber(max), nullCount, false);
  }

  /**
   * Adds a page of {@code values} without NULL that share their first {@code prefixLength} bytes.
   */
  public void addText(BytesVector values, int prefixLength, int nullCount) {
    if (values.size() == 0) {
      addPage(NO_VALUE, NO_VALUE, nullCount, true);
      return;
    }
    int min = 0;
    int max = 0;
    long minKey = readSortKey(values, 0, prefixLength);
    long maxKey = minKey;
    for (int position = 1; position < values.size(); position++) {
      long key = readSortKey(values, position, prefixLength);
      if (key <= minKey && compareText(values, position, min) < 0) {
        min = position;
        minKey = key;
      } else if (key >= maxKey && compareText(values, position, max) > 0) {
        max = position;
        maxKey = key;
      }
    }
    addTextPage(values, min, max, nullCount);
  }

  /**
   * Adds a page of {@code codes[0..count)}. Entries are only ever appended to {@code dictionary}.
   */
  public void addCodes(BytesVector dictionary, int[] codes, int count, int nullCount) {
    if (count == 0) {
      addPage(NO_VALUE, NO_VALUE, nullCount, true);
      return;
    }
    if (ranks.length < dictionary.size()) {
      rankEntries(dictionary);
    }
    int minRank = Integer.MAX_VALUE;
    int maxRank = 0;
    for (int position = 0; position < count; position++) {
      int rank = ranks[codes[position]];
      minRank = Math.min(minRank, rank);
      maxRank = Math.max(maxRank, rank);
    }
    addTextPage(dictionary, sortedCodes[minRank], sortedCodes[maxRank], nullCount);
  }

  /** The earlier entries form one run, which the merge sort passes over in linear time. */
  private void rankEntries(BytesVector dictionary) {
    sortedCodes =
        IntStream.concat(
                Arrays.stream(sortedCodes), IntStream.range(sortedCodes.length, dictionary.size()))
            .boxed()
            .sorted((left, right) -> compareText(dictionary, left, right))
            .mapToInt(code -> code)
            .toArray();
    ranks = new int[sortedCodes.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[sortedCodes[rank]] = rank;
    }
  }

  private void addTextPage(BytesVector values, int min, int max, int nullCount) {
    addPage(truncateText(values, min, false), truncateText(values, max, true), nullCount, false);
  }

  /** Returns a number whose order agrees with that of the values. Different values may share it. */
  private static long readSortKey(BytesVector values, int position, int prefixLength) {
    long word =
        ByteSink.readPartialWord(
            values.bytes(),
            values.offsets()[position] + prefixLength,
            values.getLength(position) - prefixLength);
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }

  private static int compareText(BytesVector values, int left, int right) {
    int[] offsets = values.offsets();
    return Arrays.compareUnsigned(
        values.bytes(),
        offsets[left],
        offsets[left + 1],
        values.bytes(),
        offsets[right],
        offsets[right + 1]);
  }

  /** Cuts a long value after an ASCII character, which keeps UTF-8 valid and can be incremented. */
  private byte[] truncateText(BytesVector values, int position, boolean isUpperBound) {
    int start = values.offsets()[position];
    byte[] bytes = values.bytes();
    if (values.getLength(position) <= MAX_TEXT_BOUND_BYTES) {
      return Arrays.copyOfRange(bytes, start, start + values.getLength(position));
    }
    int end = start + MAX_TEXT_BOUND_BYTES;
    while (end > start && (bytes[end - 1] < 0 || bytes[end - 1] == Byte.MAX_VALUE)) {
      end--;
    }
    byte[] bound = Arrays.copyOfRange(bytes, start, end);
    if (isUpperBound && end > start) {
      bound[bound.length - 1]++;
    } else if (isUpperBound) {
      hasBounds = false;
    }
    return bound;
  }

  private byte[] encodeNumber(long value) {
    byte[] bytes = new byte[Long.BYTES];
    ByteSink.LONGS.set(bytes, 0, value);
    return Arrays.copyOf(bytes, Math.max(1, NumberCodec.getValueBytes(type)));
  }

  private void addPage(byte[] min, byte[] max, int nullCount, boolean isAllNull) {
    index.addToNull_pages(isAllNull);
    index.addToMin_values(ByteBuffer.wrap(min));
    index.addToMax_values(ByteBuffer.wrap(max));
    index.addToNull_counts(nullCount);
    statistics.setNull_count(statistics.getNull_count() + nullCount);
    if (!isAllNull
        && (!statistics.isSetMin_value() || compareBounds(min, statistics.getMin_value()) < 0)) {
      statistics.setMin_value(min);
    }
    if (!isAllNull
        && (!statistics.isSetMax_value() || compareBounds(max, statistics.getMax_value()) > 0)) {
      statistics.setMax_value(max);
    }
  }

  private int compareBounds(byte[] left, byte[] right) {
    return switch (ParquetSchema.getPhysicalType(type)) {
      case INT32 ->
          Integer.compare((int) ByteSink.INTS.get(left, 0), (int) ByteSink.INTS.get(right, 0));
      case INT64 ->
          Long.compare((long) ByteSink.LONGS.get(left, 0), (long) ByteSink.LONGS.get(right, 0));
      case DOUBLE ->
          Double.compare(
              Double.longBitsToDouble((long) ByteSink.LONGS.get(left, 0)),
              Double.longBitsToDouble((long) ByteSink.LONGS.get(right, 0)));
      default -> Arrays.compareUnsigned(left, right);
    };
  }

  /** Returns the page bounds, or null if a page has none, as with NaN. */
  public @Nullable ColumnIndex getColumnIndex() {
    return hasBounds ? index : null;
  }

  public Statistics getStatistics() {
    if (!hasBounds) {
      return new Statistics().setNull_count(statistics.getNull_count());
    }
    if (!type.isLongBacked() && statistics.isSetMin_value()) {
      statistics.setIs_min_value_exact(false).setIs_max_value_exact(false);
    }
    return statistics;
  }
}
