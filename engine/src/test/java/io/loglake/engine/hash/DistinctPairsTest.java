package io.loglake.engine.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.memory.MemoryAccount;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctPairsTest {
  @ParameterizedTest(name = "valueCount={0}")
  @ValueSource(ints = {1, 300, 1_000_000})
  void keepsEachPairOnce(int valueCount) {
    Random random = new Random(valueCount);
    DistinctPairs pairs = new DistinctPairs(MemoryAccount.createUnlimited());
    Set<Map.Entry<Integer, Long>> expected = new HashSet<>();
    for (int index = 0; index < 100_000; index++) {
      int group = random.nextInt(5);
      long value = Long.MIN_VALUE + random.nextInt(valueCount);
      pairs.addPair(group, value);
      expected.add(Map.entry(group, value));
    }

    for (int partition = 0; partition < DistinctPairs.PARTITION_COUNT; partition++) {
      for (int index = 0, size = pairs.compactPartition(partition); index < size; index++) {
        assertThat(
                expected.remove(
                    Map.entry(
                        pairs.getGroups(partition)[index], pairs.getValues(partition)[index])))
            .isTrue();
      }
    }
    assertThat(expected).isEmpty();
  }
}
