package io.loglake.scan;

import java.util.Arrays;

/**
 * What is known about the funnels of one shard. An entity is one output row: a key, or a key and a
 * group. Its state is one word that only gains bits: the steps that its rows may satisfy, which
 * bound its level from above, and its rank in unary. A rank is 0 until the entity is known to have
 * a row, and then one more than a level that it reaches. Reused between shards and queries.
 */
final class FunnelState {
  static final int MAX_STEP_COUNT = 30;

  /** Set on the states of {@link #entities}. */
  static final long LISTED = 1L << 63;

  /** Indexed by entity, which is the key's ordinal unless there are groups. */
  long[] states = new long[0];

  /** Per entity of a funnel with groups, the result of {@link #packKey}. */
  long[] keys = new long[0];

  /** The entities with a state. */
  int[] entities = new int[1];

  int entityCount;

  /** Returns the number of leading steps in the bit mask {@code steps}. */
  static int countLeadingSteps(int steps) {
    return Integer.numberOfTrailingZeros(~steps);
  }

  static int getRank(long state) {
    return Integer.bitCount((int) (state >>> Integer.SIZE) & Integer.MAX_VALUE);
  }

  /** Returns -1 for an entity without rows. */
  static int getLevel(long state) {
    return getRank(state) - 1;
  }

  static long encodeRank(int rank) {
    return ((1L << rank) - 1) << Integer.SIZE;
  }

  /** Returns 1 if the entity has rows and its level is below its upper bound, else 0. */
  static int isUndecided(long state) {
    return (getLevel(state) - countLeadingSteps((int) state)) >>> 31 & (int) (state >>> 32);
  }

  static long packKey(int ordinal, int group) {
    return (long) group << Integer.SIZE | ordinal;
  }

  static int getGroup(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  /** Counts the entities in {@code counts[group * rankCount + rank]}. */
  void countRanks(boolean hasGroups, int rankCount, long[] counts) {
    for (int index = 0; index < entityCount; index++) {
      int entity = entities[index];
      counts[(hasGroups ? getGroup(keys[entity]) * rankCount : 0) + getRank(states[entity])]++;
    }
  }

  void clear() {
    for (int index = 0; index < entityCount; index++) {
      states[entities[index]] = 0;
    }
    entityCount = 0;
  }

  void ensureEntities(int entityLimit) {
    if (states.length < entityLimit) {
      states = Arrays.copyOf(states, entityLimit + entityLimit / 4);
      entities = Arrays.copyOf(entities, states.length + 1);
    }
  }

  long getSizeBytes() {
    return 12L * states.length + 8L * keys.length;
  }
}
