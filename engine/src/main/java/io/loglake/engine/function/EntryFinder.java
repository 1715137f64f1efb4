package io.loglake.engine.function;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import io.loglake.engine.hash.DictionaryCache;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.ValueOrder;
import java.util.Arrays;
import java.util.List;

/** Finds the entry of each row's map that has the row's key. */
final class EntryFinder {
  private final DictionaryCache cache = new DictionaryCache();
  private final boolean isKeyConstant;
  private int[] lastMatches = new int[0];

  EntryFinder(Call call) {
    isKeyConstant = Kernels.findConstant(call, 1) != null;
  }

  /**
   * Takes a map and a key vector and returns positions in the map's entries, or -1 where the key is
   * absent.
   */
  int[] findEntries(List<ColumnVector> arguments, int count) {
    MapVector maps = (MapVector) arguments.get(0);
    ColumnVector keys = arguments.get(1);
    int[] offsets = maps.offsets();
    boolean[] nulls = Batches.combineNulls(arguments, count);
    int[] entries = new int[count];
    int[] matchesByCode =
        isKeyConstant && count > 0 && maps.keys() instanceof DictionaryVector encoded
            ? cache.findSlots(encoded.dictionary(), encoded.size())
            : null;
    if (matchesByCode != null) {
      findLastMatches((DictionaryVector) maps.keys(), offsets[count], keys, matchesByCode);
      for (int row = 0; row < count; row++) {
        int entry = lastMatches[offsets[row + 1]];
        entries[row] = entry | ((entry - offsets[row]) >> 31);
      }
      for (int row = 0; nulls != null && row < count; row++) {
        entries[row] |= -(nulls[row] ? 1 : 0);
      }
      return entries;
    }
    Arrays.fill(entries, -1);
    for (int row = 0; row < count; row++) {
      for (int entry = offsets[row];
          entry < offsets[row + 1] && (nulls == null || !nulls[row]);
          entry++) {
        if (ValueOrder.compare(maps.keys(), entry, keys, row) == 0) {
          entries[row] = entry;
        }
      }
    }
    return entries;
  }

  /**
   * Sets {@code lastMatches[e]} to the last entry before {@code e} that has the key. No branch
   * depends on a map's size.
   */
  private void findLastMatches(
      DictionaryVector entryKeys, int entryCount, ColumnVector key, int[] matchesByCode) {
    lastMatches = lastMatches.length > entryCount ? lastMatches : new int[entryCount + 1];
    lastMatches[0] = -1;
    int[] codes = entryKeys.codes();
    for (int entry = 0, last = -1; entry < entryCount; entry++) {
      int slot = codes[entry] + 1;
      if (matchesByCode[slot] == DictionaryCache.EMPTY) {
        matchesByCode[slot] = ValueOrder.compare(entryKeys, entry, key, 0) == 0 ? -1 : 0;
      }
      last ^= (last ^ entry) & matchesByCode[slot];
      lastMatches[entry + 1] = last;
    }
  }
}
