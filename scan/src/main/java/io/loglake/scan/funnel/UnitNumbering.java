package io.loglake.scan.funnel;

/**
 * Numbers the units of {@link PartRanges} from 0. Every range stores its index in the slot of its
 * hash, where the lowest index remains. A range whose slot then has a range of another unit repeats
 * this with another hash. So no loop probes or branches, and the table is never cleared.
 */
final class UnitNumbering {
  /** The table has 4 to 8 slots a range while it fits the CPU cache, and otherwise 1 to 2. */
  private static final int MAX_SPARSE_TABLE_BITS = 16;

  private static final int ORDINAL_MULTIPLIER = 0x9e3779b1;
  private static final int OUTPUT_MULTIPLIER = 0x85ebca77;
  private static final int HIDDEN_MULTIPLIER = 0xc2b2ae3d;

  private final FunnelContext context;
  private final PartRanges ranges;
  private int[] table = new int[0];
  private int[] collisions = new int[0];

  UnitNumbering(FunnelContext context, PartRanges ranges) {
    this.context = context;
    this.ranges = ranges;
  }

  /**
   * Fills {@link PartRanges#units} and returns the number of units. The ordinals and output groups
   * of the ranges are replaced by those of the units.
   */
  int numberUnits() {
    int count = ranges.count;
    int countBits = StepMasks.getBitLength(count);
    int tableBits = Math.max(countBits, Math.min(countBits + 2, MAX_SPARSE_TABLE_BITS));
    table = context.memory.grow(table, 1L << tableBits);
    collisions = context.memory.grow(collisions, count + 1L);
    // PartRanges.units holds each range's slot, then the first range of its unit, then its unit.
    computeSlots(count, Integer.SIZE - tableBits);
    claimSlots(count);
    readSlots(count);
    int collisionCount = listCollisions(count);
    for (int seed = ORDINAL_MULTIPLIER; collisionCount > 0; seed *= OUTPUT_MULTIPLIER) {
      claimOtherSlots(collisionCount, seed, Integer.SIZE - tableBits);
      collisionCount = readOtherSlots(collisionCount);
    }
    return assignUnits(count);
  }

  private void computeSlots(int count, int shift) {
    int[] slots = ranges.units;
    int[] ordinals = ranges.ordinals;
    int[] outputGroups = ranges.outputGroups;
    int[] hiddenGroups = ranges.hiddenGroups;
    for (int range = 0; range < count; range++) {
      slots[range] =
          (ordinals[range] * ORDINAL_MULTIPLIER
                  + outputGroups[range] * OUTPUT_MULTIPLIER
                  + hiddenGroups[range] * HIDDEN_MULTIPLIER)
              >>> shift;
    }
  }

  private void claimSlots(int count) {
    int[] slots = ranges.units;
    for (int range = count - 1; range >= 0; range--) {
      table[slots[range]] = range;
    }
  }

  private void readSlots(int count) {
    int[] units = ranges.units;
    for (int range = 0; range < count; range++) {
      units[range] = table[units[range]];
    }
  }

  private int listCollisions(int count) {
    int collisionCount = 0;
    for (int range = 0; range < count; range++) {
      int isCollision = testCollision(range);
      collisions[collisionCount] = range;
      collisionCount += isCollision;
    }
    return collisionCount;
  }

  private void claimOtherSlots(int collisionCount, int seed, int shift) {
    for (int index = collisionCount - 1; index >= 0; index--) {
      int range = collisions[index];
      int hash = Integer.rotateLeft(ranges.ordinals[range] * seed, 16) + ranges.outputGroups[range];
      int slot =
          ((Integer.rotateLeft(hash * seed, 16) + ranges.hiddenGroups[range]) * seed) >>> shift;
      ranges.units[range] = slot;
      table[slot] = range;
    }
  }

  private int readOtherSlots(int collisionCount) {
    int remainingCount = 0;
    for (int index = 0; index < collisionCount; index++) {
      int range = collisions[index];
      collisions[remainingCount] = range;
      ranges.units[range] = table[ranges.units[range]];
      remainingCount += testCollision(range);
    }
    return remainingCount;
  }

  /** Returns 1 if {@code range} has found a range of another unit in its slot, else 0. */
  private int testCollision(int range) {
    int first = ranges.units[range];
    return StepMasks.testNonZero(
        (ranges.ordinals[first] ^ ranges.ordinals[range])
            | (ranges.outputGroups[first] ^ ranges.outputGroups[range])
            | (ranges.hiddenGroups[first] ^ ranges.hiddenGroups[range]));
  }

  private int assignUnits(int count) {
    int[] units = ranges.units;
    int[] ordinals = ranges.ordinals;
    int[] outputGroups = ranges.outputGroups;
    int[] unitByFirstRange = collisions;
    int unitCount = 0;
    for (int range = 0; range < count; range++) {
      unitByFirstRange[range] = unitCount;
      ordinals[unitCount] = ordinals[range];
      outputGroups[unitCount] = outputGroups[range];
      unitCount += 1 - StepMasks.testLess(units[range], range);
    }
    for (int range = 0; range < count; range++) {
      units[range] = unitByFirstRange[units[range]];
    }
    return unitCount;
  }
}
