package io.loglake.engine.expression;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What compiled expressions keep on the heap between batches. */
class ExpressionStateTest {
  private static final int ROW_COUNT = 2000;
  private static final String PREFIX = "x".repeat(100);

  @Test
  @Timeout(60)
  void freesTheVectorOfAConstantBetweenBatches() throws InterruptedException {
    ExpressionNode constant = NodeFactory.createNode(new Expression.Literal(7L, DataType.BIGINT));
    Batch rows = new Batch(List.of(), ROW_COUNT);
    WeakReference<long[]> values =
        new WeakReference<>(((LongVector) constant.evaluate(rows)).values());

    while (!values.refersTo(null)) {
      System.gc();
      Thread.sleep(10);
    }

    assertThat(((LongVector) constant.evaluate(rows)).values()).hasSize(ROW_COUNT).containsOnly(7);
  }

  @Test
  void keepsResultsOfDictionaryEntriesOnlyWithinTheSharedBudget() {
    try (ResultCacheBudget other = new ResultCacheBudget()) {
      for (long bytes = 1L << 50; bytes > 0; bytes /= 2) {
        var _ = other.tryReserve(bytes);
      }
      assertThat(countResultsAfterTwoBatches()).isEqualTo(ROW_COUNT);
    }
    assertThat(countResultsAfterTwoBatches()).isEqualTo(2 * ROW_COUNT);
  }

  private static int countResultsAfterTwoBatches() {
    BytesVector dictionary =
        Vectors.flatten(
            Vectors.createVector(
                DataType.VARCHAR,
                IntStream.range(0, 2 * ROW_COUNT).mapToObj(code -> PREFIX + "A" + code).toList()));
    List<Batch> batches =
        IntStream.of(0, ROW_COUNT)
            .mapToObj(start -> Batches.createRange(start, ROW_COUNT))
            .map(codes -> new DictionaryVector(codes, dictionary, ROW_COUNT))
            .map(column -> new Batch(List.of(column), ROW_COUNT))
            .toList();
    Expression lower =
        new Expression.Call(
            "lower",
            List.of(new Expression.ColumnReference(0, DataType.VARCHAR)),
            DataType.VARCHAR);
    try (BatchStream rows =
        Engine.execute(
            new PlanNode.Project(new PlanNode.Input(0, List.of(DataType.VARCHAR)), List.of(lower)),
            node -> node instanceof PlanNode.Input ? BatchStream.of(batches) : null,
            new SimpleQueryContext())) {
      assertThat(rows.readBatch()).isNotNull();
      DictionaryVector results = (DictionaryVector) requireNonNull(rows.readBatch()).getColumn(0);
      assertThat(Vectors.getValue(results, DataType.VARCHAR, 0))
          .isEqualTo(PREFIX + "a" + ROW_COUNT);
      return results.dictionary().size();
    }
  }
}
