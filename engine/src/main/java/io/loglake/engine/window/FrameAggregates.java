package io.loglake.engine.window;

import static java.util.Objects.requireNonNull;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.ValueOrder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregate functions over window frames. Counts, exact sums, minimums and maximums take linear
 * time.
 */
final class FrameAggregates {
  private final AggregateCall call;
  private final WindowRows rows;
  private final int[] positions;
  private final int[] starts;
  private final int[] ends;

  /** Per position, whether the row passes the FILTER clause and has no NULL argument. */
  private final boolean[] isIncluded;

  private final boolean includesAllRows;

  private FrameAggregates(AggregateCall call, WindowRows rows) {
    this.call = call;
    this.rows = rows;
    positions = rows.getPositions();
    starts = rows.getFrameStarts();
    ends = rows.getFrameEnds();
    isIncluded = rows.memory.grow(new boolean[0], positions.length);
    boolean[] nulls =
        Batches.combineNulls(
            Batches.selectColumns(rows.batch, call.arguments()).columns(), positions.length);
    LongVector filter =
        call.filterColumn() < 0 ? null : (LongVector) rows.batch.getColumn(call.filterColumn());
    includesAllRows = nulls == null && filter == null;
    for (int position = 0; position < positions.length; position++) {
      isIncluded[position] =
          (nulls == null || !nulls[position])
              && (filter == null || (!filter.isNull(position) && filter.values()[position] != 0));
    }
  }

  static ColumnVector evaluate(AggregateCall call, WindowRows rows) {
    FrameAggregates aggregates = new FrameAggregates(call, rows);
    ColumnVector results =
        call.distinct()
            ? null
            : switch (call.function()) {
              case "count" -> aggregates.computeCounts();
              case "sum" -> aggregates.tryComputeSums(call.type());
              case "avg" -> aggregates.tryComputeAverages();
              case "min", "bool_and", "every" -> aggregates.computeExtremes(-1);
              case "max", "bool_or" -> aggregates.computeExtremes(1);
              default -> null;
            };
    return results == null ? aggregates.accumulateFrames() : results;
  }

  private ColumnVector getArgument() {
    return rows.batch.getColumn(call.arguments().getFirst());
  }

  private DataType getArgumentType() {
    return rows.types.get(call.arguments().getFirst());
  }

  /** Sums {@code values} over each frame, or ones if it is null. Returns null on overflow. */
  private long @Nullable [] sumFrames(long @Nullable [] values) {
    long magnitudeBits = 0;
    long[] prefixSums = rows.memory.grow(new long[0], positions.length + 1L);
    long sum = 0;
    for (int index = 0; index < positions.length; index++) {
      long term = getTerm(values, positions[index]);
      magnitudeBits |= term ^ (term >> 63);
      sum += term;
      prefixSums[index + 1] = sum;
    }
    long[] sums = magnitudeBits >= Long.MAX_VALUE / prefixSums.length ? null : rows.allocateLongs();
    for (int index = 0; sums != null && index < sums.length; index++) {
      sums[index] = prefixSums[ends[index]] - prefixSums[starts[index]];
    }
    rows.memory.release((long) Long.BYTES * prefixSums.length);
    return sums == null ? slideSum(values) : sums;
  }

  /**
   * Slides over the frames and sums {@code values}, or ones if it is null. Returns null on
   * overflow.
   */
  private long @Nullable [] slideSum(long @Nullable [] values) {
    long[] sums = rows.allocateLongs();
    long sum = 0;
    try {
      for (int index = 0, start = 0, end = 0; index < sums.length; index++) {
        if (starts[index] >= end) {
          sum = 0;
          start = starts[index];
          end = start;
        }
        for (; start < starts[index]; start++) {
          sum = Math.subtractExact(sum, getTerm(values, positions[start]));
        }
        for (; end < ends[index]; end++) {
          sum = Math.addExact(sum, getTerm(values, positions[end]));
        }
        sums[index] = sum;
      }
    } catch (ArithmeticException _) {
      return null;
    }
    return sums;
  }

  private long getTerm(long @Nullable [] values, int position) {
    return !isIncluded[position] ? 0 : values == null ? 1 : values[position];
  }

  private LongVector computeCounts() {
    return new LongVector(requireNonNull(sumFrames(null)), null, positions.length);
  }

  private @Nullable ColumnVector tryComputeSums(DataType resultType) {
    long[] sums =
        getArgument() instanceof LongVector argument ? sumFrames(argument.values()) : null;
    if (sums == null) {
      return null;
    }
    if (resultType.isLongBacked() && includesAllRows && !hasEmptyFrame()) {
      return new LongVector(sums, null, sums.length);
    }
    long[] counts = computeCounts().values();
    if (resultType.isLongBacked()) {
      boolean[] nulls = rows.memory.grow(new boolean[0], sums.length);
      for (int index = 0; index < sums.length; index++) {
        nulls[index] = counts[index] == 0;
      }
      return new LongVector(sums, nulls, sums.length);
    }
    int scale = getArgumentType().scale();
    @Nullable Object[] results = rows.memory.grow(new Object[0], sums.length);
    for (int index = 0; index < sums.length; index++) {
      if (counts[index] > 0) {
        boolean repeats = index > 0 && counts[index - 1] > 0 && sums[index] == sums[index - 1];
        results[index] = repeats ? results[index - 1] : BigDecimal.valueOf(sums[index], scale);
        rows.memory.reserve(repeats ? 0 : ObjectVector.estimateBytes(results[index]));
      }
    }
    return new ObjectVector(results, results.length);
  }

  private boolean hasEmptyFrame() {
    for (int index = 0; index < starts.length; index++) {
      if (starts[index] == ends[index]) {
        return true;
      }
    }
    return false;
  }

  private @Nullable ColumnVector tryComputeAverages() {
    if (!(call.type().kind() == TypeKind.NUMERIC
        && tryComputeSums(DataType.NUMERIC) instanceof ObjectVector(Object[] results, int size))) {
      return null;
    }
    long[] counts = computeCounts().values();
    for (int index = 0; index < size; index++) {
      if (index > 0 && starts[index] == starts[index - 1] && ends[index] == ends[index - 1]) {
        results[index] = results[index - 1];
      } else if (results[index] instanceof BigDecimal sum) {
        results[index] = Numbers.divide(sum, BigDecimal.valueOf(counts[index]));
        rows.memory.reserve(ObjectVector.estimateBytes(results[index]));
      }
    }
    return new ObjectVector(results, size);
  }

  /** Keeps a queue of the indexes that are better than every later index of the frame. */
  private ColumnVector computeExtremes(int sign) {
    ColumnVector argument = getArgument();
    int[] queue = rows.allocateInts();
    int[] sources = rows.allocateInts();
    for (int index = 0, head = 0, tail = 0, end = 0; index < sources.length; index++) {
      while (head < tail && queue[head] < starts[index]) {
        head++;
      }
      for (end = Math.max(end, starts[index]); end < ends[index]; end++) {
        if (isIncluded[positions[end]]) {
          while (head < tail
              && sign
                      * ValueOrder.compare(
                          argument, positions[end], argument, positions[queue[tail - 1]])
                  >= 0) {
            tail--;
          }
          queue[tail++] = end;
        }
      }
      sources[index] = head < tail ? positions[queue[head]] : -1;
    }
    return rows.gatherValues(argument, sources);
  }

  /** Extends one accumulator while the frame start is unchanged, and restarts it otherwise. */
  private ColumnVector accumulateFrames() {
    Batch arguments =
        Batches.selectColumns(
            rows.batch,
            Stream.concat(
                    call.arguments().stream(),
                    Stream.of(call.filterColumn()).filter(column -> column >= 0))
                .toList());
    List<DataType> types = call.arguments().stream().map(rows.types::get).toList();
    AggregateCall frameCall =
        new AggregateCall(
            call.function(),
            IntStream.range(0, types.size()).boxed().toList(),
            call.constants(),
            call.distinct(),
            call.filterColumn() < 0 ? -1 : types.size(),
            call.ordering().stream().map(this::moveSortKey).toList(),
            call.type());
    CallInput callInput = new CallInput(frameCall);
    int rowLimit = Batches.computeRowLimit(arguments);
    int[] groups = new int[rowLimit];
    VectorBuilder results = new VectorBuilder(call.type());
    int[] sources = rows.allocateInts();
    try (MemoryAccount frameMemory = new MemoryAccount(rows.memory.getContext())) {
      Accumulator accumulator = null;
      for (int index = 0, end = 0; index < sources.length; index++) {
        boolean restarts = accumulator == null || starts[index] != starts[index - 1];
        if (accumulator == null || restarts) {
          frameMemory.releaseUsed();
          accumulator =
              AggregateRegistry.createIncrementalAccumulator(frameCall, types, false, frameMemory);
          accumulator.ensureGroups(1);
          end = starts[index];
        }
        if (restarts || end < ends[index]) {
          while (end < ends[index]) {
            rows.memory.getContext().checkCanceled();
            int count = Math.min(rowLimit, ends[index] - end);
            callInput.addRows(
                accumulator,
                groups,
                arguments.gather(Arrays.copyOfRange(positions, end, end + count), count));
            end += count;
          }
          ColumnVector result = accumulator.getResults(0, 1);
          rows.memory.reserve(
              2 * ObjectVector.estimateBytes(Vectors.getValue(result, call.type(), 0)));
          results.appendFrom(result, 0);
        }
        sources[index] = results.size() - 1;
      }
    }
    return rows.gatherValues(results.build(), sources);
  }

  private SortKey moveSortKey(SortKey key) {
    if (AggregateRegistry.isOrderSensitive(call)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "ORDER BY inside a window aggregate is not supported: " + call.function());
    }
    return new SortKey(0, key.descending(), key.nullsFirst());
  }
}
