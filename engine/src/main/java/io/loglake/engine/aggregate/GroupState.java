package io.loglake.engine.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The state of one group, for functions that need an object per group. It reserves its own memory.
 */
interface GroupState {
  /** Adds one row. Unless the function keeps NULLs, no argument is NULL. */
  void addRow(ColumnVector[] arguments, int row);

  /** Returns the boxed result without ending the accumulation. */
  @Nullable Object computeResult();

  /** A state that can be sent to another node and merged there. */
  interface Mergeable extends GroupState {
    void writeState(ByteWriter writer);

    void mergeState(ByteReader reader);
  }
}
