package io.loglake.format;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import org.jspecify.annotations.Nullable;

/**
 * The values of some rows of a column without their NULLs, as a Parquet page stores them.
 *
 * @param values has the bits of doubles as a {@link LongVector}. Only a map may be NULL here.
 * @param presence a bit for each row that has a value; null if all do
 */
@SuppressWarnings("ArrayRecordComponent")
public record DensePage(ColumnVector values, long @Nullable [] presence, int rowCount) {
  public static DensePage of(ColumnVector vector) {
    int size = vector.size();
    ColumnVector values =
        switch (vector) {
          case DoubleVector _, LongVector _ ->
              new LongVector(VectorSlice.getBits(vector), null, size);
          case BytesVector text -> new BytesVector(text.bytes(), text.offsets(), null, size);
          default -> vector;
        };
    int[] codes = vector instanceof DictionaryVector encoded ? encoded.codes() : null;
    boolean[] nulls =
        codes != null || vector instanceof MapVector ? null : VectorSlice.getNulls(vector);
    if (codes == null && nulls == null) {
      return new DensePage(values, null, size);
    }
    int[] rows = new int[size];
    int count = 0;
    for (int row = 0; codes != null && row < size; row++) {
      rows[count] = row;
      count += ~codes[row] >>> 31;
    }
    for (int row = 0; nulls != null && row < size; row++) {
      rows[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    if (count == size) {
      return new DensePage(values, null, size);
    }
    long[] presence = new long[Math.ceilDiv(size, Long.SIZE)];
    for (int index = 0; index < count; index++) {
      presence[rows[index] >>> 6] |= 1L << rows[index];
    }
    return new DensePage(values.gather(rows, count), presence, size);
  }

  /** Returns a value or NULL for each row. */
  public ColumnVector toVector() {
    return presence == null ? values : values.gather(listValueIndexes(), rowCount);
  }

  /**
   * Keeps those of the ascending {@code rows[0..count)} that have a value; returns their number.
   */
  public int retainPresentRows(int[] rows, int count) {
    if (presence == null) {
      return count;
    }
    int keptCount = 0;
    if (count < rowCount) {
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        rows[keptCount] = row;
        keptCount += (int) (presence[row >>> 6] >>> row) & 1;
      }
      return keptCount;
    }
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      for (long bits = presence[firstRow >>> 6]; bits != 0; bits &= bits - 1) {
        rows[keptCount++] = firstRow + Long.numberOfTrailingZeros(bits);
      }
    }
    return keptCount;
  }

  /** Returns {@link #values} as a vector of the column's {@code type}, which may share arrays. */
  public ColumnVector getTypedValues(DataType type) {
    return convertBits(type, values);
  }

  /** Returns a copy of the ascending {@code rows[0..count)} in the column's {@code type}. */
  public ColumnVector gatherRows(DataType type, int[] rows, int count) {
    return convertBits(
        type,
        values.gather(presence == null ? rows : findValueIndexes(presence, rows, count), count));
  }

  private static ColumnVector convertBits(DataType type, ColumnVector vector) {
    return type.kind() == TypeKind.DOUBLE ? FetchedRows.toDoubles((LongVector) vector) : vector;
  }

  private static int[] findValueIndexes(long[] presence, int[] rows, int count) {
    int[] ranks = new int[presence.length];
    for (int word = 1; word < ranks.length; word++) {
      ranks[word] = ranks[word - 1] + Long.bitCount(presence[word - 1]);
    }
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      long bitsUpToRow = presence[row >>> 6] << ~row;
      indexes[index] =
          (ranks[row >>> 6] + Long.bitCount(bitsUpToRow) - 1) | (int) (~bitsUpToRow >> 63);
    }
    return indexes;
  }

  /** Returns the index of each row in {@code values}, or -1 for NULL. */
  public int[] listValueIndexes() {
    int[] indexes = new int[rowCount];
    for (int row = 0, index = 0; row < rowCount; row++) {
      int isPresent = presence == null ? 1 : (int) (presence[row >>> 6] >>> row) & 1;
      indexes[row] = index | (isPresent - 1);
      index += isPresent;
    }
    return indexes;
  }
}
