package io.loglake.scan.funnel;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lane path, which matches every event of the time range in the {@link LaneIndex}. It counts
 * time in its own ticks, which are at least as long as those of each index.
 */
final class LaneFunnel implements ShardFunnel {
  /** A window and two intervals may have this many ticks, which leaves some of 15 bits spare. */
  static final int MAX_TICK_COUNT = 32_000;

  /** With a shorter window, the rounding would leave too many chains uncertain. */
  private static final int MIN_WINDOW_TICKS = 4;

  /** The ticks before the earliest possible start of a chain. */
  private static final int ORIGIN_MARGIN_TICKS = 2 * LaneMatcher.MIN_TICK;

  final KeyOrdinals ordinals;

  /** The column that the steps test. */
  final int fieldId;

  /** The code of each step as in a slot, or -1 if no row satisfies it. */
  final int[] stepCodes;

  /** Whether a lane must have one run, because of groups or conditions. */
  final boolean needsRunLanes;

  /** The index of the segments that have no intervals here. */
  final ChainBinder.@Nullable Binding chains;

  /** The origin of the states that start from {@link #chains}, and its epoch. */
  long chainOrigin;

  int chainEpoch;

  /** The intervals that overlap the time range, in the order that leaves the fewest late events. */
  final List<Interval> intervals = new ArrayList<>();

  /** The base-2 logarithm of the milliseconds of a tick. */
  int tickShift;

  /** The query's window, or a shorter one that no chain exceeds. */
  long windowMillis;

  private final FunnelQuery query;
  private final LaneScan scan;
  private @Nullable SegmentReader boundReader;
  private long laneCount;

  /** The least of the indexes, whose counts are powers of 2. */
  private int partCount = BucketParts.COUNT;

  private int nextPart;
  private boolean isPartEmpty;

  /**
   * @param selectedRuns the runs that pass the conditions, or null for all
   */
  record Segment(SegmentReader reader, LaneIndex index, long @Nullable [] selectedRuns) {}

  /** An interval of a segment. */
  static final class Interval {
    final Segment segment;
    final int number;
    final long baseMillis;
    final long endMillis;

    /** Where the interval starts, in ticks after its origin. */
    int baseTick;

    /** The origin, in ticks after that of the initial state. */
    int epoch;

    /** The tile flags that keep a tile from continuing the chains of its units. */
    int unorderedFlags;

    /** The tiles and lanes that {@link LaneScan} has selected in the current part, up to this. */
    int endTile;

    int endLane;

    /** The end of the interval, or the earlier time at which its segment has ended. */
    private final long orderMillis;

    private final int tileCount;

    private Interval(Segment segment, int number) {
      this.segment = segment;
      this.number = number;
      LaneIndex index = segment.index;
      baseMillis = index.getBaseMillis(number);
      endMillis = baseMillis + (1L << index.intervalShift);
      orderMillis = baseMillis < index.endMillis ? Math.min(endMillis, index.endMillis) : endMillis;
      tileCount = index.getFirstTile(number, BucketParts.COUNT) - index.getFirstTile(number, 0);
    }

    /** The late rows of a newer segment follow the far more numerous rows of an older one. */
    private int compareOrder(Interval other) {
      return orderMillis != other.orderMillis
          ? Long.compare(orderMillis, other.orderMillis)
          : Integer.compare(other.tileCount, tileCount);
    }
  }

  private LaneFunnel(
      FunnelQuery query,
      KeyOrdinals ordinals,
      int fieldId,
      int[] stepCodes,
      boolean needsRunLanes,
      ChainBinder.@Nullable Binding chains,
      LaneScan scan) {
    this.query = query;
    this.ordinals = ordinals;
    this.fieldId = fieldId;
    this.stepCodes = stepCodes;
    this.needsRunLanes = needsRunLanes;
    this.scan = scan;
    this.chains = chains;
  }

  /** Returns null if the ticks of {@code segments} are too long for the window. */
  static @Nullable LaneFunnel tryCreate(
      FunnelQuery query,
      KeyOrdinals ordinals,
      List<Segment> segments,
      int fieldId,
      int[] stepCodes,
      boolean needsRunLanes,
      ChainBinder.@Nullable Binding chains,
      LaneScan scan) {
    LaneFunnel funnel =
        new LaneFunnel(query, ordinals, fieldId, stepCodes, needsRunLanes, chains, scan);
    segments.forEach(funnel::addIntervals);
    funnel.intervals.sort(Interval::compareOrder);
    return funnel.intervals.isEmpty() || funnel.tryAssignTicks() ? funnel : null;
  }

  private void addIntervals(Segment segment) {
    LaneIndex index = segment.index;
    partCount = Math.min(partCount, index.partCount);
    for (int number = index.findInterval(query.minTime);
        number < index.intervalCount && index.getBaseMillis(number) <= query.maxTime;
        number++) {
      Interval interval = new Interval(segment, number);
      intervals.add(interval);
      laneCount += (long) LaneIndex.LANE_COUNT * interval.tileCount;
    }
  }

  /**
   * An interval lies within the longest one's length of its {@code orderMillis}, so an origin that
   * follows those times is a window before it and all later ones.
   */
  private boolean tryAssignTicks() {
    long longestMillis = 0;
    for (Interval interval : intervals) {
      longestMillis = Math.max(longestMillis, interval.endMillis - interval.baseMillis);
      tickShift = Math.max(tickShift, interval.segment.index.tickShift);
    }
    long firstMillis = intervals.getFirst().orderMillis;
    long chainMillis = chains == null ? firstMillis : chains.index().getEndMillis();
    firstMillis = Math.min(firstMillis, chainMillis);
    long spanMillis = Math.max(intervals.getLast().orderMillis, chainMillis) - firstMillis;
    windowMillis =
        chains != null
            ? query.windowMillis
            : Math.min(query.windowMillis, 2 * (spanMillis + 2 * longestMillis));
    while ((windowMillis + 2 * longestMillis) >> tickShift > MAX_TICK_COUNT
        || spanMillis >> tickShift > Integer.MAX_VALUE / 2) {
      tickShift++;
    }
    long marginMillis = longestMillis + windowMillis + ((long) ORIGIN_MARGIN_TICKS << tickShift);
    long initialOrigin = (firstMillis - marginMillis) >> tickShift;
    chainOrigin = (chainMillis - marginMillis) >> tickShift;
    chainEpoch = (int) (chainOrigin - initialOrigin);
    // The permutations of the codes at one time lack the chains that return to a code.
    int unorderedFlags = LaneIndex.UNORDERED | (hasReturningSteps() ? LaneIndex.HAS_TIES : 0);
    for (Interval interval : intervals) {
      boolean precedesChains = interval.baseMillis < chainMillis - longestMillis;
      long orderMillis =
          precedesChains ? interval.orderMillis : Math.max(interval.orderMillis, chainMillis);
      long origin = (orderMillis - marginMillis) >> tickShift;
      interval.epoch = (int) (origin - initialOrigin);
      interval.baseTick = (int) ((interval.baseMillis >> tickShift) - origin);
      // Each tile has a lane, so it has one of all flags.
      interval.unorderedFlags = precedesChains ? -1 : unorderedFlags;
    }
    return windowMillis >> tickShift >= MIN_WINDOW_TICKS;
  }

  private boolean hasReturningSteps() {
    for (int step = 2; step < stepCodes.length; step++) {
      for (int earlier = 0; earlier < step && stepCodes[step] != stepCodes[step - 1]; earlier++) {
        if (stepCodes[earlier] == stepCodes[step]) {
          return true;
        }
      }
    }
    return false;
  }

  /** Makes the query's groupings read {@code segment}. */
  void bindGroupings(Segment segment) {
    if (!segment.reader.equals(boundReader)) {
      boundReader = segment.reader;
      query.bindGroupings(ordinals, segment.reader);
    }
  }

  @Override
  public long getSelectedCount() {
    return laneCount;
  }

  /** Stops at the last end of a part of the indexes up to {@code endPart}. */
  @Override
  public UnitResults computePart(int endPart) {
    int firstPart = nextPart;
    nextPart = endPart - endPart % (BucketParts.COUNT / partCount);
    isPartEmpty = firstPart == nextPart;
    if (isPartEmpty) {
      return UnitResults.EMPTY;
    }
    return scan.computeLevels(this, firstPart, nextPart);
  }

  @Override
  public int getPartSize() {
    return isPartEmpty ? 0 : scan.getLaneCount();
  }
}
