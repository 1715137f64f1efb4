package io.loglake.engine.memory;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on whole vectors and batches. */
public final class Batches {
  /** The most rows in a batch that an operator creates. */
  public static final int MAX_ROW_COUNT = 4096;

  private static final long MAX_BATCH_BYTES = 16 << 20;
  private static final ColumnVector PLACEHOLDER = new ObjectVector(new Object[0], 0);

  private static final int MAX_DICTIONARY_SIZE = 1 << 16;

  private Batches() {}

  /**
   * Makes a small text column its own dictionary, so that gathering copies a code instead of the
   * bytes.
   */
  public static ColumnVector encodeSmallText(
      ColumnVector column, DataType type, MemoryAccount memory) {
    if (!type.equals(DataType.VARCHAR)
        || !(column instanceof BytesVector text)
        || text.size() > MAX_DICTIONARY_SIZE) {
      return column;
    }
    int[] codes = memory.grow(new int[0], text.size());
    Arrays.setAll(codes, row -> text.isNull(row) ? -1 : row);
    return new DictionaryVector(
        codes, new BytesVector(text.bytes(), text.offsets(), null, text.size()), text.size());
  }

  public static int[] createRange(int start, int count) {
    int[] positions = new int[count];
    for (int index = 0; index < count; index++) {
      positions[index] = start + index;
    }
    return positions;
  }

  public static Batch slice(Batch batch, int start, int count) {
    return count == batch.rowCount() ? batch : batch.gather(createRange(start, count), count);
  }

  public static ColumnVector slice(ColumnVector vector, int start, int count) {
    return count == vector.size() ? vector : vector.gather(createRange(start, count), count);
  }

  public static Batch selectColumns(Batch batch, List<Integer> columns) {
    ColumnVector[] selected = new ColumnVector[columns.size()];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = batch.getColumn(columns.get(index));
    }
    return new Batch(Arrays.asList(selected), batch.rowCount());
  }

  /** Returns the columns of {@code left} followed by those of {@code right}. */
  public static Batch appendColumns(Batch left, List<ColumnVector> right) {
    List<ColumnVector> columns = new ArrayList<>(left.columns());
    columns.addAll(right);
    return new Batch(columns, left.rowCount());
  }

  /**
   * Returns the NULL flags of {@code vector}, or null if it has no NULL. The caller must not modify
   * them.
   */
  public static boolean @Nullable [] getNulls(ColumnVector vector) {
    return switch (vector) {
      case LongVector longs -> longs.nulls();
      case DoubleVector doubles -> doubles.nulls();
      case BytesVector bytes -> bytes.nulls();
      case MapVector maps -> maps.nulls();
      case DictionaryVector(int[] codes, _, int size) -> {
        int signBits = 0;
        for (int position = 0; position < size; position++) {
          signBits |= codes[position];
        }
        if (signBits >= 0) {
          yield null;
        }
        boolean[] nulls = new boolean[size];
        for (int position = 0; position < size; position++) {
          nulls[position] = codes[position] < 0;
        }
        yield nulls;
      }
      case ObjectVector(Object[] values, int size) -> {
        boolean[] nulls = new boolean[size];
        for (int position = 0; position < size; position++) {
          nulls[position] = values[position] == null;
        }
        yield nulls;
      }
    };
  }

  /**
   * Returns flags for the rows in which any of {@code vectors} is NULL, or null if there is none.
   */
  public static boolean @Nullable [] combineNulls(List<ColumnVector> vectors, int count) {
    boolean[] combined = null;
    for (ColumnVector vector : vectors) {
      boolean[] nulls = getNulls(vector);
      if (combined == null) {
        combined = nulls;
      } else if (nulls != null) {
        combined = Arrays.copyOf(combined, count);
        for (int position = 0; position < count; position++) {
          combined[position] |= nulls[position];
        }
      }
    }
    return combined;
  }

  /** Returns the values of a {@link LongVector} without NULL, or null for any other vector. */
  public static long @Nullable [] findNonNullLongs(ColumnVector vector) {
    if (!(vector instanceof LongVector(long[] values, boolean[] nulls, int size))) {
      return null;
    }
    for (int position = 0; nulls != null && position < size; position++) {
      if (nulls[position]) {
        return null;
      }
    }
    return values;
  }

  /** Writes the positions at which a BOOLEAN vector is true and returns their count. */
  public static int selectTrue(LongVector condition, int count, int[] positions) {
    long[] values = condition.values();
    boolean[] nulls = condition.nulls();
    int selectedCount = 0;
    // Two loops, because the JIT compiler turns only a plain flag test into branch-free code.
    for (int position = 0; nulls == null && position < count; position++) {
      positions[selectedCount] = position;
      selectedCount += (int) values[position] & 1;
    }
    for (int position = 0; nulls != null && position < count; position++) {
      positions[selectedCount] = position;
      selectedCount += (int) values[position] & ((nulls[position] ? 1 : 0) ^ 1);
    }
    return selectedCount;
  }

  /**
   * Returns how many arbitrary rows of {@code batch} may be gathered into a batch of bounded size.
   */
  public static int computeRowLimit(Batch batch) {
    long maxRowBytes = 1;
    for (ColumnVector column : batch.columns()) {
      maxRowBytes += computeMaxValueBytes(column);
    }
    return computeRowLimit(maxRowBytes);
  }

  public static int computeRowLimit(long rowBytes) {
    return Math.clamp(MAX_BATCH_BYTES / Math.max(1, rowBytes), 1, MAX_ROW_COUNT);
  }

  /**
   * Returns the bytes of text and map entries that gathering {@code positions[0..count)} copies.
   */
  public static long measureCopiedBytes(ColumnVector vector, int[] positions, int count) {
    long sizeBytes = 0;
    if (vector instanceof BytesVector || vector instanceof MapVector) {
      for (int index = 0; index < count; index++) {
        int position = positions[index];
        sizeBytes += position < 0 ? 0 : measureRangeBytes(vector, position, position + 1);
      }
    }
    return sizeBytes;
  }

  /** Returns the bytes of text and map entries that {@link #gatherColumns} copies. */
  public static long measureCopiedBytes(Batch batch, BitSet columns, int[] positions, int count) {
    long sizeBytes = 0;
    for (int index = 0; index < batch.columns().size(); index++) {
      sizeBytes +=
          columns.get(index) ? measureCopiedBytes(batch.getColumn(index), positions, count) : 0;
    }
    return sizeBytes;
  }

  private static long measureRangeBytes(ColumnVector vector, int start, int end) {
    return (long) Integer.BYTES * (end - start)
        + switch (vector) {
          case BytesVector text -> (long) text.offsets()[end] - text.offsets()[start];
          case MapVector(int[] offsets, ColumnVector keys, ColumnVector values, _, _) ->
              measureRangeBytes(keys, offsets[start], offsets[end])
                  + measureRangeBytes(values, offsets[start], offsets[end]);
          default -> 0L;
        };
  }

  private static long computeMaxValueBytes(ColumnVector vector) {
    return switch (vector) {
      case BytesVector bytes -> computeMaxLength(bytes.offsets(), bytes.size());
      case MapVector maps ->
          computeMaxLength(maps.offsets(), maps.size())
              * (computeMaxValueBytes(maps.keys()) + computeMaxValueBytes(maps.values()));
      default -> Long.BYTES;
    };
  }

  private static long computeMaxLength(int[] offsets, int size) {
    int maxLength = 0;
    for (int position = 0; position < size; position++) {
      maxLength = Math.max(maxLength, offsets[position + 1] - offsets[position]);
    }
    return maxLength;
  }

  public static LongVector createLongVector(int[] values, int count) {
    long[] longs = new long[count];
    for (int index = 0; index < count; index++) {
      longs[index] = values[index];
    }
    return new LongVector(longs, null, count);
  }

  /**
   * Gathers {@code columns}; the other columns of the result are placeholders that must not be
   * read.
   */
  public static Batch gatherColumns(Batch batch, BitSet columns, int[] positions, int count) {
    ColumnVector[] gathered = new ColumnVector[batch.columns().size()];
    for (int index = 0; index < gathered.length; index++) {
      gathered[index] =
          count > 0 && columns.get(index)
              ? batch.getColumn(index).gather(positions, count)
              : PLACEHOLDER;
    }
    return new Batch(Arrays.asList(gathered), count);
  }

  /** Replaces the placeholders of {@link #gatherColumns} with zeros, which can be copied. */
  public static Batch fillPlaceholders(Batch batch) {
    int count = batch.rowCount();
    return new Batch(
        batch.columns().stream()
            .map(
                column ->
                    column.size() < count ? new LongVector(new long[count], null, count) : column)
            .toList(),
        count);
  }
}
