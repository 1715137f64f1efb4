package io.loglake.cache.derived;

import com.google.common.collect.Iterables;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one derived column. Thread-safe. */
public final class DerivedColumn {
  /** A segment's size bounds the heap for its stored columns, so a result cannot be much wider. */
  private static final int MAX_ADDED_BYTES_PER_ROW = 64;

  private final Derivation derivation;
  final int fieldId;
  private volatile boolean hasFailed;

  /** Whether new queries get another column for the derivation. */
  volatile boolean isEvicted;

  DerivedColumn(Derivation derivation, int fieldId) {
    this.derivation = derivation;
    this.fieldId = fieldId;
  }

  public List<Column> getInputs() {
    return derivation.inputs();
  }

  public @Nullable String findMapKey() {
    return derivation.findMapKey();
  }

  boolean isPartOfInput() {
    return derivation.isPartOfInput();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Returns the values for each batch of the inputs. Iterating may throw {@link
   * DerivationFailedException}.
   */
  public Iterable<ColumnVector> computeValues(Iterable<Batch> inputBatches) {
    return Iterables.transform(inputBatches, createFunction()::apply);
  }

  /** As {@link #computeValues}, for one batch at a time on one thread. */
  public Function<Batch, ColumnVector> createFunction() {
    Function<Batch, ColumnVector> function = derivation.createFunction();
    return inputs -> computeBatch(function, inputs);
  }

  private ColumnVector computeBatch(Function<Batch, ColumnVector> function, Batch inputs) {
    String cause;
    try {
      ColumnVector values = function.apply(inputs);
      long maxBytes = inputs.getSizeBytes() + MAX_ADDED_BYTES_PER_ROW * (inputs.rowCount() + 1024L);
      if (derivation.isPartOfInput() || values.getSizeBytes() <= maxBytes) {
        return values;
      }
      cause = "sizeBytes=%d, maxBytes=%d".formatted(values.getSizeBytes(), maxBytes);
    } catch (LogLakeException | ArithmeticException failure) {
      cause = failure.toString();
    }
    hasFailed = true;
    throw new DerivationFailedException(cause);
  }
}
