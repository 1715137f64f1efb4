package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.LaneIndex.LANE_COUNT;
import static io.loglake.scan.funnel.LaneIndex.POSITION_BYTES;
import static jdk.incubator.vector.ShortVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;

import io.loglake.cache.block.NativeMemory;
import io.loglake.scan.funnel.LaneFunnel.Interval;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Advances the states of the units of one tile of a {@link LaneIndex}, all lanes at once.
 *
 * <p>A state has for each step the start of the latest chain that ends in it. An event takes over
 * the start of the step before its own, and reaches its level if that is certainly within the
 * window. Three kinds of event are <em>uncertain</em>, and are reported to the caller: one that is
 * not after all that the state has seen, one in the tick of a bound of the time range, and one
 * whose chain ends within a tick of the window.
 *
 * <p>The ticks of a state count from the origin of its last interval, and those of the loops from
 * the start of the current one.
 *
 * <p>No method takes or returns a vector. The compiler stops inlining them in a long caller, and
 * then allocates the vector in each iteration. The loops end on an inequality, because the set-up
 * of a counted loop takes as long as a short tile.
 */
final class LaneMatcher {
  static final int MAX_STEP_COUNT = 5;

  /**
   * A step without a chain has its own index as its start, which any event of that step changes.
   */
  static final short MIN_TICK = 8;

  /** A state has two ints of two starts, one of its last tick and its flags, and the epoch. */
  static final int FLAGS_FIELD = 2;

  static final int EPOCH_FIELD = 3;
  static final int FIELD_COUNT = 4;

  /** The lowest flags are the steps that the unit certainly has. */
  static final int STEP_MASK = (1 << MAX_STEP_COUNT) - 1;

  /** The flag of a row of any code, if such a row makes a unit exist. */
  static final int HAS_ROW = STEP_MASK + 1;

  /** The flags have the steps from the second on that a chain has reached, shifted by this. */
  static final int REACHED_SHIFT = MAX_STEP_COUNT;

  /**
   * The steps of an event at a bound are reported shifted by this. In a longer chain the first such
   * event at the end has the step after the unit's level, and the first at the start has step 0.
   */
  static final int BOUND_SHIFT = Byte.SIZE;

  private static final int SHORT_STEP_COUNT = 3;
  private static final int HALF_COUNT = LANE_COUNT / 2;

  /** No slot has this value after its ticks are cleared. */
  private static final short NO_CODE = 1;

  /** The rows of {@link #vectors}: the starts before and after, by step, and the durations. */
  private static final int OLD_STARTS = 0;

  private static final int NEW_STARTS = OLD_STARTS + MAX_STEP_COUNT;
  private static final int DURATIONS = NEW_STARTS + MAX_STEP_COUNT;

  /** The first tick that is neither late nor possibly before the time range. */
  private static final int FIRST_TICKS = DURATIONS + MAX_STEP_COUNT;

  private static final int LAST_TICKS = FIRST_TICKS + 1;
  private static final int END_TICKS = LAST_TICKS + 1;
  private static final int FLAGS = END_TICKS + 1;

  /** The steps of the uncertain events, and bounds of their ticks. */
  private static final int UNCERTAIN_STEPS = FLAGS + 1;

  private static final int FIRST_UNCERTAIN_TICKS = UNCERTAIN_STEPS + 1;
  private static final int LAST_UNCERTAIN_TICKS = FIRST_UNCERTAIN_TICKS + 1;
  private static final int ELAPSED_TICKS = LAST_UNCERTAIN_TICKS + 1;

  /** Constants of the interval. The compiler would repeat their broadcasts within the loops. */
  private static final int CODES = ELAPSED_TICKS + 1;

  private static final int GAP_MASKS = CODES + MAX_STEP_COUNT;
  private static final int CODE_MASKS = GAP_MASKS + 1;
  private static final int MAX_CERTAIN_TICKS = CODE_MASKS + 1;
  private static final int ROW_COUNT = MAX_CERTAIN_TICKS + 1;

  private static final VectorSpecies<Short> SHORTS =
      ShortVector.SPECIES_PREFERRED.length() > LANE_COUNT
          ? ShortVector.SPECIES_512
          : ShortVector.SPECIES_PREFERRED;

  private static final VectorSpecies<Integer> INTS = SHORTS.withLanes(int.class);

  private static final ByteOrder ORDER = ByteOrder.nativeOrder();
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** The states, at {@code field * LANE_COUNT + lane}. */
  final int[] fields = new int[FIELD_COUNT * LANE_COUNT];

  /** Arrays are not aligned, and a vector across two cache lines stalls a load after its store. */
  private final MemorySegment scratch =
      Arena.ofAuto().allocate((long) POSITION_BYTES * ROW_COUNT, POSITION_BYTES);

  /** The address of shorts at {@code row * LANE_COUNT + element}. */
  private final long vectors = scratch.address();

  /** By step, its code as in a slot. */
  private final short[] codes = new short[MAX_STEP_COUNT];

  private int stepCount;
  private int startFieldCount;
  private short rowFlag;

  /** The longest durations in ticks that certainly, and possibly, fit the window. */
  private short certainWindow;

  private short possibleWindow;

  private short tickMask;

  /** Converts the ticks of the index to those of the funnel. */
  private int tickShift;

  private short baseTick;
  private int epoch;

  /** The ticks that may be in the time range, and those that are wholly in it. */
  private short minPossibleTick;

  private short maxPossibleTick;
  private short minCertainTick;
  private short maxCertainTick;

  /** {@code marksAnyRow} sets {@link #HAS_ROW} for each lane with a row in the time range. */
  void setFunnel(LaneFunnel funnel, boolean marksAnyRow) {
    stepCount = funnel.stepCodes.length;
    startFieldCount = stepCount <= SHORT_STEP_COUNT ? 1 : 2;
    rowFlag = (short) (marksAnyRow ? HAS_ROW : 0);
    certainWindow = (short) (((funnel.windowMillis + 1) >> funnel.tickShift) - 1);
    possibleWindow = (short) (((funnel.windowMillis - 1) >> funnel.tickShift) + 1);
  }

  void setInterval(LaneFunnel funnel, Interval interval, long minMillis, long maxMillis) {
    LaneIndex index = interval.segment.index();
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      int code = step < stepCount ? funnel.stepCodes[step] : -1;
      codes[step] =
          code >>> index.codeBits == 0 ? LaneIndex.encodeEvent(code, index.codeBits) : NO_CODE;
    }
    tickMask = (short) ((1 << LaneIndex.getTickBits(index.codeBits)) - 1);
    int shift = funnel.tickShift;
    // Java would take a longer shift of a short modulo 16.
    tickShift = Math.min(shift - index.tickShift, Short.SIZE - 1);
    baseTick = (short) interval.baseTick;
    epoch = interval.epoch;
    long base = interval.baseMillis >> shift;
    int lastTick = (int) (((interval.endMillis - 1) >> shift) - base);
    minPossibleTick = (short) Math.clamp((minMillis >> shift) - base, 0, lastTick + 1);
    minCertainTick = (short) Math.clamp(((minMillis - 1) >> shift) + 1 - base, 0, lastTick + 1);
    maxPossibleTick = (short) Math.clamp((maxMillis >> shift) - base, -1, lastTick);
    maxCertainTick = (short) Math.clamp(((maxMillis + 1) >> shift) - 1 - base, -1, lastTick);
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      fillRow(CODES + step, codes[step]);
    }
    fillRow(GAP_MASKS, tickMask);
    fillRow(CODE_MASKS, ~tickMask);
    fillRow(MAX_CERTAIN_TICKS, maxCertainTick);
    fillRow(OLD_STARTS + MAX_STEP_COUNT - 1, MAX_STEP_COUNT - 1 - baseTick);
    fillRow(OLD_STARTS + SHORT_STEP_COUNT - 1, SHORT_STEP_COUNT - 1 - baseTick);
  }

  private void fillRow(int row, int value) {
    for (int element = 0; element < LANE_COUNT; element += SHORTS.length()) {
      ShortVector.broadcast(SHORTS, (short) value)
          .intoMemorySegment(MEMORY, getRow(row, element), ORDER);
    }
  }

  /**
   * Returns the lanes of {@code laneMask} that have uncertain events. The fields of the other lanes
   * are unspecified before and after.
   */
  int matchTile(LaneIndex index, int tile, int laneMask) {
    long start = index.getSlots(tile);
    long sizeBytes = index.getSlots(tile + 1) - start;
    long elementMask =
        Integer.toUnsignedLong(
            Integer.expand(laneMask, 0x5555_5555)
                | Integer.expand(laneMask >>> HALF_COUNT, 0xaaaa_aaaa));
    boolean hasEnd = index.getMaxTick(tile) >> tickShift > maxCertainTick;
    boolean isCut = hasEnd || index.getMinTick(tile) >> tickShift < minCertainTick;
    long uncertain = 0;
    for (int element = 0; element < LANE_COUNT; element += SHORTS.length()) {
      long address = start + (long) Short.BYTES * element;
      long end = address + sizeBytes;
      long mask = elementMask >>> element;
      boolean isClipped =
          (loadLastTicks(element, isCut ? 0 : rowFlag) & mask) != 0
              && hasEarlySlots(address, element, mask);
      loadStarts(element);
      if (isClipped) {
        markLateEvents(address, end, element, mask);
      }
      if (isCut) {
        markBounds(address, end, element, mask, hasEnd);
      }
      isClipped |= isCut;
      if (stepCount <= SHORT_STEP_COUNT) {
        matchThreeSteps(address, end, element, isClipped);
      } else {
        matchFiveSteps(address, end, element, isClipped);
      }
      uncertain |= updateFlags(element) << element;
      storeStates(element);
    }
    int elements = (int) (uncertain & elementMask);
    return Integer.compress(elements, 0x5555_5555)
        | Integer.compress(elements, 0xaaaa_aaaa) << HALF_COUNT;
  }

  /** Returns the steps of the uncertain events of {@code lane}, and {@link #HAS_ROW}. */
  int getUncertainSteps(int lane) {
    return readElement(UNCERTAIN_STEPS, lane);
  }

  int getFirstUncertainTick(int lane) {
    return readElement(FIRST_UNCERTAIN_TICKS, lane);
  }

  int getLastUncertainTick(int lane) {
    return readElement(LAST_UNCERTAIN_TICKS, lane);
  }

  /** Returns the flags of the state of {@code lane}. */
  int getFlags(int lane) {
    return readElement(FLAGS, lane);
  }

  /** Gives each lane the initial state. */
  void clearStates() {
    Arrays.fill(fields, 0);
  }

  private int readElement(int row, int lane) {
    return NativeMemory.getUnsignedShort(vectors, row * LANE_COUNT + LaneIndex.getElement(lane));
  }

  /** Transposes the starts of the states, and moves them to the current interval. */
  private void loadStarts(int element) {
    ShortVector elapsed = fromMemorySegment(SHORTS, MEMORY, getRow(ELAPSED_TICKS, element), ORDER);
    int field = 0;
    do {
      IntVector even = IntVector.fromArray(INTS, fields, getField(field, element));
      IntVector odd = IntVector.fromArray(INTS, fields, getField(field, element) + HALF_COUNT);
      ShortVector low =
          even.and(0xffff).or(odd.lanewise(LSHL, Short.SIZE)).reinterpretAsShorts().sub(elapsed);
      ShortVector high =
          even.lanewise(LSHR, Short.SIZE).or(odd.and(~0xffff)).reinterpretAsShorts().sub(elapsed);
      int step = 2 * field;
      low.blend((short) step, low.lt(MIN_TICK))
          .sub(baseTick)
          .intoMemorySegment(MEMORY, getRow(OLD_STARTS + step, element), ORDER);
      high.blend((short) (step + 1), high.lt(MIN_TICK))
          .sub(baseTick)
          .intoMemorySegment(MEMORY, getRow(OLD_STARTS + step + 1, element), ORDER);
    } while (++field != startFieldCount);
  }

  /** Returns the elements that have seen a tick of the interval that is in the time range. */
  private long loadLastTicks(int element, short laneFlag) {
    IntVector current = IntVector.broadcast(INTS, epoch);
    IntVector evenElapsed =
        current
            .sub(IntVector.fromArray(INTS, fields, getField(EPOCH_FIELD, element)))
            .min(Short.MAX_VALUE);
    IntVector oddElapsed =
        current
            .sub(IntVector.fromArray(INTS, fields, getField(EPOCH_FIELD, element) + HALF_COUNT))
            .min(Short.MAX_VALUE);
    ShortVector elapsed =
        evenElapsed.and(0xffff).or(oddElapsed.lanewise(LSHL, Short.SIZE)).reinterpretAsShorts();
    IntVector even = IntVector.fromArray(INTS, fields, getField(FLAGS_FIELD, element));
    IntVector odd = IntVector.fromArray(INTS, fields, getField(FLAGS_FIELD, element) + HALF_COUNT);
    ShortVector lastTicks =
        even.lanewise(LSHR, Short.SIZE)
            .or(odd.and(~0xffff))
            .reinterpretAsShorts()
            .sub(elapsed)
            .max((short) 0)
            .sub(baseTick);
    ShortVector firstTicks = lastTicks.add((short) 1).max(minCertainTick);
    elapsed.intoMemorySegment(MEMORY, getRow(ELAPSED_TICKS, element), ORDER);
    lastTicks.intoMemorySegment(MEMORY, getRow(LAST_TICKS, element), ORDER);
    firstTicks.intoMemorySegment(MEMORY, getRow(FIRST_TICKS, element), ORDER);
    even.and(0xffff)
        .or(odd.lanewise(LSHL, Short.SIZE))
        .reinterpretAsShorts()
        .or(laneFlag)
        .intoMemorySegment(MEMORY, getRow(FLAGS, element), ORDER);
    ShortVector.zero(SHORTS).intoMemorySegment(MEMORY, getRow(UNCERTAIN_STEPS, element), ORDER);
    ShortVector.zero(SHORTS)
        .intoMemorySegment(MEMORY, getRow(LAST_UNCERTAIN_TICKS, element), ORDER);
    return firstTicks.compare(GT, minCertainTick).toLong();
  }

  /** Returns whether an element of {@code mask} starts before its first tick. */
  private boolean hasEarlySlots(long address, int element, long mask) {
    ShortVector slots = fromMemorySegment(SHORTS, MEMORY, address, ORDER);
    ShortVector time = slots.and(tickMask).max(slots).lanewise(ASHR, tickShift);
    return (time.lt(fromMemorySegment(SHORTS, MEMORY, getRow(FIRST_TICKS, element), ORDER)).toLong()
            & mask)
        != 0;
  }

  /** Marks the events in the time range that are not after all that their state has seen. */
  private void markLateEvents(long address, long end, int element, long mask) {
    int shift = tickShift;
    ShortVector first =
        fromMemorySegment(SHORTS, MEMORY, getRow(FIRST_TICKS, element), ORDER)
            .min((short) (maxCertainTick + 1));
    long lateElements = first.compare(GT, minCertainTick).toLong() & mask;
    ShortVector minCertain = ShortVector.broadcast(SHORTS, minCertainTick);
    ShortVector gapMask = fromMemorySegment(SHORTS, MEMORY, getRow(GAP_MASKS, element), ORDER);
    ShortVector codeMask = fromMemorySegment(SHORTS, MEMORY, getRow(CODE_MASKS, element), ORDER);
    ShortVector code0 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES, element), ORDER);
    ShortVector code1 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 1, element), ORDER);
    ShortVector code2 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 2, element), ORDER);
    ShortVector code3 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 3, element), ORDER);
    ShortVector code4 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 4, element), ORDER);
    ShortVector zero = ShortVector.zero(SHORTS);
    ShortVector ticks = zero;
    ShortVector steps = zero;
    ShortVector firstTicks = zero;
    ShortVector lastTicks = zero;
    long earlyElements;
    do {
      ShortVector slots = fromMemorySegment(SHORTS, MEMORY, address, ORDER);
      ticks = ticks.add(slots.and(gapMask).max(slots));
      ShortVector time = ticks.lanewise(ASHR, shift);
      VectorMask<Short> isEarly = time.lt(first);
      ShortVector code = zero.blend(slots.and(codeMask), isEarly.and(time.compare(GE, minCertain)));
      firstTicks = firstTicks.blend(time, steps.eq(zero));
      lastTicks = lastTicks.blend(time, isEarly);
      steps =
          steps
              .lanewise(OR, (short) 1, code.eq(code0))
              .lanewise(OR, (short) 2, code.eq(code1))
              .lanewise(OR, (short) 4, code.eq(code2))
              .lanewise(OR, (short) 8, code.eq(code3))
              .lanewise(OR, (short) 16, code.eq(code4));
      earlyElements = isEarly.toLong() & lateElements;
      address += POSITION_BYTES;
    } while (earlyElements != 0 && address != end);
    fromMemorySegment(SHORTS, MEMORY, getRow(FLAGS, element), ORDER)
        .or(steps)
        .intoMemorySegment(MEMORY, getRow(FLAGS, element), ORDER);
    steps.intoMemorySegment(MEMORY, getRow(UNCERTAIN_STEPS, element), ORDER);
    firstTicks.intoMemorySegment(MEMORY, getRow(FIRST_UNCERTAIN_TICKS, element), ORDER);
    lastTicks.intoMemorySegment(MEMORY, getRow(LAST_UNCERTAIN_TICKS, element), ORDER);
  }

  /** Marks the events in the ticks of the bounds, and the lanes with a row between them. */
  private void markBounds(long address, long end, int element, long mask, boolean hasEnd) {
    int shift = tickShift;
    ShortVector gapMask = fromMemorySegment(SHORTS, MEMORY, getRow(GAP_MASKS, element), ORDER);
    ShortVector minCertain = ShortVector.broadcast(SHORTS, minCertainTick);
    ShortVector maxCertain =
        fromMemorySegment(SHORTS, MEMORY, getRow(MAX_CERTAIN_TICKS, element), ORDER);
    ShortVector startTick =
        ShortVector.broadcast(SHORTS, minPossibleTick < minCertainTick ? minPossibleTick : -1);
    ShortVector endTick =
        ShortVector.broadcast(SHORTS, maxPossibleTick > maxCertainTick ? maxPossibleTick : -1);
    ShortVector zero = ShortVector.zero(SHORTS);
    ShortVector ticks = zero;
    long elementsWithRows = 0;
    do {
      ShortVector slots = fromMemorySegment(SHORTS, MEMORY, address, ORDER);
      ticks = ticks.add(slots.and(gapMask).max(slots));
      ShortVector time = ticks.lanewise(ASHR, shift);
      long events = slots.lt(zero).toLong() & mask;
      if (rowFlag != 0) {
        elementsWithRows |=
            time.compare(GE, minCertain).and(time.compare(LE, maxCertain)).toLong() & events;
      }
      long elements = time.eq(startTick).or(time.eq(endTick)).toLong() & events;
      if (elements != 0) {
        time.intoMemorySegment(MEMORY, getRow(END_TICKS, element), ORDER);
        markBoundEvents(address, element, elements);
      }
      if (!hasEnd && rowFlag == 0 && (time.lt(minCertain).toLong() & mask) == 0) {
        break;
      }
      address += POSITION_BYTES;
    } while (address != end);
    fromMemorySegment(SHORTS, MEMORY, getRow(FLAGS, element), ORDER)
        .lanewise(OR, rowFlag, VectorMask.fromLong(SHORTS, elementsWithRows))
        .intoMemorySegment(MEMORY, getRow(FLAGS, element), ORDER);
  }

  /** Marks the events of {@code elements} at {@code address}, which are at {@link #END_TICKS}. */
  private void markBoundEvents(long address, int firstElement, long elements) {
    for (; elements != 0; elements &= elements - 1) {
      int offset = Long.numberOfTrailingZeros(elements);
      short code = (short) (NativeMemory.getUnsignedShort(address, offset) & ~tickMask);
      int steps = rowFlag;
      for (int step = 0; step < stepCount; step++) {
        steps |= code == codes[step] ? 1 << step : 0;
      }
      if (steps != 0) {
        long element = vectors + Short.BYTES * (firstElement + offset);
        int tick = NativeMemory.getUnsignedShort(element, END_TICKS * LANE_COUNT);
        int firstStep = tick < minCertainTick ? steps & 1 : 0;
        steps = (steps & STEP_MASK) << BOUND_SHIFT | rowFlag | firstStep;
        int oldSteps = NativeMemory.getUnsignedShort(element, UNCERTAIN_STEPS * LANE_COUNT);
        int firstTick = NativeMemory.getUnsignedShort(element, FIRST_UNCERTAIN_TICKS * LANE_COUNT);
        int lastTick = NativeMemory.getUnsignedShort(element, LAST_UNCERTAIN_TICKS * LANE_COUNT);
        NativeMemory.setShort(element, UNCERTAIN_STEPS * LANE_COUNT, oldSteps | steps);
        NativeMemory.setShort(
            element,
            FIRST_UNCERTAIN_TICKS * LANE_COUNT,
            oldSteps == 0 ? tick : Math.min(firstTick, tick));
        NativeMemory.setShort(element, LAST_UNCERTAIN_TICKS * LANE_COUNT, Math.max(lastTick, tick));
      }
    }
  }

  /**
   * The steps are unrolled, so that their vectors stay in registers. One loop with a branch on the
   * step count is three times slower, because the compiler then allocates the vectors.
   */
  private void matchFiveSteps(long address, long end, int element, boolean isClipped) {
    int shift = tickShift;
    ShortVector gapMask = fromMemorySegment(SHORTS, MEMORY, getRow(GAP_MASKS, element), ORDER);
    ShortVector codeMask = fromMemorySegment(SHORTS, MEMORY, getRow(CODE_MASKS, element), ORDER);
    ShortVector first = fromMemorySegment(SHORTS, MEMORY, getRow(FIRST_TICKS, element), ORDER);
    ShortVector last = fromMemorySegment(SHORTS, MEMORY, getRow(MAX_CERTAIN_TICKS, element), ORDER);
    ShortVector code0 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES, element), ORDER);
    ShortVector code1 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 1, element), ORDER);
    ShortVector code2 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 2, element), ORDER);
    ShortVector code3 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 3, element), ORDER);
    ShortVector code4 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 4, element), ORDER);
    ShortVector start0 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS, element), ORDER);
    ShortVector start1 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 1, element), ORDER);
    ShortVector start2 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 2, element), ORDER);
    ShortVector start3 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 3, element), ORDER);
    ShortVector start4 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 4, element), ORDER);
    ShortVector duration1 = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
    ShortVector duration2 = duration1;
    ShortVector duration3 = duration1;
    ShortVector duration4 = duration1;
    ShortVector zero = ShortVector.zero(SHORTS);
    ShortVector ticks = zero;
    do {
      ShortVector slots = fromMemorySegment(SHORTS, MEMORY, address, ORDER);
      // The slot of an event is negative, and any other is its own number of ticks.
      ticks = ticks.add(slots.and(gapMask).max(slots));
      ShortVector time = ticks.lanewise(ASHR, shift);
      ShortVector code = slots.and(codeMask);
      if (isClipped) {
        code = code.blend(zero, time.lt(first).or(time.compare(GT, last)));
        time = time.max(first);
      }
      start0 = start0.blend(time, code.eq(code0));
      start1 = start1.blend(start0, code.eq(code1));
      start2 = start2.blend(start1, code.eq(code2));
      start3 = start3.blend(start2, code.eq(code3));
      start4 = start4.blend(start3, code.eq(code4));
      duration1 = duration1.min(time.sub(start1));
      duration2 = duration2.min(time.sub(start2));
      duration3 = duration3.min(time.sub(start3));
      duration4 = duration4.min(time.sub(start4));
      address += POSITION_BYTES;
    } while (address != end);
    ticks.lanewise(ASHR, shift).intoMemorySegment(MEMORY, getRow(END_TICKS, element), ORDER);
    start0.intoMemorySegment(MEMORY, getRow(NEW_STARTS, element), ORDER);
    start1.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 1, element), ORDER);
    duration1.intoMemorySegment(MEMORY, getRow(DURATIONS + 1, element), ORDER);
    start2.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 2, element), ORDER);
    duration2.intoMemorySegment(MEMORY, getRow(DURATIONS + 2, element), ORDER);
    start3.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 3, element), ORDER);
    duration3.intoMemorySegment(MEMORY, getRow(DURATIONS + 3, element), ORDER);
    start4.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 4, element), ORDER);
    duration4.intoMemorySegment(MEMORY, getRow(DURATIONS + 4, element), ORDER);
  }

  private void matchThreeSteps(long address, long end, int element, boolean isClipped) {
    int shift = tickShift;
    ShortVector gapMask = fromMemorySegment(SHORTS, MEMORY, getRow(GAP_MASKS, element), ORDER);
    ShortVector codeMask = fromMemorySegment(SHORTS, MEMORY, getRow(CODE_MASKS, element), ORDER);
    ShortVector first = fromMemorySegment(SHORTS, MEMORY, getRow(FIRST_TICKS, element), ORDER);
    ShortVector last = fromMemorySegment(SHORTS, MEMORY, getRow(MAX_CERTAIN_TICKS, element), ORDER);
    ShortVector code0 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES, element), ORDER);
    ShortVector code1 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 1, element), ORDER);
    ShortVector code2 = fromMemorySegment(SHORTS, MEMORY, getRow(CODES + 2, element), ORDER);
    ShortVector start0 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS, element), ORDER);
    ShortVector start1 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 1, element), ORDER);
    ShortVector start2 = fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS + 2, element), ORDER);
    ShortVector duration1 = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
    ShortVector duration2 = duration1;
    ShortVector zero = ShortVector.zero(SHORTS);
    ShortVector ticks = zero;
    do {
      ShortVector slots = fromMemorySegment(SHORTS, MEMORY, address, ORDER);
      ticks = ticks.add(slots.and(gapMask).max(slots));
      ShortVector time = ticks.lanewise(ASHR, shift);
      ShortVector code = slots.and(codeMask);
      if (isClipped) {
        code = code.blend(zero, time.lt(first).or(time.compare(GT, last)));
        time = time.max(first);
      }
      start0 = start0.blend(time, code.eq(code0));
      start1 = start1.blend(start0, code.eq(code1));
      start2 = start2.blend(start1, code.eq(code2));
      duration1 = duration1.min(time.sub(start1));
      duration2 = duration2.min(time.sub(start2));
      address += POSITION_BYTES;
    } while (address != end);
    ticks.lanewise(ASHR, shift).intoMemorySegment(MEMORY, getRow(END_TICKS, element), ORDER);
    start0.intoMemorySegment(MEMORY, getRow(NEW_STARTS, element), ORDER);
    start1.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 1, element), ORDER);
    duration1.intoMemorySegment(MEMORY, getRow(DURATIONS + 1, element), ORDER);
    start2.intoMemorySegment(MEMORY, getRow(NEW_STARTS + 2, element), ORDER);
    duration2.intoMemorySegment(MEMORY, getRow(DURATIONS + 2, element), ORDER);
  }

  /** Adds the steps that were matched and reached, and returns the elements that are uncertain. */
  private long updateFlags(int element) {
    ShortVector zero = ShortVector.zero(SHORTS);
    ShortVector flags =
        fromMemorySegment(SHORTS, MEMORY, getRow(FLAGS, element), ORDER)
            .lanewise(
                OR,
                (short) 1,
                fromMemorySegment(SHORTS, MEMORY, getRow(NEW_STARTS, element), ORDER)
                    .compare(
                        NE, fromMemorySegment(SHORTS, MEMORY, getRow(OLD_STARTS, element), ORDER)));
    ShortVector possibleSteps = zero;
    int step = 1;
    do {
      ShortVector durations =
          fromMemorySegment(SHORTS, MEMORY, getRow(DURATIONS + step, element), ORDER);
      flags =
          flags
              .lanewise(
                  OR,
                  (short) (1 << step),
                  fromMemorySegment(SHORTS, MEMORY, getRow(NEW_STARTS + step, element), ORDER)
                      .compare(
                          NE,
                          fromMemorySegment(
                              SHORTS, MEMORY, getRow(OLD_STARTS + step, element), ORDER)))
              .lanewise(
                  OR, (short) (1 << REACHED_SHIFT << step), durations.compare(LE, certainWindow));
      possibleSteps =
          possibleSteps.lanewise(OR, (short) (1 << step), durations.compare(LE, possibleWindow));
    } while (++step != stepCount);
    flags.intoMemorySegment(MEMORY, getRow(FLAGS, element), ORDER);
    ShortVector nearSteps = possibleSteps.and(flags.lanewise(ASHR, REACHED_SHIFT).not());
    VectorMask<Short> isNear = nearSteps.compare(NE, zero);
    ShortVector steps =
        fromMemorySegment(SHORTS, MEMORY, getRow(UNCERTAIN_STEPS, element), ORDER).or(nearSteps);
    steps.intoMemorySegment(MEMORY, getRow(UNCERTAIN_STEPS, element), ORDER);
    fromMemorySegment(SHORTS, MEMORY, getRow(FIRST_UNCERTAIN_TICKS, element), ORDER)
        .blend(zero, isNear)
        .intoMemorySegment(MEMORY, getRow(FIRST_UNCERTAIN_TICKS, element), ORDER);
    fromMemorySegment(SHORTS, MEMORY, getRow(LAST_UNCERTAIN_TICKS, element), ORDER)
        .blend(fromMemorySegment(SHORTS, MEMORY, getRow(END_TICKS, element), ORDER), isNear)
        .intoMemorySegment(MEMORY, getRow(LAST_UNCERTAIN_TICKS, element), ORDER);
    return steps.compare(NE, zero).toLong();
  }

  private void storeStates(int element) {
    int field = 0;
    do {
      storeField(field, element, NEW_STARTS + 2 * field, baseTick, NEW_STARTS + 2 * field + 1);
    } while (++field != startFieldCount);
    fromMemorySegment(SHORTS, MEMORY, getRow(END_TICKS, element), ORDER)
        .min(maxPossibleTick)
        .max(fromMemorySegment(SHORTS, MEMORY, getRow(LAST_TICKS, element), ORDER))
        .intoMemorySegment(MEMORY, getRow(LAST_TICKS, element), ORDER);
    storeField(FLAGS_FIELD, element, FLAGS, (short) 0, LAST_TICKS);
  }

  /**
   * The halves of the field are {@code lowRow} plus {@code lowBase}, and ticks of {@code highRow}.
   */
  private void storeField(int field, int element, int lowRow, short lowBase, int highRow) {
    IntVector low =
        fromMemorySegment(SHORTS, MEMORY, getRow(lowRow, element), ORDER)
            .add(lowBase)
            .reinterpretAsInts();
    IntVector high =
        fromMemorySegment(SHORTS, MEMORY, getRow(highRow, element), ORDER)
            .add(baseTick)
            .reinterpretAsInts();
    int index = getField(field, element);
    low.and(0xffff).or(high.lanewise(LSHL, Short.SIZE)).intoArray(fields, index);
    low.lanewise(LSHR, Short.SIZE).or(high.and(~0xffff)).intoArray(fields, index + HALF_COUNT);
  }

  /** Returns the index of the field of the lane at the even {@code element}. */
  private static int getField(int field, int element) {
    return field * LANE_COUNT + element / 2;
  }

  private long getRow(int row, int element) {
    return vectors + (long) POSITION_BYTES * row + Short.BYTES * element;
  }
}
