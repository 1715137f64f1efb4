package io.loglake.scan.funnel;

import com.google.common.base.Preconditions;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.cost.IndexEstimate;
import java.util.List;

/**
 * The rounded times and the codes of one column of a segment, transposed so that one vector has an
 * event of each of 32 units. It serves any steps on that column, any window and any time range.
 *
 * <p>An <em>interval</em> is an aligned range of times whose length is a power of 2, as is that of
 * a <em>tick</em>. A <em>lane</em> has the events of one key, or of one run, in one interval, in
 * the order of their exact times. A <em>tile</em> has up to 32 lanes of similar length, stored
 * position by position. A <em>slot</em> has 16 bits. That of an event has the sign bit, the code
 * plus 1, and the ticks since the previous slot. Any other slot is only a number of ticks, and 0
 * pads a lane.
 *
 * <p>Events of equal time may be chained in any order, so a lane repeats their codes until it has
 * every permutation as a subsequence. The lanes of one key are in separate tiles, earliest first,
 * except in {@link #UNORDERED} tiles.
 */
final class LaneIndex {
  static final int LANE_COUNT = 32;
  static final int POSITION_BYTES = LANE_COUNT * Short.BYTES;

  /** More codes would leave most events too few bits for their ticks. */
  static final int MAX_CODE_BITS = 12;

  /** An interval has at most 2 to this power ticks. */
  static final int MAX_INTERVAL_TICK_BITS = 13;

  /** A tile flag: its lanes may overlap others of their key in time, and may lack chains. */
  static final int UNORDERED = 1 << 8;

  /** A tile flag: one of its lanes has different codes at one time. */
  static final int HAS_TIES = 1 << 9;

  /** A tile flag: each of its lanes has several runs, and names the first run of their key. */
  static final int MERGED = 1 << 10;

  static final int TILE_INTS = 3;

  private static final IndexEstimate KEY_ESTIMATE = new IndexEstimate(1, 20, 2.6);
  private static final IndexEstimate RUN_ESTIMATE = new IndexEstimate(0.4, 10, 1.5);

  final int codeBits;
  final int intervalCount;

  /** The tiles of an interval are ordered by this many equal ranges of {@link BucketParts}. */
  final int partCount;

  final boolean hasNullTimes;

  /** The base-2 logarithms of the milliseconds of a tick and of an interval. */
  final int tickShift;

  final int intervalShift;

  /** A time that few rows of the segment exceed. */
  final long endMillis;

  private final long intervals;
  private final long firstTiles;
  private final long tiles;
  private final long runs;
  private final long ordinals;
  private final long slots;

  /**
   * Without {@code splitsMergedLanes} the index has one lane for each key and interval. With it, it
   * has only the runs of the {@link #MERGED} lanes, each as its own lane, which has one value of a
   * run's attribute.
   *
   * @param numbering the identity of the key ordinals
   */
  record Type(int fieldId, boolean splitsMergedLanes, Object numbering) implements IndexType {
    @Override
    public IndexType adaptTo(SegmentReader reader) {
      return new Type(fieldId, splitsMergedLanes, reader.getKeyOrdinals().getIdentity());
    }

    @Override
    public List<Integer> listInputs() {
      return List.of(fieldId);
    }

    @Override
    public IndexEstimate getEstimate() {
      return splitsMergedLanes ? RUN_ESTIMATE : KEY_ESTIMATE;
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      Preconditions.checkState(equals(adaptTo(reader)), "The reader has other key ordinals");
      return LaneIndexBuilder.buildBlock(reader, this);
    }
  }

  LaneIndex(Block block) {
    codeBits = (int) block.getHeader(0);
    intervalCount = (int) block.getHeader(1);
    partCount = (int) block.getHeader(2);
    hasNullTimes = block.getHeader(3) != 0;
    tickShift = (int) block.getHeader(4);
    intervalShift = (int) block.getHeader(5);
    endMillis = block.getHeader(6);
    intervals = block.getSection(0);
    tiles = block.getSection(1);
    runs = block.getSection(2);
    slots = block.getSection(3);
    firstTiles = block.getSection(4);
    ordinals = block.getSection(5);
  }

  /** Returns the number of low bits that hold the ticks in the slot of an event. */
  static int getTickBits(int codeBits) {
    return Short.SIZE - 1 - codeBits;
  }

  /** Returns the slot of an event with {@code code} at the time of the previous slot. */
  static short encodeEvent(int code, int codeBits) {
    return (short) (Short.MIN_VALUE | code << getTickBits(codeBits));
  }

  /**
   * Returns the element of a position that holds {@code lane}. The two halves of a tile alternate,
   * so that two vectors of ints interleave into one of shorts without a shuffle.
   */
  static int getElement(int lane) {
    return 2 * (lane % (LANE_COUNT / 2)) + lane / (LANE_COUNT / 2);
  }

  /** Returns the first time of {@code interval}. These ascend. */
  long getBaseMillis(int interval) {
    return NativeMemory.getLong(intervals, interval);
  }

  /** Returns the first interval that ends after {@code timeMillis}, or their count. */
  int findInterval(long timeMillis) {
    int low = 0;
    for (int high = intervalCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getBaseMillis(middle) + (1L << intervalShift) > timeMillis) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** {@code part} is one of {@link BucketParts} at which a range starts, or their count. */
  int getFirstTile(int interval, int part) {
    return NativeMemory.getInt(
        firstTiles, (long) partCount * interval + part * partCount / BucketParts.COUNT);
  }

  /**
   * Returns the address of the first slot of {@code tile}, or the end for the one after the last.
   */
  long getSlots(int tile) {
    return slots + (long) POSITION_BYTES * NativeMemory.getInt(tiles, (long) TILE_INTS * tile);
  }

  int getLaneCount(int tile) {
    return (byte) getFlags(tile);
  }

  int getFlags(int tile) {
    return NativeMemory.getInt(tiles, (long) TILE_INTS * tile + 1);
  }

  /** Returns the first tick of an event of {@code tile}. */
  int getMinTick(int tile) {
    return (char) NativeMemory.getInt(tiles, (long) TILE_INTS * tile + 2);
  }

  int getMaxTick(int tile) {
    return NativeMemory.getInt(tiles, (long) TILE_INTS * tile + 2) >>> Character.SIZE;
  }

  /** Returns the run of the lane at {@code tile * LANE_COUNT + lane}. */
  int getRun(int laneIndex) {
    return NativeMemory.getInt(runs, laneIndex);
  }

  /** Returns the address of the key ordinal of each lane, at the indexes of {@link #getRun}. */
  long getOrdinals() {
    return ordinals;
  }
}
