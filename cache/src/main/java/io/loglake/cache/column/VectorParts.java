package io.loglake.cache.column;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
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

  private static ColumnVector concatenate(DataType type, List<ColumnVector> parts) {
    return parts.isEmpty()
        ? new VectorBuilder(type).build()
        : VectorSlice.concatenate(
            parts.stream().map(part -> new VectorSlice(part, 0, part.size())).toList());
  }
}
