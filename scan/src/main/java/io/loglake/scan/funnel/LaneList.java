package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.LaneIndex.LANE_COUNT;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.engine.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the lanes of a segment, and packs them into the tiles of a {@link LaneIndex}. */
final class LaneList {
  /** The rank of a lane is the number of earlier lanes of its key in its interval, up to this. */
  private static final int UNORDERED_RANK = 7;

  /** Lanes are grouped by their last time, so that a scan skips the tiles before its range. */
  private static final int MAX_TIME_CLASS_COUNT = 4;

  private static final int MIN_TIME_CLASS_LANES = 512;
  private static final int MAX_CLASSIFIED_LENGTH = 80;

  private static final int LENGTH_BITS = 13;
  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  /** The fields of a sort key, above the lane's index. A tile's lanes have one rank. */
  private static final int LENGTH_SHIFT = Integer.SIZE;

  private static final int TIME_CLASS_SHIFT = LENGTH_SHIFT + LENGTH_BITS;
  private static final int RANK_SHIFT = TIME_CLASS_SHIFT + 3;
  private static final int MERGED_SHIFT = RANK_SHIFT + 3;
  private static final int PART_SHIFT = MERGED_SHIFT + 1;

  /**
   * The limits of a usable index. A segment of up to {@link #SMALL_ROW_COUNT} meets the first two.
   */
  private static final int MIN_ROWS_PER_UNORDERED_SLOT = 4;

  private static final int MIN_ROWS_PER_LANE = 5;
  private static final int MAX_SLOTS_PER_ROW = 4;
  private static final int SMALL_ROW_COUNT = 1 << 16;

  private static final int INTERVAL_HEAP_BYTES = 256;

  private final int rowCount;
  private final long runOrdinals;
  private final int partCount;
  private final MemoryAccount memory;

  /** For each interval, a sort key for each lane. */
  private final Long2ObjectOpenHashMap<LongArrayList> keysByBase = new Long2ObjectOpenHashMap<>();

  private short[] slots = new short[0];
  private int unorderedSlotCount;

  /** The interval, part and next rank of the current key. */
  private long baseMillis;

  private long part;
  private int nextRank;

  /** By lane; {@link #firstSlots} has one more element. */
  private int[] firstSlots = new int[1];

  private int[] runs = new int[0];
  private int[] flags = new int[0];
  private int[] minTicks = new int[0];
  private int[] maxTicks = new int[0];
  private int laneCount;

  private short[] tileSlots = new short[0];

  LaneList(int rowCount, long runOrdinals, int partCount, MemoryAccount memory) {
    this.runOrdinals = runOrdinals;
    this.rowCount = rowCount;
    this.partCount = partCount;
    this.memory = memory;
  }

  /** Returns true only if {@link #tryCreateBlock} is not worth trying. */
  static boolean hasMostlyHotKeys(Runs runs) {
    return runs.getRowCount() > SMALL_ROW_COUNT && FunnelSegment.hasLongRuns(runs);
  }

  /** Precedes the lanes of one key in the interval from {@code intervalBaseMillis}. */
  void startKey(long intervalBaseMillis, int keyPart) {
    baseMillis = intervalBaseMillis;
    part = keyPart;
    nextRank = 0;
  }

  /** The lanes of a key come earliest first. */
  void addLane(short[] laneSlots, int length, int run, int laneFlags, int minTick, int maxTick) {
    int rank = (laneFlags & LaneIndex.UNORDERED) != 0 ? UNORDERED_RANK : nextRank;
    if (rank == UNORDERED_RANK) {
      laneFlags |= LaneIndex.UNORDERED;
      unorderedSlotCount += length;
    } else {
      nextRank++;
    }
    int first = firstSlots[laneCount];
    slots = growSlots(slots, (long) first + length);
    System.arraycopy(laneSlots, 0, slots, first, length);
    if (laneCount == runs.length) {
      runs = memory.grow(runs, laneCount + 1L);
      flags = memory.grow(flags, runs.length);
      minTicks = memory.grow(minTicks, runs.length);
      maxTicks = memory.grow(maxTicks, runs.length);
      firstSlots = memory.grow(firstSlots, runs.length + 1L);
      memory.reserve((long) Long.BYTES * (runs.length - laneCount));
    }
    runs[laneCount] = run;
    flags[laneCount] = laneFlags;
    minTicks[laneCount] = minTick;
    maxTicks[laneCount] = maxTick;
    LongArrayList keys = keysByBase.get(baseMillis);
    if (keys == null) {
      memory.reserve(INTERVAL_HEAP_BYTES);
      keys = new LongArrayList();
      keysByBase.put(baseMillis, keys);
    }
    keys.add(
        part << PART_SHIFT
            | (long) StepMasks.testNonZero(laneFlags & LaneIndex.MERGED) << MERGED_SHIFT
            | (long) rank << RANK_SHIFT
            | laneCount);
    firstSlots[++laneCount] = first + length;
  }

  private short[] growSlots(short[] array, long minLength) {
    if (minLength <= array.length) {
      return array;
    }
    int length = MemoryAccount.checkArrayLength(minLength + array.length / 2);
    memory.reserve((long) Short.BYTES * (length - array.length));
    return Arrays.copyOf(array, length);
  }

  /**
   * Returns null if hot keys, short lanes or padding would make scans slower than without the
   * index.
   */
  @Nullable Block tryCreateBlock(
      int codeBits, boolean hasNullTimes, int tickShift, LaneIntervals intervals) {
    if (unorderedSlotCount > SMALL_ROW_COUNT + rowCount / MIN_ROWS_PER_UNORDERED_SLOT
        || laneCount > Math.max(SMALL_ROW_COUNT, rowCount / MIN_ROWS_PER_LANE)) {
      return null;
    }
    long[] bases = keysByBase.keySet().toLongArray();
    Arrays.sort(bases);
    IntArrayList tiles = new IntArrayList();
    IntArrayList firstTiles = IntArrayList.of(0);
    long positionCount = 0;
    for (long base : bases) {
      positionCount = addTiles(keysByBase.get(base), positionCount, tiles, firstTiles);
    }
    if (positionCount * LANE_COUNT > MAX_SLOTS_PER_ROW * ((long) rowCount + SMALL_ROW_COUNT)) {
      return null;
    }
    int tileCount = tiles.size() / LaneIndex.TILE_INTS;
    tiles.add((int) positionCount);
    Block block =
        Block.allocate(
            new long[] {
              codeBits,
              bases.length,
              partCount,
              hasNullTimes ? 1 : 0,
              tickShift,
              intervals.shift(),
              intervals.endMillis()
            },
            (long) Long.BYTES * bases.length,
            (long) Integer.BYTES * tiles.size(),
            (long) Integer.BYTES * LANE_COUNT * tileCount,
            LaneIndex.POSITION_BYTES * positionCount,
            (long) Integer.BYTES * firstTiles.size(),
            (long) Integer.BYTES * LANE_COUNT * tileCount);
    block.getWritableSection(0).copyFrom(MemorySegment.ofArray(bases));
    block.getWritableSection(1).copyFrom(MemorySegment.ofArray(tiles.toIntArray()));
    block.getWritableSection(4).copyFrom(MemorySegment.ofArray(firstTiles.toIntArray()));
    LaneIndex index = new LaneIndex(block);
    for (int interval = 0; interval < bases.length; interval++) {
      long[] keys = keysByBase.get(bases[interval]).elements();
      for (int tile = index.getFirstTile(interval, 0), first = 0;
          tile < index.getFirstTile(interval, BucketParts.COUNT);
          first += index.getLaneCount(tile++)) {
        writeTile(index, tile, keys, first, block);
      }
    }
    return block;
  }

  private void sortLanes(long[] keys, int count) {
    int classCount = Math.clamp(count / partCount / MIN_TIME_CLASS_LANES, 1, MAX_TIME_CLASS_COUNT);
    int[] sample = new int[classCount == 1 ? 0 : MIN_TIME_CLASS_LANES / 4];
    Arrays.setAll(
        sample, index -> maxTicks[(int) keys[(int) ((long) index * count / sample.length)]]);
    Arrays.sort(sample);
    for (int index = 0; index < count; index++) {
      int lane = (int) keys[index];
      long timeClass = 0;
      for (int cut = 1; cut < classCount; cut++) {
        timeClass += StepMasks.testLess(sample[sample.length * cut / classCount], maxTicks[lane]);
      }
      // Long lanes are few, so each class of them would add much padding.
      timeClass = getLength(lane) > MAX_CLASSIFIED_LENGTH ? classCount - 1 : timeClass;
      // Lengths ascend and descend in turn, so a tile with two classes needs no more padding. The
      // last class descends, so the tile with unused lanes is short.
      long length =
          (classCount - timeClass) % 2 == 0 ? getLength(lane) : MAX_LENGTH - getLength(lane);
      keys[index] |= timeClass << TIME_CLASS_SHIFT | length << LENGTH_SHIFT;
    }
    Arrays.sort(keys, 0, count);
  }

  /**
   * Sorts {@code keys}, appends a record for each of their tiles and the end of each part, and
   * returns the next position.
   */
  private long addTiles(
      LongArrayList keys, long position, IntArrayList tiles, IntArrayList partEnds) {
    sortLanes(keys.elements(), keys.size());
    int firstPart = partEnds.size();
    for (int first = 0, end = 0; first < keys.size(); first = end) {
      while (partEnds.size() < firstPart + (keys.getLong(first) >>> PART_SHIFT)) {
        partEnds.add(tiles.size() / LaneIndex.TILE_INTS);
      }
      int length = 0;
      int minTick = Integer.MAX_VALUE;
      int maxTick = 0;
      int tileFlags = 0;
      while (end < Math.min(keys.size(), first + LANE_COUNT)
          && (keys.getLong(end) ^ keys.getLong(first)) >>> RANK_SHIFT == 0) {
        int lane = (int) keys.getLong(end++);
        length = Math.max(length, getLength(lane));
        minTick = Math.min(minTick, minTicks[lane]);
        maxTick = Math.max(maxTick, maxTicks[lane]);
        tileFlags |= flags[lane];
      }
      tiles.add((int) position);
      tiles.add(tileFlags | end - first);
      tiles.add(maxTick << Character.SIZE | minTick);
      position += length;
    }
    while (partEnds.size() < firstPart + partCount) {
      partEnds.add(tiles.size() / LaneIndex.TILE_INTS);
    }
    return position;
  }

  private void writeTile(LaneIndex index, int tile, long[] keys, int first, Block block) {
    int slotCount = (int) (index.getSlots(tile + 1) - index.getSlots(tile)) / Short.BYTES;
    tileSlots = growSlots(tileSlots, slotCount);
    Arrays.fill(tileSlots, 0, slotCount, (short) 0);
    for (int number = 0; number < index.getLaneCount(tile); number++) {
      int lane = (int) keys[first + number];
      long laneIndex = (long) LANE_COUNT * tile + number;
      NativeMemory.setInt(block.getSection(2), laneIndex, runs[lane]);
      NativeMemory.setInt(
          index.getOrdinals(), laneIndex, NativeMemory.getInt(runOrdinals, runs[lane]));
      int element = LaneIndex.getElement(number);
      int start = firstSlots[lane];
      for (int position = 0, end = getLength(lane); position < end; position++) {
        tileSlots[LANE_COUNT * position + element] = slots[start + position];
      }
    }
    MemorySegment.copy(
        tileSlots,
        0,
        block.getWritableSection(3),
        ValueLayout.JAVA_SHORT_UNALIGNED,
        index.getSlots(tile) - index.getSlots(0),
        slotCount);
  }

  private int getLength(int lane) {
    return firstSlots[lane + 1] - firstSlots[lane];
  }
}
