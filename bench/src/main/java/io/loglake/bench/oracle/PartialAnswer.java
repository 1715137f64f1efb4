package io.loglake.bench.oracle;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The contribution of a subset of users to one answer. No user is in two subsets, so all counts add
 * up.
 *
 * @param countsByGroup the counters of each group, by its value number
 * @param records the rows of a lookup of records, or the whole answer of a varied query
 */
public record PartialAnswer(
    @JsonDeserialize(keyAs = Integer.class, contentAs = long[].class)
        Int2ObjectOpenHashMap<long[]> countsByGroup,
    List<List<String>> records) {
  static PartialAnswer createEmpty() {
    return new PartialAnswer(new Int2ObjectOpenHashMap<>(), new ArrayList<>());
  }

  long[] getCounts(int group, int counterCount) {
    long[] counts = countsByGroup.get(group);
    if (counts == null) {
      counts = new long[counterCount];
      countsByGroup.put(group, counts);
    }
    return counts;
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
