package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.scan.group.Grouping;
import java.util.Arrays;

/**
 * The selected lanes of a part, and their units. A <em>cell</em> is a pair of an output group and a
 * key ordinal. While the cells are few, a unit is the rank of its cell in a bitmap, which is far
 * smaller than a hash table.
 */
final class LaneUnits {
  private static final int MAX_CELL_WORDS_PER_LANE = 4;
  private static final int BATCH_LANES = RunUnits.MAX_COUNT;

  int count;

  /** By lane, its index; see {@link LaneIndex#getRun}. */
  int[] indexes = new int[0];

  /** By lane, its key ordinal, and after {@link #numberUnits} its unit. */
  int[] units = new int[0];

  private final FunnelContext context;
  private final FunnelUnits allUnits;
  private int[] outputGroups = new int[0];
  private int[] hiddenGroups = new int[0];

  /** Between calls all bits are 0. */
  private long[] cells = new long[0];

  /** By word of {@link #cells}, the number of earlier bits. */
  private int[] ranks = new int[0];

  private final int[] batchRuns = new int[BATCH_LANES];
  private final long[] batchGroups = new long[BATCH_LANES];

  LaneUnits(FunnelContext context, FunnelUnits allUnits) {
    this.context = context;
    this.allUnits = allUnits;
  }

  /** Must precede the lanes of {@code tileCount} tiles. */
  void reserveTiles(int tileCount) {
    long capacity = count + (long) LaneIndex.LANE_COUNT * tileCount;
    indexes = context.memory.grow(indexes, capacity);
    units = context.memory.grow(units, capacity);
  }

  /** Appends the lanes of {@code tile}, and returns a bit for each. */
  int addAllLanes(LaneIndex index, int tile) {
    int first = LaneIndex.LANE_COUNT * tile;
    NativeMemory.copyInts(
        index.getOrdinals() + (long) Integer.BYTES * first, units, count, LaneIndex.LANE_COUNT);
    int lane = 0;
    do {
      indexes[count + lane] = first + lane;
    } while (++lane != LaneIndex.LANE_COUNT);
    count += index.getLaneCount(tile);
    return -1 >>> -index.getLaneCount(tile);
  }

  /**
   * Appends the lanes of {@code tile} that have one of {@code runs}, and returns a bit for each.
   */
  int addSelectedLanes(LaneIndex index, int tile, long[] runs) {
    int first = LaneIndex.LANE_COUNT * tile;
    int laneMask = 0;
    int lane = index.getLaneCount(tile);
    do {
      int run = index.getRun(first + --lane);
      laneMask = laneMask << 1 | ((int) (runs[run >>> 6] >>> run) & 1);
    } while (lane != 0);
    for (int bits = laneMask; bits != 0; bits &= bits - 1) {
      int laneIndex = first + Integer.numberOfTrailingZeros(bits);
      indexes[count] = laneIndex;
      units[count++] = NativeMemory.getInt(index.getOrdinals(), laneIndex);
    }
    return laneMask;
  }

  /** Reads the groups of the lanes from {@code first} on. The groupings must be bound. */
  void findGroups(LaneIndex index, int first) {
    FunnelQuery query = context.getQuery();
    outputGroups = context.memory.grow(outputGroups, query.outputGrouping.isEmpty() ? 0 : count);
    hiddenGroups = context.memory.grow(hiddenGroups, query.hiddenGrouping.isEmpty() ? 0 : count);
    for (int from = first; from < count; from += BATCH_LANES) {
      int length = Math.min(BATCH_LANES, count - from);
      for (int lane = 0; lane < length; lane++) {
        batchRuns[lane] = index.getRun(indexes[from + lane]);
      }
      findBatchGroups(query.outputGrouping, length, outputGroups, from);
      findBatchGroups(query.hiddenGrouping, length, hiddenGroups, from);
    }
  }

  private void findBatchGroups(Grouping grouping, int length, int[] target, int from) {
    if (!grouping.isEmpty()) {
      System.arraycopy(grouping.findConstantRunGroups(batchRuns, length), 0, target, from, length);
    }
  }

  /** Adds the units of all lanes to the empty {@link FunnelUnits}, without their levels. */
  void numberUnits(int ordinalLimit) {
    FunnelQuery query = context.getQuery();
    int wordsPerGroup = Math.ceilDiv(ordinalLimit, Long.SIZE);
    // An opaque grouping may have ids of any size, and no limit.
    boolean hasCells = query.hiddenGrouping.isEmpty();
    int minGroup = 0;
    int maxGroup = 0;
    for (int lane = 0; lane < count && !query.outputGrouping.isEmpty(); lane++) {
      minGroup = Math.min(minGroup, outputGroups[lane]);
      maxGroup = Math.max(maxGroup, outputGroups[lane]);
    }
    long wordCount = (maxGroup + 1L) * wordsPerGroup;
    if (hasCells
        && minGroup == 0
        && wordCount <= Math.min((long) MAX_CELL_WORDS_PER_LANE * count, 1 << 24)) {
      rankCells(wordsPerGroup, (int) wordCount);
    } else {
      hashLanes();
    }
  }

  private void rankCells(int wordsPerGroup, int wordCount) {
    cells = context.memory.grow(cells, wordCount);
    ranks = context.memory.grow(ranks, wordCount);
    if (wordCount > wordsPerGroup) {
      for (int lane = 0; lane < count; lane++) {
        units[lane] += outputGroups[lane] * wordsPerGroup * Long.SIZE;
      }
    }
    markCells(units, count, cells);
    int unitCount = 0;
    for (int word = 0; word < wordCount; word++) {
      ranks[word] = unitCount;
      unitCount += Long.bitCount(cells[word]);
    }
    replaceCells(units, count, cells, ranks);
    allUnits.addRankedUnits(cells, wordCount, wordsPerGroup, unitCount);
    Arrays.fill(cells, 0, wordCount, 0);
  }

  private static void markCells(int[] laneCells, int count, long[] cells) {
    for (int lane = 0; lane < count; lane++) {
      int cell = laneCells[lane];
      cells[cell >>> 6] |= 1L << cell;
    }
  }

  private static void replaceCells(int[] laneCells, int count, long[] cells, int[] ranks) {
    for (int lane = 0; lane < count; lane++) {
      int cell = laneCells[lane];
      laneCells[lane] = ranks[cell >>> 6] + Long.bitCount(cells[cell >>> 6] & (1L << cell) - 1);
    }
  }

  private void hashLanes() {
    FunnelQuery query = context.getQuery();
    allUnits.reserveUnits(count);
    for (int from = 0; from < count; from += BATCH_LANES) {
      int length = Math.min(BATCH_LANES, count - from);
      for (int lane = 0; lane < length; lane++) {
        batchGroups[lane] =
            FunnelUnits.packGroups(
                query.outputGrouping.isEmpty() ? 0 : outputGroups[from + lane],
                query.hiddenGrouping.isEmpty() ? 0 : hiddenGroups[from + lane]);
      }
      allUnits.replaceOrdinals(units, from, from + length, batchGroups);
    }
  }
}
