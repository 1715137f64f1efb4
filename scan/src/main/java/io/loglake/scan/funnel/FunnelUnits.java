package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The units of one part, numbered from 0, with the bounds of their levels. */
final class FunnelUnits {
  /** The level of a unit for which no selected row is known. */
  static final int ABSENT = -1;

  private static final int MIN_SLOT_COUNT = 1024;

  int count;
  int[] ordinals = new int[0];

  /** The output group in the low half and the hidden group in the high half, if there are any. */
  long[] groups = new long[0];

  /** The length of the longest chain found so far, or {@link #ABSENT}. */
  int[] levels = new int[0];

  /** The steps that the unit's rows may satisfy, which bound its level from above. */
  int[] possibleSteps = new int[0];

  /**
   * The number of listed runs, plus one for each whose chains may not be in row order. Below 2,
   * {@link RunChains} finds every chain of those runs.
   */
  int[] runWeights = new int[0];

  /** The steps of the rows that were read. */
  int[] seenSteps = new int[0];

  /** The step times or the state, if the query needs either. */
  @Nullable Object[] eventResults = new Object[0];

  private final FunnelContext context;
  private int[] outputGroups = new int[0];

  /** Both tables store {@code base + unit}, so raising the base empties them. */
  private int base = 1;

  private int[] unitByOrdinal = new int[0];
  private int[] slots = new int[0];
  private int slotCount;
  private final int[] batchOrdinals = new int[UnitSplitter.MAX_ROW_COUNT];
  private final int[] batchSlots = new int[UnitSplitter.MAX_ROW_COUNT];

  /** The elements from {@link #count} up to this index are in their initial state. */
  private int initializedCount;

  FunnelUnits(FunnelContext context) {
    this.context = context;
  }

  static long packGroups(int outputGroup, int hiddenGroup) {
    return (long) hiddenGroup << Integer.SIZE | outputGroup;
  }

  /** Removes all units. The ordinals of the next ones are below {@code ordinalLimit}. */
  void clear(int ordinalLimit) {
    emptyTables();
    slotCount = Math.min(slotCount, computeSlotCount(count));
    Arrays.fill(eventResults, 0, Math.min(count, eventResults.length), null);
    count = 0;
    initializedCount = 0;
    if (!context.getQuery().isGrouped()) {
      unitByOrdinal = context.memory.grow(unitByOrdinal, ordinalLimit);
    }
  }

  /** Must precede the addition of up to {@code additionalCount} units. */
  void reserveUnits(int additionalCount) {
    int capacity = count + additionalCount + 1;
    if (capacity > initializedCount) {
      MemoryAccount memory = context.memory;
      ordinals = memory.grow(ordinals, capacity);
      groups = memory.grow(groups, capacity);
      levels = memory.grow(levels, capacity);
      possibleSteps = memory.grow(possibleSteps, capacity);
      seenSteps = memory.grow(seenSteps, capacity);
      runWeights = memory.grow(runWeights, capacity);
      Arrays.fill(runWeights, initializedCount, capacity, 0);
      Arrays.fill(levels, initializedCount, capacity, ABSENT);
      Arrays.fill(possibleSteps, initializedCount, capacity, 0);
      Arrays.fill(seenSteps, initializedCount, capacity, 0);
      initializedCount = capacity;
    }
    if (context.getQuery().isGrouped() && slotCount < computeSlotCount(capacity)) {
      slots = context.memory.grow(slots, computeSlotCount(capacity));
      slotCount = computeSlotCount(capacity);
      emptyTables();
      for (int unit = 0; unit < count; unit++) {
        slots[findSlot(ordinals[unit], groups[unit])] = base + unit;
      }
    }
  }

  /** Finds or adds the units of {@code runs[from..to)} in a funnel without groups. */
  void addKeys(long runOrdinals, int[] runs, int from, int to, int[] units) {
    for (int start = from; start < to; start += batchOrdinals.length) {
      int length = Math.min(batchOrdinals.length, to - start);
      readOrdinals(runOrdinals, runs, start, length);
      addBatchKeys(length, units, start);
    }
  }

  private void addBatchKeys(int length, int[] units, int from) {
    count = claimSlots(unitByOrdinal, batchOrdinals, length, units, from);
    // In claimSlots, this store would delay each load from the table.
    for (int index = 0; index < length; index++) {
      ordinals[units[from + index]] = batchOrdinals[index];
    }
  }

  private void readOrdinals(long runOrdinals, int[] runs, int from, int length) {
    int ordinalMask = context.getQuery().keyPosition < 0 ? 0 : -1;
    for (int index = 0; index < length; index++) {
      batchOrdinals[index] = NativeMemory.getInt(runOrdinals, runs[from + index]) & ordinalMask;
    }
  }

  /**
   * Finds or adds the units of {@code runs[from..to)}, whose groups start at {@code runGroups[0]}.
   */
  void addUnits(long runOrdinals, int[] runs, int from, int to, long[] runGroups, int[] units) {
    FunnelQuery query = context.getQuery();
    if (!query.isGrouped()) {
      addKeys(runOrdinals, runs, from, to, units);
      return;
    }
    readOrdinals(runOrdinals, runs, from, to - from);
    addBatchUnits(to - from, runGroups, units, from);
  }

  /**
   * Replaces the key ordinals {@code units[from..to)} by their units, as {@link #addUnits} does.
   */
  void replaceOrdinals(int[] units, int from, int to, long[] batchGroups) {
    System.arraycopy(units, from, batchOrdinals, 0, to - from);
    if (context.getQuery().isGrouped()) {
      addBatchUnits(to - from, batchGroups, units, from);
    } else {
      addBatchKeys(to - from, units, from);
    }
  }

  /**
   * Makes the {@code unitCount} bits of {@code cells} the units, in place of any other additions.
   * Each output group has {@code wordsPerGroup} words of key ordinals. The levels are unspecified.
   */
  void addRankedUnits(long[] cells, int wordCount, int wordsPerGroup, int unitCount) {
    ordinals = context.memory.grow(ordinals, unitCount);
    groups = context.memory.grow(groups, unitCount);
    levels = context.memory.grow(levels, unitCount);
    for (int group = 0, unit = 0; group * wordsPerGroup < wordCount; group++) {
      int firstUnit = unit;
      for (int word = 0; word < wordsPerGroup; word++) {
        for (long bits = cells[group * wordsPerGroup + word]; bits != 0; bits &= bits - 1) {
          ordinals[unit++] = word << 6 | Long.numberOfTrailingZeros(bits);
        }
      }
      Arrays.fill(groups, firstUnit, context.getQuery().isGrouped() ? unit : firstUnit, group);
    }
    count = unitCount;
  }

  private void addBatchUnits(int length, long[] runGroups, int[] units, int from) {
    // Each loop is short and has few dependencies, so that its iterations overlap.
    for (int index = 0; index < length; index++) {
      batchSlots[index] = getFirstSlot(batchOrdinals[index], runGroups[index]);
    }
    claimSlots(slots, batchSlots, length, units, from);
    appendNewUnits(length, runGroups, units, from);
    resolveCollisions(length, runGroups, units, from);
  }

  /** Assumes that each element's slot is empty or has its unit, and returns the new unit count. */
  private int claimSlots(int[] table, int[] elementSlots, int length, int[] units, int from) {
    // A load below often waits for the store before it, so its cache misses would not overlap.
    Prefetcher.loadInts(table, elementSlots, length);
    int base = this.base;
    int next = base + count;
    for (int index = 0; index < length; index++) {
      int slot = elementSlots[index];
      int stored = table[slot];
      // -1 for an empty slot, which takes the next number; otherwise 0.
      int isNew = (stored - base) >> 31;
      stored += (next - stored) & isNew;
      table[slot] = stored;
      next -= isNew;
      units[from + index] = stored - base;
    }
    return next - base;
  }

  private void appendNewUnits(int length, long[] batchGroups, int[] units, int from) {
    int next = count;
    for (int index = 0; index < length; index++) {
      ordinals[next] = batchOrdinals[index];
      groups[next] = batchGroups[index];
      next = Math.max(next, units[from + index] + 1);
    }
    count = next;
  }

  private void resolveCollisions(int length, long[] batchGroups, int[] units, int from) {
    int[] collisions = batchSlots;
    int collisionCount = 0;
    for (int index = 0; index < length; index++) {
      int unit = units[from + index];
      collisions[collisionCount] = index;
      collisionCount +=
          StepMasks.testNonZero(
              (ordinals[unit] ^ batchOrdinals[index]) | (groups[unit] ^ batchGroups[index]));
    }
    for (int collision = 0; collision < collisionCount; collision++) {
      int index = collisions[collision];
      int slot = findSlot(batchOrdinals[index], batchGroups[index]);
      if (slots[slot] < base) {
        ordinals[count] = batchOrdinals[index];
        groups[count] = batchGroups[index];
        slots[slot] = base + count++;
      }
      units[from + index] = slots[slot] - base;
    }
  }

  /** Returns the units, whose bounds must have met. */
  UnitResults getResults() {
    if (!context.getQuery().outputGrouping.isEmpty()) {
      outputGroups = context.memory.grow(outputGroups, count);
      for (int unit = 0; unit < count; unit++) {
        outputGroups[unit] = (int) groups[unit];
      }
    }
    return new UnitResults(count, ordinals, outputGroups, levels, seenSteps, eventResults);
  }

  /** Returns a negative number if there is no such unit. */
  int findUnit(int ordinal, long group) {
    return (context.getQuery().isGrouped()
            ? slots[findSlot(ordinal, group)]
            : unitByOrdinal[ordinal])
        - base;
  }

  /** Returns 1 if the bounds of {@code unit} differ, else 0. */
  int testUndecided(int unit) {
    return StepMasks.testLess(levels[unit], StepMasks.getMaxLevel(possibleSteps[unit]));
  }

  private int getFirstSlot(int ordinal, long group) {
    long hash = (group * 0xc2b2ae3d27d4eb4fL + ordinal) * 0x9e3779b97f4a7c15L;
    return (int) ((hash >>> Integer.SIZE) * slotCount >>> Integer.SIZE);
  }

  private int findSlot(int ordinal, long group) {
    for (int slot = getFirstSlot(ordinal, group); ; slot = (slot + 1) & (slotCount - 1)) {
      int unit = slots[slot] - base;
      if (unit < 0 || (ordinals[unit] == ordinal && groups[unit] == group)) {
        return slot;
      }
    }
  }

  private void emptyTables() {
    base += count;
    if (base > Integer.MAX_VALUE / 2) {
      Arrays.fill(unitByOrdinal, 0);
      Arrays.fill(slots, 0);
      base = 1;
    }
  }

  private static int computeSlotCount(int unitCount) {
    return MemoryAccount.checkArrayLength(
        Math.max(MIN_SLOT_COUNT, Long.highestOneBit(8L * unitCount)));
  }
}
