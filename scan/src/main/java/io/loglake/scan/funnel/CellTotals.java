package io.loglake.scan.funnel;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * For each cell of {@link LevelCounts}, the partial results of the outer calls over side
 * aggregates.
 */
final class CellTotals {
  private static final int BYTES_PER_CELL = 32;

  private final List<WeightedAggregate.SideCall> calls;
  private final MemoryAccount memory;
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<ColumnVector> results = new ArrayList<>();

  /** Numbers the cells that have a value from 1. The others share 0. */
  private final Int2IntOpenHashMap idByCell = new Int2IntOpenHashMap(0);

  /** Spares most cells a cache miss in {@link #idByCell}. */
  private final BitSet cellsWithValues = new BitSet();

  CellTotals(WeightedAggregate aggregate, MemoryAccount memory) {
    this.memory = memory;
    calls = aggregate.sideCalls;
    for (WeightedAggregate.SideCall call : calls) {
      accumulators.add(
          AggregateRegistry.createAccumulator(call.call(), call.inputTypes(), true, memory));
    }
  }

  /** Adds the {@code sideResults} of {@code units[0..count)} to their {@code cells}. */
  void addUnits(int[] units, int[] cells, int count, List<SideResults> sideResults) {
    for (int index = 0; index < calls.size(); index++) {
      SideResults side = sideResults.get(calls.get(index).sideIndex());
      ColumnVector values = side.values();
      IntArrayList positions = new IntArrayList();
      IntArrayList ids = new IntArrayList();
      int oldCellCount = idByCell.size();
      int minPosition = values.isNull(0) ? 1 : 0;
      for (int unitIndex = 0; unitIndex < count; unitIndex++) {
        int position = side.positions()[units[unitIndex]];
        if (position >= minPosition && !values.isNull(position)) {
          positions.add(position);
          int id = idByCell.putIfAbsent(cells[unitIndex], idByCell.size() + 1);
          cellsWithValues.set(cells[unitIndex]);
          ids.add(id == 0 ? idByCell.size() : id);
        }
      }
      memory.reserve((long) BYTES_PER_CELL * (idByCell.size() - oldCellCount));
      accumulators.get(index).ensureGroups(idByCell.size() + 1);
      if (!ids.isEmpty()) {
        accumulators
            .get(index)
            .addRows(
                ids.elements(),
                new Batch(List.of(values.gather(positions.elements(), ids.size())), ids.size()));
      }
    }
  }

  /** Returns a column for each call. No units may be added afterward. */
  List<ColumnVector> getResults(int[] cells) {
    if (calls.isEmpty()) {
      return List.of();
    }
    if (results.isEmpty()) {
      for (Accumulator accumulator : accumulators) {
        results.add(accumulator.getResults(0, idByCell.size() + 1));
        memory.reserve(results.getLast().getSizeBytes());
      }
    }
    int[] ids = new int[cells.length];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = cellsWithValues.get(cells[row]) ? idByCell.get(cells[row]) : 0;
    }
    return results.stream().map(values -> values.gather(ids, ids.length)).toList();
  }
}
