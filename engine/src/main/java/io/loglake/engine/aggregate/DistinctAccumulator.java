package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.List;
import java.util.stream.Stream;

/** Passes each distinct combination of group and arguments to its delegate once. */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final GroupTable seenRows;
  private final boolean isGrouped;

  DistinctAccumulator(
      Accumulator delegate, List<DataType> argumentTypes, boolean isGrouped, MemoryAccount memory) {
    this.delegate = delegate;
    this.isGrouped = isGrouped;
    seenRows =
        new GroupTable(
            Stream.concat(
                    argumentTypes.stream(), Stream.of(DataType.INTEGER).limit(isGrouped ? 1 : 0))
                .toList(),
            memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    delegate.ensureGroups(groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    int rowCount = arguments.rowCount();
    int nextId = seenRows.getGroupCount();
    int[] ids =
        seenRows.insertRows(
            isGrouped
                ? Batches.appendColumns(
                    arguments, List.of(Batches.createLongVector(groups, rowCount)))
                : arguments);
    int[] positions = new int[seenRows.getGroupCount() - nextId];
    int[] newGroups = new int[positions.length];
    for (int row = 0, count = 0; count < positions.length; row++) {
      positions[count] = row;
      newGroups[count] = groups[row];
      count += ids[row] == nextId + count ? 1 : 0;
    }
    if (positions.length > 0) {
      delegate.addRows(newGroups, arguments.gather(positions, positions.length));
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return delegate.getResults(start, count);
  }
}
