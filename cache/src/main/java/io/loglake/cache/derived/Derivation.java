package io.loglake.cache.derived;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A deterministic function of the stored columns of one row. Equal derivations share blocks. */
public interface Derivation {
  List<Column> inputs();

  DataType type();

  /** Returns about how much heap this object retains, mostly for literals. */
  long estimateHeapBytes();

  /** Returns whether each value is a part of an input value, so that computing it cannot fail. */
  boolean isPartOfInput();

  /**
   * Returns the key whose value this reads from its only input, a map, or null if it is another
   * function.
   */
  @Nullable String findMapKey();

  /** Returns a function from a batch of the {@link #inputs} to the values, for one thread. */
  Function<Batch, ColumnVector> createFunction();
}
