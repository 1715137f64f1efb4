package io.loglake.scan.funnel;

import io.loglake.scan.funnel.LaneFunnel.Interval;

/**
 * Computes the levels of all units of a part from the {@link LaneIndex} of each segment, interval
 * by interval. The few units that an uncertain event may raise then read their rows. Its buffers
 * are reused between shards and queries.
 */
final class LaneScan {
  /** The states of this many lanes are loaded into the CPU cache at once. */
  private static final int PREFETCHED_LANE_COUNT = 256;

  private final FunnelContext context;
  private final FunnelUnits units;
  private final ChainScan chainScan;
  private final LaneUnits lanes;
  private final LaneStates states;
  private final UncertainUnits uncertainUnits;
  private final LaneMatcher matcher = new LaneMatcher();

  /** The tiles of the part, each with a bit for its selected lanes. */
  private int[] tiles = new int[0];

  private int[] laneMasks = new int[0];
  private int tileCount;

  /** The other paths may use {@code units} and {@code events} between calls. */
  LaneScan(FunnelContext context, FunnelUnits units, UnitEvents events, ChainScan chainScan) {
    this.context = context;
    this.units = units;
    this.chainScan = chainScan;
    lanes = new LaneUnits(context, units);
    states = new LaneStates(context);
    uncertainUnits = new UncertainUnits(context, units, lanes, states, events);
  }

  /** Returns the units of {@code firstPart..endPart} of {@link BucketParts}. */
  UnitResults computeLevels(LaneFunnel funnel, int firstPart, int endPart) {
    FunnelQuery query = context.getQuery();
    lanes.count = 0;
    tileCount = 0;
    for (Interval interval : funnel.intervals) {
      selectLanes(funnel, interval, firstPart, endPart);
    }
    units.clear(funnel.ordinals.getLimit());
    lanes.numberUnits(funnel.ordinals.getLimit());
    states.resetStates(units.count);
    uncertainUnits.clear();
    if (funnel.chains != null) {
      chainScan.seedStates(funnel, funnel.chains, units, states, uncertainUnits);
    }
    matcher.setFunnel(funnel, query.impliedConditions.isEmpty());
    int firstTile = 0;
    int firstLane = 0;
    for (Interval interval : funnel.intervals) {
      if (interval.endTile > firstTile) {
        context.checkCanceled();
        matcher.setInterval(funnel, interval, query.minTime, query.maxTime);
        matchTiles(funnel, interval, firstTile, firstLane);
      }
      firstTile = interval.endTile;
      firstLane = interval.endLane;
    }
    states.writeLevels(units.levels);
    uncertainUnits.raiseLevels(funnel);
    return units.getResults();
  }

  /** Returns the number of lanes that the last call read. */
  int getLaneCount() {
    return lanes.count;
  }

  private void selectLanes(LaneFunnel funnel, Interval interval, int firstPart, int endPart) {
    FunnelQuery query = context.getQuery();
    LaneIndex index = interval.segment.index();
    long[] selectedRuns = interval.segment.selectedRuns();
    int skippedFlags = funnel.needsRunLanes ? LaneIndex.MERGED : 0;
    long minTick = (query.minTime - interval.baseMillis) >> index.tickShift;
    long maxTick = (query.maxTime - interval.baseMillis) >> index.tickShift;
    int tile = index.getFirstTile(interval.number, firstPart);
    int endTile = index.getFirstTile(interval.number, endPart);
    int firstLane = lanes.count;
    lanes.reserveTiles(endTile - tile);
    tiles = context.memory.grow(tiles, (long) tileCount + endTile - tile);
    laneMasks = context.memory.grow(laneMasks, tiles.length);
    for (; tile < endTile; tile++) {
      if ((index.getFlags(tile) & skippedFlags) == 0
          && index.getMaxTick(tile) >= minTick
          && index.getMinTick(tile) <= maxTick) {
        int laneMask =
            selectedRuns == null
                ? lanes.addAllLanes(index, tile)
                : lanes.addSelectedLanes(index, tile, selectedRuns);
        tiles[tileCount] = tile;
        laneMasks[tileCount] = laneMask;
        tileCount += StepMasks.testNonZero(laneMask);
      }
    }
    if (query.isGrouped() && lanes.count > firstLane) {
      funnel.bindGroupings(interval.segment);
      lanes.findGroups(index, firstLane);
    }
    interval.endTile = tileCount;
    interval.endLane = lanes.count;
  }

  private void matchTiles(LaneFunnel funnel, Interval interval, int firstTile, int firstLane) {
    for (int position = firstTile, lane = firstLane, prefetchEnd = lane;
        position < interval.endTile;
        lane += Integer.bitCount(laneMasks[position++])) {
      if (lane + LaneIndex.LANE_COUNT > prefetchEnd) {
        int from = prefetchEnd;
        prefetchEnd = Math.min(interval.endLane, from + PREFETCHED_LANE_COUNT);
        states.prefetchStates(lanes.units, from, prefetchEnd);
      }
      matchTile(funnel, interval, tiles[position], lane, laneMasks[position]);
    }
  }

  private void matchTile(LaneFunnel funnel, Interval interval, int tile, int first, int laneMask) {
    LaneIndex index = interval.segment.index();
    boolean isOrdered = (index.getFlags(tile) & interval.unorderedFlags) == 0;
    if (isOrdered) {
      states.loadStates(lanes.units, first, laneMask, matcher.fields);
    } else {
      matcher.clearStates();
    }
    int uncertainLanes = matcher.matchTile(index, tile, laneMask);
    if (isOrdered) {
      states.storeStates(lanes.units, first, laneMask, matcher.fields, interval.epoch);
    } else {
      addUnorderedLanes(interval, first, laneMask);
    }
    long baseTick = interval.baseMillis >> funnel.tickShift;
    for (; uncertainLanes != 0; uncertainLanes &= uncertainLanes - 1) {
      int lane = Integer.numberOfTrailingZeros(uncertainLanes);
      uncertainUnits.addEvents(
          lanes.units[first + Integer.bitCount(laneMask & ~(-1 << lane))],
          matcher.getUncertainSteps(lane),
          (baseTick + matcher.getFirstUncertainTick(lane)) << funnel.tickShift,
          ((baseTick + matcher.getLastUncertainTick(lane) + 1) << funnel.tickShift) - 1);
    }
  }

  /**
   * Their chains count toward the level but are not continued, so all their events are uncertain.
   */
  private void addUnorderedLanes(Interval interval, int first, int laneMask) {
    for (; laneMask != 0; laneMask &= laneMask - 1) {
      int unit = lanes.units[first++];
      int flags = matcher.getFlags(Integer.numberOfTrailingZeros(laneMask));
      states.addFlags(unit, flags);
      uncertainUnits.addEvents(
          unit, flags & LaneMatcher.STEP_MASK, interval.baseMillis, interval.endMillis - 1);
    }
  }
}
