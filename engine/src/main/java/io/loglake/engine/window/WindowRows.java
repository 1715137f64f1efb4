package io.loglake.engine.window;

import com.google.common.math.LongMath;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.sort.PositionSorter;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ValueOrder;
import io.loglake.engine.value.ZoneConverter;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a window operator in sorted order, with its partitions, peer groups and frames. An
 * index counts rows in that order; a position refers to the unsorted batch.
 */
public final class WindowRows {
  final Batch batch;
  final List<DataType> types;
  final MemoryAccount memory;

  /** Partition {@code p} has the indexes {@code partitionOffsets[p]..partitionOffsets[p + 1]}. */
  final int[] partitionOffsets;

  private final int[] positions;
  private final PlanNode.Window node;
  private final ZoneConverter zone;
  private int @Nullable [] peerStarts;
  private int @Nullable [] frameStarts;
  private int @Nullable [] frameEnds;

  @FunctionalInterface
  interface PartitionVisitor {
    void visit(int start, int end);
  }

  public WindowRows(Batch batch, List<DataType> types, PlanNode.Window node, MemoryAccount memory) {
    this(batch, types, node, hashPartitions(batch, types, node, memory), memory);
  }

  /** Takes over {@code partitions}, which the caller has computed, and sorts each of them. */
  public WindowRows(
      Batch batch,
      List<DataType> types,
      PlanNode.Window node,
      GroupIndex partitions,
      MemoryAccount memory) {
    this.batch = batch;
    this.types = types;
    this.node = node;
    this.memory = memory;
    PlanNode.FrameIntervals intervals = node.frame().intervals();
    zone =
        new ZoneConverter(
            intervals == null ? ZoneOffset.UTC : TimeZones.parseArgument(intervals.zone()));
    PositionSorter.sortGroups(batch, node.ordering(), partitions, memory.getContext());
    partitionOffsets = partitions.offsets();
    positions = partitions.positions();
  }

  private static GroupIndex hashPartitions(
      Batch batch, List<DataType> types, PlanNode.Window node, MemoryAccount memory) {
    try (MemoryAccount tableMemory = new MemoryAccount(memory.getContext())) {
      GroupTable table =
          new GroupTable(node.partitionColumns().stream().map(types::get).toList(), tableMemory);
      int[] groups =
          table.insertAllRows(Batches.selectColumns(batch, node.partitionColumns()), tableMemory);
      memory.reserve(Integer.BYTES * ((long) groups.length + table.getGroupCount()));
      return GroupIndex.create(groups, groups.length, table.getGroupCount());
    }
  }

  /** Returns the position of each index. */
  public int[] getPositions() {
    return positions;
  }

  int[] allocateInts() {
    return memory.grow(new int[0], positions.length);
  }

  long[] allocateLongs() {
    return memory.grow(new long[0], positions.length);
  }

  void visitPartitions(PartitionVisitor visitor) {
    memory.getContext().checkCanceled();
    for (int partition = 0; partition + 1 < partitionOffsets.length; partition++) {
      visitor.visit(partitionOffsets[partition], partitionOffsets[partition + 1]);
    }
  }

  /** Returns the values of {@code vector} at {@code sourcePositions}, without copying any text. */
  ColumnVector gatherValues(ColumnVector vector, int[] sourcePositions) {
    if (vector instanceof BytesVector text) {
      int[] codes = allocateInts();
      Arrays.setAll(
          codes,
          index ->
              sourcePositions[index] < 0 || text.isNull(sourcePositions[index])
                  ? -1
                  : sourcePositions[index]);
      return new DictionaryVector(
          codes, new BytesVector(text.bytes(), text.offsets(), null, text.size()), codes.length);
    }
    long copiedBytes = Batches.measureCopiedBytes(vector, sourcePositions, positions.length);
    // Gathering maps also lists the positions of their entries, which take at most half as much.
    memory.reserve(
        (Long.BYTES + 1L) * positions.length
            + MemoryAccount.checkArrayLength(copiedBytes)
            + copiedBytes / 2);
    ColumnVector values = vector.gather(sourcePositions, positions.length);
    memory.release(copiedBytes / 2);
    return values;
  }

  /** Returns, for each index, the first index of its partition that has equal ORDER BY values. */
  int[] getPeerStarts() {
    if (peerStarts == null) {
      int[] starts = allocateInts();
      if (node.ordering().size() == 1
          && Batches.findNonNullLongs(batch.getColumn(node.ordering().getFirst().column()))
              instanceof long[] values) {
        findPeerStarts(values, starts);
        peerStarts = starts;
        return starts;
      }
      visitPartitions(
          (start, end) -> {
            for (int index = start; index < end; index++) {
              starts[index] =
                  index > start
                          && PositionSorter.compareRows(
                                  node.ordering(),
                                  batch,
                                  positions[index - 1],
                                  batch,
                                  positions[index])
                              == 0
                      ? starts[index - 1]
                      : index;
            }
          });
      peerStarts = starts;
    }
    return peerStarts;
  }

  private void findPeerStarts(long[] values, int[] starts) {
    visitPartitions(
        (start, end) -> {
          if (start < end) {
            starts[start] = start;
          }
        });
    for (int index = 1, start = 0; index < starts.length; index++) {
      long difference = values[positions[index]] ^ values[positions[index - 1]];
      start = Math.max(start, starts[index] | (index & (int) ((difference | -difference) >> 63)));
      starts[index] = start;
    }
  }

  /** Returns, for each index, the index after its last peer. */
  int[] computePeerEnds() {
    int[] starts = getPeerStarts();
    int[] ends = allocateInts();
    for (int index = ends.length - 1; index >= 0; index--) {
      ends[index] =
          index + 1 < ends.length && starts[index + 1] == starts[index]
              ? ends[index + 1]
              : index + 1;
    }
    return ends;
  }

  /** Returns the first index of each frame. Starts and ends never decrease. */
  int[] getFrameStarts() {
    if (frameStarts == null) {
      frameStarts = computeBounds(node.frame().startOffset(), false);
    }
    return frameStarts;
  }

  /** Returns the index after each frame, which is at least the frame's start. */
  int[] getFrameEnds() {
    if (frameEnds == null) {
      int[] starts = getFrameStarts();
      int[] ends = computeBounds(node.frame().endOffset(), true);
      for (int index = 0; index < ends.length; index++) {
        ends[index] = Math.max(ends[index], starts[index]);
      }
      frameEnds = ends;
    }
    return frameEnds;
  }

  private int[] computeBounds(@Nullable Long offset, boolean isEnd) {
    if (offset != null && offset == 0 && !node.frame().isRows()) {
      return isEnd ? computePeerEnds() : getPeerStarts();
    }
    int[] bounds = allocateInts();
    PlanNode.FrameIntervals intervals = node.frame().intervals();
    Interval distance = intervals == null ? null : isEnd ? intervals.end() : intervals.start();
    visitPartitions(
        (start, end) -> {
          if (offset == null) {
            Arrays.fill(bounds, start, end, isEnd ? end : start);
          } else if (node.frame().isRows()) {
            for (int index = start; index < end; index++) {
              bounds[index] =
                  Math.clamp(LongMath.saturatedAdd(index + (isEnd ? 1L : 0L), offset), start, end);
            }
          } else {
            for (int index = start, bound = start; index < end; index++) {
              while (bound < end
                  && compareToShifted(positions[bound], positions[index], offset, distance)
                      < (isEnd ? 1 : 0)) {
                bound++;
              }
              bounds[index] = bound;
            }
          }
        });
    return bounds;
  }

  /**
   * Compares, in sort order, the key at {@code position} with the current row's key moved by {@code
   * offset}.
   */
  private int compareToShifted(
      int position, int currentPosition, long offset, @Nullable Interval distance) {
    SortKey key = node.ordering().getFirst();
    ColumnVector column = batch.getColumn(key.column());
    if (column.isNull(position) || column.isNull(currentPosition)) {
      return PositionSorter.compareRows(List.of(key), batch, position, batch, currentPosition);
    }
    long shift = key.descending() ? -offset : offset;
    int comparison =
        switch (column) {
          case LongVector(long[] values, _, _) when distance != null -> {
            long unitMicros = Timestamps.getUnitMicros(types.get(key.column()));
            yield Long.compare(
                values[position] * unitMicros,
                zone.addInterval(
                    values[currentPosition] * unitMicros,
                    shift < 0 ? distance.negate() : distance));
          }
          case ObjectVector(Object[] values, _)
              when distance != null && values[currentPosition] instanceof Interval current ->
              ValueOrder.compareBoxed(
                  values[position], shift < 0 ? current.subtract(distance) : current.add(distance));
          case LongVector(long[] values, _, _) ->
              Long.compare(
                  LongMath.saturatedSubtract(values[position], values[currentPosition]), shift);
          case DoubleVector(double[] values, _, _) ->
              compareToShiftedDouble(values[position], values[currentPosition], shift);
          case ObjectVector(Object[] values, _)
              when values[currentPosition] instanceof BigDecimal current ->
              ValueOrder.compareBoxed(
                  values[position],
                  current.add(BigDecimal.valueOf(shift, PlanNode.Frame.NUMERIC_OFFSET_SCALE)));

          default ->
              throw new LogLakeException(
                  ErrorCode.FEATURE_NOT_SUPPORTED,
                  "RANGE with an offset is not supported for type " + types.get(key.column()));
        };
    return key.descending() ? -comparison : comparison;
  }

  /** As in PostgreSQL, an infinity that is moved by the opposite one equals every number. */
  private static int compareToShiftedDouble(double value, double current, long shift) {
    double bound =
        current + Math.copySign(Double.longBitsToDouble(Math.abs(shift)), (double) shift);
    return Double.isNaN(bound) && !Double.isNaN(current)
        ? Boolean.compare(Double.isNaN(value), false)
        : ValueOrder.compareBoxed(value, bound);
  }
}
