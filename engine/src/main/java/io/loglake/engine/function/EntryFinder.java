package io.loglake.engine.function;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import io.loglake.engine.hash.DictionaryCache;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.value.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the entry of each row's map that has the row's key. */
final class EntryFinder {
  private final DictionaryCache cache = new DictionaryCache();
  private @Nullable BytesVector constantKey;

  /**
   * Takes a map and a key vector and returns positions in the map's entries, or -1 where the key is
   * absent.
   */
  int[] findEntries(List<ColumnVector> arguments, int count) {
    MapVector maps = (MapVector) arguments.get(0);
    ColumnVector keys = arguments.get(1);
    int[] offsets = maps.offsets();
    boolean[] nulls = Batches.combineNulls(arguments, count);
    int[] matchesByCode = findCachedMatches(maps, keys);
    int[] entries = new int[count];
    for (int row = 0; row < count; row++) {
      int found = -1;
      for (int entry = offsets[row];
          entry < offsets[row + 1] && (nulls == null || !nulls[row]);
          entry++) {
        int slot =
            matchesByCode == null
                ? 0
                : DictionaryCache.toSlot(((DictionaryVector) maps.keys()).codes()[entry]);
        int match = matchesByCode == null ? DictionaryCache.EMPTY : matchesByCode[slot];
        if (match == DictionaryCache.EMPTY) {
          match = ValueOrder.compare(maps.keys(), entry, keys, row) == 0 ? -1 : 0;
          if (matchesByCode != null) {
            matchesByCode[slot] = match;
          }
        }
        found ^= (found ^ entry) & match;
      }
      entries[row] = found;
    }
    return entries;
  }

  /**
   * Returns a cache of comparisons if the map keys are dictionary-encoded and the search key is
   * constant.
   */
  @SuppressWarnings("ReferenceEquality")
  private int @Nullable [] findCachedMatches(MapVector maps, ColumnVector keys) {
    if (!(maps.keys() instanceof DictionaryVector encoded
        && keys instanceof DictionaryVector constant
        && constant.dictionary().size() == 1)) {
      return null;
    }
    constantKey = constantKey == null ? constant.dictionary() : constantKey;
    return constantKey == constant.dictionary()
        ? cache.findSlots(encoded.dictionary(), encoded.size())
        : null;
  }
}
