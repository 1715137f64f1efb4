package io.loglake.scan.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTuplesTest {
  private static final int BATCH_SIZE = 3000;

  @ParameterizedTest(name = "dimensionCount={0}")
  @ValueSource(ints = {1, 2, 3, 5})
  void keepsGroupsWhileIdsGrowFromOneBitTo31(int dimensionCount) {
    Random random = new Random(dimensionCount);
    IdTuples tuples = new IdTuples(dimensionCount, MemoryAccount.createUnlimited());
    Map<List<Integer>, Integer> groupByTuple = new HashMap<>();
    for (int bits = 1; bits < Integer.SIZE; bits++) {
      int[][] ids = new int[dimensionCount][BATCH_SIZE];
      int[] expected = new int[BATCH_SIZE];
      for (int index = 0; index < BATCH_SIZE; index++) {
        List<Integer> tuple = new ArrayList<>();
        int width = 1 + random.nextInt(bits);
        for (int[] dimension : ids) {
          dimension[index] = random.nextInt() >>> (Integer.SIZE - width);
          tuple.add(dimension[index]);
        }
        expected[index] = groupByTuple.computeIfAbsent(tuple, _ -> groupByTuple.size());
      }
      int[] groups = new int[BATCH_SIZE];

      tuples.findGroups(ids, BATCH_SIZE, groups);

      assertThat(groups).as("bits=%d", bits).isEqualTo(expected);
      assertThat(tuples.getIds(groups)).as("bits=%d", bits).isDeepEqualTo(ids);
      assertThat(tuples.getGroupCount()).isEqualTo(groupByTuple.size());
    }
  }
}
