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

  /** Writes the rows that have a value to {@code rows}, and returns their number. */
  public int selectPresentRows(int[] rows) {
    int count = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      long bits =
          presence == null
              ? -1L >>> Math.max(0, firstRow + Long.SIZE - rowCount)
              : presence[firstRow >>> 6];
      for (; bits != 0; bits &= bits - 1) {
        rows[count++] = firstRow + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** Returns the ascending {@code rows[0..count)} as a vector of the column's {@code type}. */
  public ColumnVector gatherRows(DataType type, int[] rows, int count) {
    int[] indexes = presence == null ? rows : new int[count];
    for (int index = 0, word = 0, rank = 0; presence != null && index < count; index++) {
      int row = rows[index];
      while (word < row >>> 6) {
        rank += Long.bitCount(presence[word++]);
      }
      long bitsUpToRow = presence[word] << ~row;
      indexes[index] = (rank + Long.bitCount(bitsUpToRow) - 1) | (int) (~bitsUpToRow >> 63);
    }
    ColumnVector result = values.gather(indexes, count);
    return type.kind() == TypeKind.DOUBLE ? FetchedRows.toDoubles((LongVector) result) : result;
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
