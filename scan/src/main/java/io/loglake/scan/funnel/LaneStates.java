package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.LaneIndex.LANE_COUNT;
import static io.loglake.scan.funnel.LaneMatcher.EPOCH_FIELD;
import static io.loglake.scan.funnel.LaneMatcher.FIELD_COUNT;
import static io.loglake.scan.funnel.LaneMatcher.FLAGS_FIELD;
import static io.loglake.scan.funnel.LaneMatcher.MAX_STEP_COUNT;
import static io.loglake.scan.funnel.LaneMatcher.REACHED_SHIFT;
import static io.loglake.scan.funnel.LaneMatcher.STEP_MASK;

import io.loglake.cache.block.Prefetcher;
import java.util.Arrays;

/** The {@link LaneMatcher} state of each unit of a part. */
final class LaneStates {
  /** The index of the last tick among the shorts of a state. */
  static final int LAST_TICK = 2 * FLAGS_FIELD + 1;

  /** Above the flags of the matcher are the steps of the unit's uncertain events. */
  private static final int UNCERTAIN_SHIFT = REACHED_SHIFT + MAX_STEP_COUNT;

  private static final byte[] LEVEL_BY_FLAGS = new byte[1 << UNCERTAIN_SHIFT];

  static {
    for (int flags = 0; flags < LEVEL_BY_FLAGS.length; flags++) {
      int reachedSteps = (flags >>> REACHED_SHIFT & ~1) | (flags & 1);
      LEVEL_BY_FLAGS[flags] =
          (byte) (StepMasks.getBitLength(reachedSteps) + StepMasks.testNonZero(flags) - 1);
    }
  }

  private final FunnelContext context;

  /** At {@code unit * FIELD_COUNT + field}. The initial state is all zeros. */
  private int[] states = new int[0];

  private int count;

  LaneStates(FunnelContext context) {
    this.context = context;
  }

  /** Gives {@code unitCount} units the initial state. */
  void resetStates(int unitCount) {
    states = context.memory.grow(states, (long) FIELD_COUNT * unitCount);
    Arrays.fill(states, 0, FIELD_COUNT * unitCount, 0);
    count = unitCount;
  }

  /**
   * Copies the states of {@code units}, from {@code index} on, to the lanes of {@code laneMask}.
   */
  void loadStates(int[] units, int index, int laneMask, int[] fields) {
    if (laneMask == -1) {
      // The compiler unrolls this loop, and drops its checks of the indexes of fields.
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        loadState(units[index + lane], lane, fields);
      }
      return;
    }
    for (; laneMask != 0; laneMask &= laneMask - 1) {
      loadState(units[index++], Integer.numberOfTrailingZeros(laneMask), fields);
    }
  }

  private void loadState(int unit, int lane, int[] fields) {
    int first = unit * FIELD_COUNT;
    fields[lane] = states[first];
    fields[LANE_COUNT + lane] = states[first + 1];
    fields[FLAGS_FIELD * LANE_COUNT + lane] = states[first + FLAGS_FIELD];
    fields[EPOCH_FIELD * LANE_COUNT + lane] = states[first + EPOCH_FIELD];
  }

  /** The inverse of {@link #loadStates}, for the interval with {@code epoch}. */
  void storeStates(int[] units, int index, int laneMask, int[] fields, int epoch) {
    if (laneMask == -1) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        storeState(units[index + lane], lane, fields, epoch);
      }
      return;
    }
    for (; laneMask != 0; laneMask &= laneMask - 1) {
      storeState(units[index++], Integer.numberOfTrailingZeros(laneMask), fields, epoch);
    }
  }

  private void storeState(int unit, int lane, int[] fields, int epoch) {
    int first = unit * FIELD_COUNT;
    states[first] = fields[lane];
    states[first + 1] = fields[LANE_COUNT + lane];
    states[first + FLAGS_FIELD] = fields[FLAGS_FIELD * LANE_COUNT + lane];
    states[first + EPOCH_FIELD] = epoch;
  }

  /** Sets a tick of the state of {@code unit}: the start of a step, or {@link #LAST_TICK}. */
  void setTick(int unit, int index, int tick) {
    states[unit * FIELD_COUNT + index / 2] |= tick << index % 2 * Short.SIZE;
  }

  void setEpoch(int unit, int epoch) {
    states[unit * FIELD_COUNT + EPOCH_FIELD] = epoch;
  }

  /** Returns the level of a state with {@code flags}, without its uncertain chains. */
  static int getLevel(int flags) {
    return LEVEL_BY_FLAGS[flags & LEVEL_BY_FLAGS.length - 1];
  }

  /** Loads the states of {@code units[from..to)} into the CPU cache. */
  void prefetchStates(int[] units, int from, int to) {
    int sum = 0;
    for (int index = from; index < to; index++) {
      sum += states[units[index] * FIELD_COUNT];
    }
    Prefetcher.keepLoads(sum);
  }

  void addFlags(int unit, int flags) {
    states[unit * FIELD_COUNT + FLAGS_FIELD] |= flags;
  }

  void addUncertainSteps(int unit, int steps) {
    addFlags(unit, (steps & STEP_MASK) << UNCERTAIN_SHIFT);
  }

  /** Returns the steps that the rows of {@code unit} may satisfy. */
  int getPossibleSteps(int unit) {
    int flags = states[unit * FIELD_COUNT + FLAGS_FIELD];
    return (flags | flags >>> UNCERTAIN_SHIFT) & STEP_MASK;
  }

  /** Writes the level of each unit without its uncertain chains. */
  void writeLevels(int[] levels) {
    for (int unit = 0; unit < count; unit++) {
      levels[unit] = getLevel(states[unit * FIELD_COUNT + FLAGS_FIELD]);
    }
  }
}
