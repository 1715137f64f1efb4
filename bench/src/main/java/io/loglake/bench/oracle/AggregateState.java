package io.loglake.bench.oracle;

import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.WindowFunnel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate for one group of a {@link SelectInterpreter}. */
sealed interface AggregateState {
  static AggregateState create(SqlExpression expression) {
    return expression instanceof WindowFunnel funnel
        ? new FunnelAccumulator(funnel, new LongArrayList(0))
        : new ValueAccumulator((Aggregate) expression);
  }

  void addRow(SelectInterpreter interpreter, SelectInterpreter.Row row);

  @Nullable Object computeResult();

  /**
   * Each of {@code matches} is a time in milliseconds times the step count, plus the step index.
   */
  record FunnelAccumulator(WindowFunnel funnel, LongArrayList matches) implements AggregateState {
    @Override
    public void addRow(SelectInterpreter interpreter, SelectInterpreter.Row row) {
      for (int step = 0; step < funnel.steps().size(); step++) {
        if (interpreter.isTrue(funnel.steps().get(step), row)
            && interpreter.evaluateExpression(funnel.time(), row) instanceof Instant time) {
          matches.add(time.toEpochMilli() * funnel.steps().size() + step);
        }
      }
    }

    @Override
    public Object computeResult() {
      matches.sort(null);
      return (long)
          FunnelOracle.computeLevel(
              IntStream.range(0, funnel.steps().size()).mapToObj(this::listTimes).toList(),
              Math.toIntExact(funnel.window().toMillis()));
    }

    /** Returns the times of {@code step} as milliseconds after the first match. */
    private int[] listTimes(int step) {
      int stepCount = funnel.steps().size();
      return matches
          .longStream()
          .filter(match -> match % stepCount == step)
          .mapToInt(match -> Math.toIntExact(match / stepCount - matches.getLong(0) / stepCount))
          .toArray();
    }
  }

  /** Any aggregate but the funnel. Sums are exact. */
  final class ValueAccumulator implements AggregateState {
    private final Aggregate aggregate;
    private final Set<Object> distinctValues = new HashSet<>();
    private long count;
    private BigDecimal sum = BigDecimal.ZERO;
    private @Nullable Object maximum;

    private ValueAccumulator(Aggregate aggregate) {
      this.aggregate = aggregate;
    }

    @Override
    public void addRow(SelectInterpreter interpreter, SelectInterpreter.Row row) {
      if (aggregate.filter() instanceof SqlExpression filter && !interpreter.isTrue(filter, row)) {
        return;
      }
      Object value =
          aggregate.argument() instanceof SqlExpression argument
              ? interpreter.evaluateExpression(argument, row)
              : row;
      if (value == null) {
        return;
      }
      count++;
      switch (aggregate.function()) {
        case COUNT -> {}
        case COUNT_DISTINCT -> distinctValues.add(value);
        case SUM, AVG -> sum = sum.add(new BigDecimal(value.toString()));
        case MAX ->
            maximum =
                maximum == null || SelectInterpreter.compareValues(value, maximum) > 0
                    ? value
                    : maximum;
      }
    }

    @Override
    public @Nullable Object computeResult() {
      return switch (aggregate.function()) {
        case COUNT -> count;
        case COUNT_DISTINCT -> (long) distinctValues.size();
        case SUM -> count == 0 ? null : sum;
        case AVG ->
            count == 0 ? null : sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL64);
        case MAX -> maximum;
      };
    }
  }
}
