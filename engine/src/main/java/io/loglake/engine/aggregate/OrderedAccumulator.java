package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.sort.PositionSorter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Buffers rows and passes them to its delegate in ORDER BY order when results are requested. */
final class OrderedAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final List<Integer> argumentColumns;
  private final List<SortKey> keys;
  private final MemoryAccount memory;

  /** The arguments, the sort keys and the group id. */
  private final RowBuffer rows;

  private int groupCount;

  /** The delegate receives the first {@code argumentCount} columns of {@code types}. */
  OrderedAccumulator(
      Accumulator delegate,
      List<DataType> types,
      int argumentCount,
      List<SortKey> keys,
      MemoryAccount memory) {
    this.keys = keys;
    this.delegate = delegate;
    this.memory = memory;

    argumentColumns = IntStream.range(0, argumentCount).boxed().toList();

    rows =
        new RowBuffer(Stream.concat(types.stream(), Stream.of(DataType.INTEGER)).toList(), memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    this.groupCount = groupCount;
    delegate.ensureGroups(groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    rows.addBatch(
        Batches.appendColumns(
            arguments, List.of(Batches.createLongVector(groups, arguments.rowCount()))));
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    if (rows.getRowCount() > 0) {
      flushRows();
    }
    return delegate.getResults(start, count);
  }

  private void flushRows() {
    try (MemoryAccount sortMemory = new MemoryAccount(memory.getContext())) {
      Batch batch = rows.drain(sortMemory);
      sortMemory.reserve((long) Integer.BYTES * batch.rowCount());
      int[] groups = sortMemory.grow(new int[0], batch.rowCount());
      Arrays.setAll(groups, row -> (int) ((LongVector) batch.columns().getLast()).values()[row]);
      GroupIndex index = GroupIndex.create(groups, groups.length, groupCount);
      PositionSorter.sortGroups(batch, keys, index, memory.getContext());
      Batch arguments = Batches.selectColumns(batch, argumentColumns);
      for (int start = 0, rowLimit = Batches.computeRowLimit(arguments);
          start < groups.length;
          start += rowLimit) {
        int[] positions =
            Arrays.copyOfRange(index.positions(), start, Math.min(groups.length, start + rowLimit));
        delegate.addRows(
            Arrays.stream(positions).map(position -> groups[position]).toArray(),
            arguments.gather(positions, positions.length));
      }
    }
  }
}
