package io.loglake.cache.column;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.VectorSlice;
import java.util.List;

/** Treats a list of vectors of one type as their concatenation. */
public final class VectorParts {
  private VectorParts() {}

  /** Returns a new vector of the values at {@code positions}. */
  public static ColumnVector gather(DataType type, List<ColumnVector> parts, int[] positions) {
    return concatenate(type, parts).gather(positions, positions.length);
  }

  /**
   * Joins parts with {@code rowCount} values in all. It holds only one part of numbers at a time.
   */
  public static ColumnVector concatenate(DataType type, List<ColumnVector> parts, int rowCount) {
    if (!type.isLongBacked()) {
      return concatenate(type, parts);
    }
    long[] values = new long[rowCount];
    boolean[] nulls = null;
    int start = 0;
    for (ColumnVector part : parts) {
      LongVector longs = (LongVector) part;
      System.arraycopy(longs.values(), 0, values, start, longs.size());
      if (longs.nulls() != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        System.arraycopy(longs.nulls(), 0, nulls, start, longs.size());
      }
      start += longs.size();
    }
    return new LongVector(values, nulls, rowCount);
  }

  private static ColumnVector concatenate(DataType type, List<ColumnVector> parts) {
    return parts.isEmpty()
        ? new VectorBuilder(type).build()
        : VectorSlice.concatenate(
            parts.stream().map(part -> new VectorSlice(part, 0, part.size())).toList());
  }
}
