package io.loglake.bench.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The contribution of a subset of users to one answer. No user is in two subsets, so all counts add
 * up.
 *
 * @param countsByGroup the counters of each group, by its value number
 * @param records the rows of a lookup of records
 */
public record PartialAnswer(Map<Integer, long[]> countsByGroup, List<List<String>> records) {
  static PartialAnswer createEmpty() {
    return new PartialAnswer(
        new it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap<>(), new ArrayList<>());
  }

  long[] getCounts(int group, int counterCount) {
    return countsByGroup.computeIfAbsent(group, _ -> new long[counterCount]);
  }

  synchronized void addAnswer(PartialAnswer other) {
    records.addAll(other.records);
    other.countsByGroup.forEach(
        (group, counts) -> {
          long[] sums = getCounts(group, counts.length);
          Arrays.setAll(sums, index -> sums[index] + counts[index]);
        });
  }
}
