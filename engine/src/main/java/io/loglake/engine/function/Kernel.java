package io.loglake.engine.function;

import io.loglake.core.vector.ColumnVector;
import java.util.List;

/** Computes a scalar function for {@code count} rows of argument vectors. Not thread-safe. */
@FunctionalInterface
public interface Kernel {
  ColumnVector apply(List<ColumnVector> arguments, int count);
}
