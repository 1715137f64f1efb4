package io.loglake.engine.window;

import static io.loglake.core.type.DataType.BIGINT;
import static io.loglake.core.type.DataType.DOUBLE;
import static io.loglake.core.type.DataType.INTEGER;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.function.Signature;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.VectorConcatenation;
import io.loglake.engine.plan.AggregateCall;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ranking and value functions of windows. Results are in the sorted order of {@link
 * WindowRows}.
 */
public final class WindowFunctions {
  public static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private WindowFunctions() {}

  /** Returns null if {@code name} does not accept {@code types}. */
  public static @Nullable Signature resolve(String name, List<? extends @Nullable DataType> types) {
    DataType valueType =
        TypeRules.findCommonType(
            IntStream.of(0, 2)
                .filter(index -> index < types.size())
                .<@Nullable DataType>mapToObj(types::get)
                .toList());
    if (valueType == null) {
      return null;
    }
    Signature signature =
        switch (name) {
          case "row_number", "rank", "dense_rank" -> new Signature(name, List.of(), BIGINT);
          case "percent_rank", "cume_dist" -> new Signature(name, List.of(), DOUBLE);
          case "ntile" -> new Signature(name, List.of(INTEGER), INTEGER);
          case "lag", "lead" ->
              new Signature(
                  name,
                  List.of(valueType, INTEGER, valueType).subList(0, Math.clamp(types.size(), 1, 3)),
                  valueType);
          case "nth_value" -> new Signature(name, List.of(valueType, INTEGER), valueType);
          default -> new Signature(name, List.of(valueType), valueType);
        };
    return TypeRules.areCoercible(types, signature.argumentTypes()) ? signature : null;
  }

  public static ColumnVector evaluate(AggregateCall call, WindowRows rows) {
    Batch arguments = Batches.selectColumns(rows.batch, call.arguments());
    return switch (call.function()) {
      case "row_number", "rank", "dense_rank" -> computeRanks(call.function(), rows);
      case "percent_rank", "cume_dist" ->
          computeRelativeRanks(call.function().equals("cume_dist"), rows);
      case "ntile" -> computeTiles((LongVector) arguments.getColumn(0), rows);
      case "lag", "lead" ->
          computeNeighbors(arguments, call.function().equals("lag") ? -1 : 1, call.type(), rows);
      case "first_value", "last_value", "nth_value" ->
          computeFrameValues(arguments, call.function().equals("last_value"), rows);
      default -> FrameAggregates.evaluate(call, rows);
    };
  }

  private static ColumnVector computeRanks(String function, WindowRows rows) {
    long[] ranks = rows.allocateLongs();
    int[] peerStarts = function.equals("row_number") ? null : rows.getPeerStarts();
    boolean isDense = function.equals("dense_rank");
    rows.visitPartitions(
        (start, end) -> {
          for (int index = start; index < end; index++) {
            ranks[index] =
                peerStarts != null && peerStarts[index] < index
                    ? ranks[index - 1]
                    : isDense && index > start ? ranks[index - 1] + 1 : index - start + 1;
          }
        });
    return new LongVector(ranks, null, ranks.length);
  }

  private static ColumnVector computeRelativeRanks(boolean isCumulative, WindowRows rows) {
    int[] bounds = isCumulative ? rows.computePeerEnds() : rows.getPeerStarts();
    double[] ranks = rows.memory.grow(new double[0], bounds.length);
    rows.visitPartitions(
        (start, end) -> {
          for (int index = start; index < end; index++) {
            ranks[index] =
                (double) (bounds[index] - start)
                    / Math.max(1, end - start - (isCumulative ? 0 : 1));
          }
        });
    return new DoubleVector(ranks, null, ranks.length);
  }

  private static ColumnVector computeTiles(LongVector tileCounts, WindowRows rows) {
    long[] tiles = rows.allocateLongs();
    boolean[] nulls = rows.memory.grow(new boolean[0], tiles.length);
    rows.visitPartitions(
        (start, end) -> {
          int firstIndex = start;
          while (firstIndex < end && tileCounts.isNull(rows.getPositions()[firstIndex])) {
            nulls[firstIndex++] = true;
          }
          for (int index = firstIndex; index < end; index++) {
            long tileCount =
                checkPositive("ntile", tileCounts.values()[rows.getPositions()[firstIndex]]);
            long smallSize = (end - start) / tileCount;
            long largeCount = (end - start) % tileCount;
            long offset = index - firstIndex;
            tiles[index] =
                1
                    + (offset < largeCount * (smallSize + 1)
                        ? offset / (smallSize + 1)
                        : (offset - largeCount) / smallSize);
          }
        });
    return new LongVector(tiles, nulls, tiles.length);
  }

  private static ColumnVector computeNeighbors(
      Batch arguments, int direction, DataType type, WindowRows rows) {
    int[] positions = rows.getPositions();
    LongVector distances =
        arguments.columns().size() > 1 ? (LongVector) arguments.getColumn(1) : null;
    boolean hasDefault = arguments.columns().size() > 2;
    int[] sources = rows.allocateInts();
    rows.visitPartitions(
        (start, end) -> {
          for (int index = start; index < end; index++) {
            long target =
                index + direction * (distances == null ? 1 : distances.values()[positions[index]]);
            int fallback = hasDefault ? positions.length + positions[index] : -1;
            sources[index] =
                distances != null && distances.isNull(positions[index])
                    ? -1
                    : target >= start && target < end ? positions[(int) target] : fallback;
          }
        });
    return rows.gatherValues(
        hasDefault
            ? VectorConcatenation.concatenate(
                type, List.of(arguments.getColumn(0), arguments.getColumn(2)), rows.memory)
            : arguments.getColumn(0),
        sources);
  }

  private static ColumnVector computeFrameValues(Batch arguments, boolean isLast, WindowRows rows) {
    int[] positions = rows.getPositions();
    int[] starts = rows.getFrameStarts();
    int[] ends = rows.getFrameEnds();
    LongVector numbers =
        arguments.columns().size() > 1 ? (LongVector) arguments.getColumn(1) : null;
    int[] sources = rows.allocateInts();
    for (int index = 0; index < sources.length; index++) {
      long number =
          numbers == null
              ? 1
              : numbers.isNull(positions[index])
                  ? Integer.MAX_VALUE
                  : checkPositive("nth_value", numbers.values()[positions[index]]);
      sources[index] =
          number > ends[index] - starts[index]
              ? -1
              : positions[isLast ? ends[index] - 1 : starts[index] + (int) number - 1];
    }
    return rows.gatherValues(arguments.getColumn(0), sources);
  }

  private static long checkPositive(String function, long value) {
    if (value <= 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "The argument of %s must be positive: %d".formatted(function, value));
    }
    return value;
  }
}
