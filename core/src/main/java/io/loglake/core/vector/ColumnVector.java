package io.loglake.core.vector;

/**
 * The values of one column, on the heap. A vector is immutable once another component holds it.
 * Arrays may be longer than {@link #size}, and the value at a NULL position is unspecified.
 */
public sealed interface ColumnVector
    permits LongVector, DoubleVector, BytesVector, DictionaryVector, MapVector, ObjectVector {
  int size();

  boolean isNull(int position);

  /** Returns the values at {@code positions[0..count)}. A negative position gives NULL. */
  ColumnVector gather(int[] positions, int count);

  long getSizeBytes();
}
