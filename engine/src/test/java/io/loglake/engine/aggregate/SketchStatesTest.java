package io.loglake.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SketchStatesTest {
  private static final int TRIAL_COUNT = 50;

  /** The sketch changes its representation at 8 and at 385 values. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 100, 384, 385, 386, 1_000, 3_000, 10_000, 30_000, 100_000})
  void estimatesOneDistinctCountForEveryRowOrderAndPartitioning(int distinctCount) {
    var random = new Random(distinctCount);
    double squaredErrorSum = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      List<Long> values = new ArrayList<>(random.longs(distinctCount).boxed().toList());
      long expected = (Long) addValues(createState(), values).computeResult();
      squaredErrorSum += Math.pow((double) expected / distinctCount - 1, 2);

      values.addAll(List.copyOf(values.subList(0, random.nextInt(distinctCount))));
      Collections.shuffle(values, random);

      assertThat(addValues(createState(), values).computeResult()).isEqualTo(expected);
      assertThat(mergeRandomPartitions(values, 3, random).computeResult()).isEqualTo(expected);
    }
    assertThat(Math.sqrt(squaredErrorSum / TRIAL_COUNT)).isLessThan(0.021);
  }

  /** Interleaves added rows, merged states and intermediate results. */
  private static GroupState.Mergeable mergeRandomPartitions(
      List<Long> values, int depth, Random random) {
    GroupState.Mergeable state = createState();
    for (int start = 0; start < values.size(); ) {
      int end = start + 1 + random.nextInt(values.size() - start);
      List<Long> partition = values.subList(start, end);
      if (depth == 0 || random.nextInt(4) == 0) {
        addValues(state, partition);
      } else {
        var writer = new ByteWriter();
        mergeRandomPartitions(partition, depth - 1, random).writeState(writer);
        state.mergeState(new ByteReader(ByteBuffer.wrap(writer.toByteArray())));
      }
      if (random.nextInt(4) == 0) {
        assertThat((Long) state.computeResult()).isPositive();
      }
      start = end;
    }
    return state;
  }

  private static GroupState.Mergeable createState() {
    return new SketchStates.DistinctCount(MemoryAccount.createUnlimited());
  }

  private static GroupState.Mergeable addValues(GroupState.Mergeable state, List<Long> values) {
    ColumnVector[] arguments = {
      new LongVector(values.stream().mapToLong(Long::longValue).toArray(), null, values.size())
    };
    for (int row = 0; row < values.size(); row++) {
      state.addRow(arguments, row);
    }
    return state;
  }
}
