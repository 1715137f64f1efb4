package io.loglake.scan.funnel;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.group.ExpressionReader;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanTask;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Another aggregate call beside a funnel. It reads only the rows that its FILTER clause selects.
 */
final class SideAggregate {
  final List<Condition> filterConditions;

  /** With those of {@link FunnelQuery#impliedConditions} that the FILTER clause does not imply. */
  final List<Condition> allConditions;

  private final AggregateCall call;
  private final List<DataType> inputTypes;
  private final List<ExpressionReader> arguments;

  /** If only the distinct arguments matter, the grouping that tells in which runs they vary. */
  private final @Nullable Grouping argumentGrouping;

  private @Nullable Accumulator accumulator;

  /** By unit, its group in the accumulator, or 0 until it has a row. */
  private int[] positions = new int[0];

  private int positionCount;

  SideAggregate(ScanTask task, FunnelQuery query, AggregateCall call, MemoryAccount memory) {
    this.call = call;
    List<Expression> outputs = task.pipeline.outputs();
    inputTypes = outputs.stream().map(Expression::type).toList();
    filterConditions =
        call.filterColumn() < 0
            ? List.of()
            : task.createConditions(outputs.get(call.filterColumn()));
    allConditions =
        Stream.concat(
                filterConditions.stream(),
                query.impliedConditions.stream()
                    .filter(condition -> !FunnelQuery.isImplied(condition, filterConditions)))
            .toList();
    arguments =
        AggregateRegistry.listInputColumns(call).stream()
            .map(column -> new ExpressionReader(task.pipeline, outputs.get(column)))
            .toList();
    List<Expression> inputs =
        AggregateRegistry.listInputColumns(call).stream().map(outputs::get).toList();
    // A run is in time order, so no later row of it changes the least time.
    boolean isFirstTime =
        call.function().equals("min")
            && task.pipeline.isColumn(inputs.getFirst(), task.schema.timeFieldId());
    argumentGrouping =
        call.distinct() || AggregateRegistry.ignoresDuplicates(call)
            ? Grouping.createOpaque(task, isFirstTime ? List.of() : inputs, memory)
            : null;
  }

  /** Returns the runs in which more than a unit's first row can matter, or null for all. */
  long @Nullable [] findVaryingRuns(KeyOrdinals ordinals, SegmentReader reader) {
    if (argumentGrouping == null) {
      return null;
    }
    argumentGrouping.bind(ordinals, reader);
    return argumentGrouping.prefersSingleRows()
        ? null
        : argumentGrouping.findMixedRuns(Bitmaps.createFull(reader.getRuns().getRunCount()));
  }

  Stream<Column> getColumns() {
    return Stream.concat(
        arguments.stream().flatMap(argument -> argument.getColumns().stream()),
        filterConditions.stream().flatMap(condition -> condition.getColumns().stream()));
  }

  /**
   * Returns the result for each of the {@code unitCount} units of the last part of {@code funnel}.
   */
  SideResults computeResults(ShardFunnel funnel, int unitCount, MemoryAccount memory) {
    Accumulator results = AggregateRegistry.createAccumulator(call, inputTypes, true, memory);
    positions = memory.grow(new int[0], unitCount);
    positionCount = 1;
    results.ensureGroups(positionCount);
    accumulator = results;
    funnel.addSideRows(this);
    accumulator = null;
    return new SideResults(results.getResults(0, positionCount), positions);
  }

  /** Makes {@link #addRows} read the segment of {@code reader}. */
  void bindArguments(SegmentReader reader) {
    arguments.forEach(argument -> argument.bind(reader));
  }

  /** Adds single rows, whose groups are their units. Overwrites those groups. */
  void addRows(RangeBatch rows) {
    for (int row = 0; row < rows.count; row++) {
      int unit = rows.groups[row];
      int isNew = StepMasks.testLess(positions[unit], 1);
      positions[unit] |= positionCount & -isNew;
      positionCount += isNew;
      rows.groups[row] = positions[unit];
    }
    Objects.requireNonNull(accumulator).ensureGroups(positionCount);
    accumulator.addRows(
        rows.groups,
        new Batch(
            arguments.stream().map(argument -> argument.readValues(rows)).toList(), rows.count));
  }
}
