package io.loglake.scan.funnel;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.scan.task.ResultMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Produces a row for each unit. */
final class UnitRows implements FunnelOutput {
  private final FunnelQuery query;
  private final ResultMemory memory;
  private final List<Batch> batches = new ArrayList<>();

  UnitRows(FunnelQuery query, ResultMemory memory) {
    this.query = query;
    this.memory = memory;
  }

  @Override
  public void addUnits(UnitResults units, KeyOrdinals ordinals, List<SideResults> sideResults) {
    int[] present = new int[Math.min(units.count(), Batches.MAX_ROW_COUNT)];
    for (int unit = 0; unit < units.count(); ) {
      int count = 0;
      for (; unit < units.count() && count < present.length; unit++) {
        present[count] = unit;
        count += StepMasks.testLess(FunnelUnits.ABSENT, units.levels()[unit]);
      }
      if (count > 0) {
        Batch batch =
            createBatch(units, Arrays.copyOf(present, count), ordinals, sideResults.iterator());
        memory.reserveBytes(batch.getSizeBytes());
        batches.add(batch);
      }
    }
  }

  @Override
  public List<Batch> finishRows() {
    return batches;
  }

  private Batch createBatch(
      UnitResults units, int[] selected, KeyOrdinals ordinals, Iterator<SideResults> sideResults) {
    int[] groups = new int[selected.length];
    if (!query.outputGrouping.isEmpty()) {
      Arrays.setAll(groups, row -> units.groups()[selected[row]]);
    }
    List<ColumnVector> columns = FunnelOutput.decodeGroups(query, groups);
    if (query.isKeyRead) {
      int[] keys = new int[selected.length];
      Arrays.setAll(keys, row -> units.ordinals()[selected[row]]);
      columns.set(query.keyPosition, ordinals.decodeKeys(keys));
    }
    for (AggregateCall call : query.aggregate.calls()) {
      columns.add(
          query.isResult(call)
              ? gatherResults(call, units, selected)
              : sideResults.next().gatherValues(selected));
    }
    return new Batch(columns, selected.length);
  }

  private static ColumnVector gatherResults(AggregateCall call, UnitResults units, int[] selected) {
    if (!call.type().isLongBacked()) {
      VectorBuilder builder = new VectorBuilder(call.type());
      for (int unit : selected) {
        builder.appendValue(units.eventResults()[unit]);
      }
      return builder.build();
    }
    int[] results =
        call.function().equals(AggregateCall.FUNNEL_FUNCTION) ? units.levels() : units.seenSteps();
    long[] values = new long[selected.length];
    for (int row = 0; row < values.length; row++) {
      values[row] = Integer.toUnsignedLong(results[selected[row]]);
    }
    return new LongVector(values, null, values.length);
  }
}
