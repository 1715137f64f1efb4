package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.IndexBuilds;
import org.jspecify.annotations.Nullable;

/** Cuts the events of each key of a segment into the lanes of a {@link LaneIndex}. */
final class LaneIndexBuilder {
  /** The states of a part should fit the CPU cache, but each part adds padding. */
  private static final int MIN_KEYS_PER_PART = 16_384;

  private static final int MAX_PART_COUNT = 64;

  /** A longer lane would leave most of its tile empty, so it is cut into unordered ones. */
  private static final int MAX_LANE_EVENTS = 1024;

  /** The permutations of more codes at one time take too many slots. */
  private static final int MAX_TIED_CODE_COUNT = 4;

  /** An event with a gap takes two slots, and four tied ones take 14. */
  private static final int MAX_SLOTS_PER_EVENT = 4;

  /** Times within this of 0 and their differences fit a long beside a code. */
  private static final long MAX_MILLIS = 1L << Long.SIZE - 3 - LaneIndex.MAX_CODE_BITS;

  private static final int CANCELLATION_CHECK_RUNS = 2048;

  private final MemoryAccount memory;
  private final Runs runs;
  private final long runOrdinals;
  private final BucketParts parts;
  private final boolean splitsMergedLanes;
  private final int codeBits;
  private final int partCount;
  private final int tickShift;
  private final LaneIntervals intervals;
  private final LaneList lanes;
  private final KeyPieces pieces;
  private final short[] laneSlots = new short[MAX_SLOTS_PER_EVENT * MAX_LANE_EVENTS];

  /** The tile flags that the ties of the last encoded lane require. */
  private int tieFlags;

  private LaneIndexBuilder(
      SegmentReader reader, CodedRows rows, LaneIndex.Type type, MemoryAccount memory) {
    this.memory = memory;
    runs = rows.runs();
    runOrdinals = reader.getKeyOrdinals().getRunOrdinals(reader);
    parts = new BucketParts(reader);
    splitsMergedLanes = type.splitsMergedLanes();
    codeBits = Math.min(rows.getCodeBits(), LaneIndex.MAX_CODE_BITS);
    partCount =
        Math.clamp(
            Integer.highestOneBit(reader.getKeyOrdinals().getLimit() / MIN_KEYS_PER_PART),
            1,
            MAX_PART_COUNT);
    intervals = LaneIntervals.choose(rows, runOrdinals);
    tickShift = intervals.getTickShift(codeBits);
    pieces = new KeyPieces(rows, codeBits, intervals.shift(), memory);
    lanes = new LaneList(runs.getRowCount(), runOrdinals, partCount, memory);
  }

  /** Returns an unusable block if the segment does not suit lanes. */
  static Block buildBlock(SegmentReader reader, LaneIndex.Type type) {
    Block block = null;
    if (CodedRows.tryOpen(reader, type.fieldId()) instanceof CodedRows rows
        && rows.getCodeBits() <= LaneIndex.MAX_CODE_BITS
        && rows.runs().getRowCount() > 0
        && !LaneList.hasMostlyHotKeys(rows.runs())
        && hasEncodableTimes(rows.runs())) {
      try (MemoryAccount memory = IndexBuilds.openMemory(reader)) {
        block = new LaneIndexBuilder(reader, rows, type, memory).tryBuild();
      }
    }
    return block != null ? block : ShardIndexes.createUnusableBlock();
  }

  private static boolean hasEncodableTimes(Runs runs) {
    boolean areEncodable = runs.getTimes().maxMillis() < MAX_MILLIS;
    for (int run = 0; run < runs.getRunCount(); run++) {
      areEncodable &= runs.getMinTime(run) > -MAX_MILLIS || runs.getMinTime(run) == Long.MIN_VALUE;
    }
    return areEncodable;
  }

  private @Nullable Block tryBuild() {
    int part = 0;
    for (int firstRun = 0, endRun = 0; firstRun < runs.getRunCount(); firstRun = endRun) {
      int ordinal = NativeMemory.getInt(runOrdinals, firstRun);
      while (endRun < runs.getRunCount() && NativeMemory.getInt(runOrdinals, endRun) == ordinal) {
        endRun++;
      }
      while (firstRun >= parts.findFirstRun((part + 1) * BucketParts.COUNT / partCount)) {
        part++;
      }
      if (firstRun % CANCELLATION_CHECK_RUNS > endRun % CANCELLATION_CHECK_RUNS) {
        memory.getContext().checkCanceled();
      }
      if (!splitsMergedLanes || endRun > firstRun + 1) {
        addKey(part, firstRun, endRun);
      }
    }
    return lanes.tryCreateBlock(
        codeBits, runs.getTimes().minMillis() == Long.MIN_VALUE, tickShift, intervals);
  }

  private void addKey(int part, int firstRun, int endRun) {
    pieces.pieceCount = 0;
    for (int run = firstRun; run < endRun; run++) {
      if (runs.getMinTime(run) != Long.MIN_VALUE) {
        pieces.addRun(run);
      }
    }
    pieces.sortPieces();
    for (int from = 0, to; from < pieces.pieceCount; from = to) {
      to = pieces.findIntervalEnd(from);
      long baseMillis = pieces.events[pieces.getStart(from)] >> codeBits;
      lanes.startKey(baseMillis & -1L << intervals.shift(), part);
      if (splitsMergedLanes == to > from + 1) {
        for (int index = from; index < to; index++) {
          addLanes(
              pieces.events, pieces.getStart(index), pieces.getEnd(index), pieces.getRun(index), 0);
        }
      } else if (!splitsMergedLanes) {
        int count = pieces.mergePieces(from, to);
        addLanes(pieces.mergedEvents, 0, count, firstRun, LaneIndex.MERGED);
      }
    }
  }

  /** Adds {@code events[from..to)}, which are in one interval and in time order. */
  private void addLanes(long[] events, int from, int to, int run, int flags) {
    int laneCount = Math.ceilDiv(to - from, MAX_LANE_EVENTS);
    flags |= laneCount > 1 ? LaneIndex.UNORDERED : 0;
    for (; laneCount > 0; laneCount--) {
      int end = from + (to - from) / laneCount;
      int length = encodeLane(events, from, end);
      lanes.addLane(
          laneSlots,
          length,
          run,
          flags | tieFlags,
          getTick(events[from]),
          getTick(events[end - 1]));
      from = end;
    }
  }

  private int getTick(long event) {
    return (int) (event >> codeBits + tickShift) & (1 << intervals.shift() - tickShift) - 1;
  }

  /** Fills {@link #laneSlots} and {@link #tieFlags}, and returns the number of slots. */
  private int encodeLane(long[] events, int from, int to) {
    int codeMask = (1 << codeBits) - 1;
    int tickBits = LaneIndex.getTickBits(codeBits);
    tieFlags = 0;
    int length = 0;
    for (int event = from, previousTick = 0; event < to; ) {
      long value = events[event++];
      int tick = getTick(value);
      int gap = tick - previousTick;
      previousTick = tick;
      // The first slot stays only if the gap does not fit the second.
      int isLong = StepMasks.testNonZero(gap >>> tickBits);
      laneSlots[length] = (short) gap;
      length += isLong;
      laneSlots[length++] =
          (short) (LaneIndex.encodeEvent((int) value & codeMask, codeBits) | (gap & isLong - 1));
      if (event < to && (events[event] ^ value) >>> codeBits == 0) {
        int first = event - 1;
        while (event < to && (events[event] ^ value) >>> codeBits == 0) {
          event++;
        }
        length = encodeTies(events, first, event, length);
      }
    }
    return length;
  }

  /**
   * Appends the events {@code from..to} of one time to {@code length} slots, the last of which has
   * the first of them. Returns the new length.
   */
  private int encodeTies(long[] events, int from, int to, int length) {
    int codeMask = (1 << codeBits) - 1;
    int firstCode = (int) events[from] & codeMask;
    int first = length - 1;
    short firstSlot = LaneIndex.encodeEvent(firstCode, codeBits);
    for (int event = from + 1; event < to; event++) {
      short slot = LaneIndex.encodeEvent((int) events[event] & codeMask, codeBits);
      boolean isNew = slot != firstSlot;
      for (int other = first + 1; other < Math.min(length, first + MAX_TIED_CODE_COUNT); other++) {
        isNew &= slot != laneSlots[other];
      }
      laneSlots[length] = slot;
      length += isNew ? 1 : 0;
    }
    int count = length - first;
    if (count > MAX_TIED_CODE_COUNT) {
      tieFlags |= LaneIndex.UNORDERED;
      return length;
    }
    // The next code of a permutation is at most count - 1 slots after the one before.
    for (int position = count; position <= count * (count - 1); position++) {
      laneSlots[length++] = position % count == 0 ? firstSlot : laneSlots[first + position % count];
    }
    tieFlags |= count > 1 ? LaneIndex.HAS_TIES : 0;
    return length;
  }
}
