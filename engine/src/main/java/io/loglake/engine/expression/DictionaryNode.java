package io.loglake.engine.expression;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.engine.hash.DictionaryCache;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.VectorConcatenation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a function of one text value once per dictionary entry. An entry is evaluated when a
 * selected row first uses it, so unused entries cost nothing and cannot raise errors.
 */
final class DictionaryNode implements ExpressionNode {
  /** The cached results are discarded past this size. */
  private static final long MAX_RESULT_BYTES = 16 << 20;

  private final ExpressionNode source;

  /** The function, which reads column 0. */
  private final ExpressionNode function;

  private final DataType type;
  private DictionaryCache cache = new DictionaryCache();

  /** Per dictionary entry, the position of its value in {@code results}, or -1 for NULL. */
  private int @Nullable [] resultPositions;

  private VectorBuilder resultBuilder;
  private ColumnVector results;
  private long resultBytes;

  /** Null outside a plan, where an expression is evaluated only once. */
  private @Nullable ResultCacheBudget budget;

  private long reservedBytes;

  DictionaryNode(ExpressionNode source, ExpressionNode function, DataType type) {
    this.source = source;
    this.function = function;
    this.type = type;
    resultBuilder = new VectorBuilder(type);
    results = resultBuilder.build();
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    return readResults(
        rows, function::evaluate, positions -> gatherResults(positions, rows.count()));
  }

  @Override
  public int selectTrue(SelectionVector rows, int[] indexes) {
    return readResults(
        rows,
        input -> function.selectRows(input, indexes),
        positions -> selectTrueResults(positions, indexes));
  }

  /**
   * Passes each row's position in {@code results} to {@code reader}, or an input without a cached
   * dictionary to {@code fallback}.
   */
  private <T> T readResults(
      SelectionVector rows, Function<Batch, T> fallback, Function<int[], T> reader) {
    int count = rows.count();
    ColumnVector input = source.evaluateRows(rows);
    int[] slots =
        input instanceof DictionaryVector encoded
            ? cache.findSlots(encoded.dictionary(), count)
            : null;
    if (slots == null) {
      return fallback.apply(new Batch(List.of(input), count));
    }
    try {
      return reader.apply(evaluateCodes((DictionaryVector) input, count, slots));
    } finally {
      reserveOrDiscardCache(slots);
    }
  }

  private void reserveOrDiscardCache(int[] slots) {
    if (budget == null) {
      if (!ResultCacheBudget.CURRENT.isBound()) {
        return;
      }
      budget = ResultCacheBudget.CURRENT.get();
    }
    if (resultBytes <= MAX_RESULT_BYTES) {
      // The builder's arrays may be twice as large as their content.
      long cacheBytes =
          (long) Integer.BYTES * slots.length
              + 2 * (resultBytes + (long) Integer.BYTES * resultBuilder.size());
      if (cacheBytes <= reservedBytes || budget.tryReserve(cacheBytes - reservedBytes)) {
        reservedBytes = Math.max(reservedBytes, cacheBytes);
        return;
      }
    }
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
    cache = new DictionaryCache();
    resetResults(null);
  }

  private void resetResults(int @Nullable [] slots) {
    resultBytes = 0;
    resultPositions = slots;
    resultBuilder = new VectorBuilder(type);
    results = resultBuilder.build();
  }

  private int[] evaluateCodes(DictionaryVector encoded, int count, int[] slots) {
    if (slots != resultPositions || resultBytes > MAX_RESULT_BYTES) {
      Arrays.fill(slots, 0, slots == resultPositions ? slots.length : 0, DictionaryCache.EMPTY);
      resetResults(slots);
    }
    int[] positions = new int[count];
    if (!mapCodes(encoded.codes(), slots, positions)) {
      evaluateNewEntries(encoded, count, slots);
      mapCodes(encoded.codes(), slots, positions);
    }
    return positions;
  }

  private int selectTrueResults(int[] positions, int[] indexes) {
    long[] values = ((LongVector) results).values();
    int selectedCount = 0;
    for (int row = 0; row < positions.length && values.length > 0; row++) {
      int presenceMask = ~(positions[row] >> 31);
      indexes[selectedCount] = row;
      selectedCount += (int) values[positions[row] & presenceMask] & presenceMask & 1;
    }
    return selectedCount;
  }

  private ColumnVector gatherResults(int[] positions, int count) {
    if (type.kind() == TypeKind.VARCHAR) {
      return new DictionaryVector(positions, (BytesVector) results, count);
    }
    BatchTooLargeException.checkSize(Batches.measureCopiedBytes(results, positions, count));
    return results.gather(positions, count);
  }

  /** Returns whether every entry has a result. */
  private static boolean mapCodes(int[] codes, int[] slots, int[] positions) {
    int min = 0;
    for (int row = 0; row < positions.length; row++) {
      positions[row] = slots[DictionaryCache.toSlot(codes[row])];
      min = Math.min(min, positions[row]);
    }
    return min != DictionaryCache.EMPTY;
  }

  private void evaluateNewEntries(DictionaryVector encoded, int count, int[] slots) {
    IntArrayList codes = new IntArrayList();
    for (int row = 0; row < count; row++) {
      int slot = DictionaryCache.toSlot(encoded.codes()[row]);
      if (slots[slot] == DictionaryCache.EMPTY) {
        slots[slot] = -1;
        codes.add(slot - 1);
      }
    }
    // If the function fails, the entries marked above have no result, so the cache must be
    // discarded.
    long previousBytes = resultBytes;
    resultBytes = Long.MAX_VALUE;
    ColumnVector values =
        function.evaluate(
            new Batch(
                List.of(encoded.dictionary().gather(codes.elements(), codes.size())),
                codes.size()));
    long addedBytes =
        type.kind() == TypeKind.VARCHAR
            ? VectorConcatenation.countBytes(values)
            : values.getSizeBytes();
    BatchTooLargeException.checkSize(addedBytes);
    resultBytes = previousBytes + addedBytes;
    for (int index = 0; index < codes.size(); index++) {
      if (!values.isNull(index)) {
        slots[DictionaryCache.toSlot(codes.getInt(index))] = resultBuilder.size();
        resultBuilder.appendFrom(values, index);
      }
    }
    results = resultBuilder.build();
  }
}
