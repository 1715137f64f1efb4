package io.loglake.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Timestamps;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the loops for ordinary times and ordered rows with the general code, which one unusual
 * row selects.
 */
class SpecializedEvaluationTest {
  private static final long DAY_MICROS = Timestamps.DAY_MICROS;
  private static final List<DataType> TYPES =
      List.of(
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.TIMESTAMPTZ,
          DataType.TIMESTAMP_MICROS,
          DataType.TIMESTAMPTZ_MICROS);
  private static final List<Interval> INTERVALS =
      List.of(
          new Interval(0, 0, 0),
          new Interval(0, 0, 1_800_000_001),
          new Interval(0, -200, 5),
          new Interval(0, 1, 0),
          new Interval(1, -29, 0));

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"Z", "+05:45", "-08:00", "America/New_York"})
  void computesTemporalFunctionsOfOrdinaryTimes(String zoneName) {
    ZoneId zone = ZoneId.of(zoneName);
    for (DataType type : TYPES) {
      Expression time = new ColumnReference(0, type);
      List<Expression> calls = new ArrayList<>();
      TYPES.forEach(target -> calls.add(FunctionCatalog.createCast(time, target, zone)));
      for (String unit : List.of("millisecond", "second", "hour", "day", "week", "month")) {
        calls.add(
            FunctionCatalog.createCall(
                "date_trunc", List.of(new Literal(unit, DataType.VARCHAR), time), zone));
      }
      for (Interval interval : INTERVALS) {
        Stream.of("+", "-")
            .forEach(
                operator ->
                    calls.add(
                        FunctionCatalog.createCall(
                            operator,
                            List.of(time, new Literal(interval, DataType.INTERVAL)),
                            zone)));
      }
      List<List<Long>> rows =
          LongStream.range(0, 600)
              .mapToObj(
                  row ->
                      List.of(
                          Math.max(
                              0,
                              row / 3 * 199 * DAY_MICROS / Timestamps.getUnitMicros(type)
                                  + row % 3
                                  - 1)))
              .toList();

      assertThat(evaluate(calls, List.of(type), rows))
          .as("type=%s", type)
          .isEqualTo(
              evaluate(
                      calls,
                      List.of(type),
                      Stream.concat(rows.stream(), Stream.of(List.of(-1L))).toList())
                  .subList(0, rows.size()));
    }
  }

  @Test
  void computesDifferencesOfTimesWithoutObjects() {
    List<DataType> types = List.of(DataType.TIMESTAMP_MICROS, DataType.TIMESTAMP_MICROS);
    List<List<Long>> rows =
        Stream.generate(
                () ->
                    Arrays.asList(
                        random.nextInt(9) == 0
                            ? null
                            : (Long) (random.nextLong(-3, 3) * DAY_MICROS),
                        random.nextLong(-2, 3) * 500_000))
            .limit(300)
            .toList();
    Expression difference = FunctionCatalog.createCall("-", Expressions.createReferences(types));
    Expression seconds =
        FunctionCatalog.createCast(
            FunctionCatalog.createCall("extract_epoch", List.of(difference)), DataType.NUMERIC);

    checkNestedCall(
        value -> FunctionCatalog.createCall("extract_epoch", List.of(value)),
        difference,
        types,
        rows);
    checkNestedCall(
        value ->
            FunctionCatalog.createCast(
                FunctionCatalog.createCall("floor", List.of(value)), DataType.BIGINT),
        seconds,
        types,
        rows);
    for (Interval bound : INTERVALS) {
      for (String operator : List.of("=", "<>", "<", "<=", ">", ">=")) {
        checkNestedCall(
            value ->
                FunctionCatalog.createCall(
                    operator, List.of(value, new Literal(bound, DataType.INTERVAL))),
            difference,
            types,
            rows);
      }
    }
  }

  @Test
  void computesWindowsOverNearlySortedRows() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.INTEGER);
    for (int round = 0; round < 60; round++) {
      List<List<Long>> rows =
          LongStream.range(0, 200)
              .mapToObj(
                  row ->
                      List.of(
                          random.nextLong(8),
                          random.nextInt(40) == 0 ? 0 : row / 20,
                          random.nextLong(-2, 3)))
              .toList();
      List<SortKey> ordering =
          List.of(
                  new SortKey(1, random.nextBoolean(), false),
                  new SortKey(2, random.nextBoolean(), false))
              .subList(0, 1 + random.nextInt(2));
      PlanNode.Frame frame =
          new PlanNode.Frame(
              random.nextBoolean(),
              random.nextBoolean() ? null : (Long) (-2L),
              random.nextLong(-1, 1));
      Function<List<List<Long>>, List<List<Object>>> computeWindow =
          input -> {
            Plans plans = new Plans();
            return plans.readRows(
                new PlanNode.Window(
                    plans.addInput(types, input, random),
                    List.of(0),
                    ordering,
                    frame,
                    List.of(Plans.createCall("sum", types, 2), Plans.createCall("count", types))));
          };

      assertThat(computeWindow.apply(rows))
          .as("ordering=%s, frame=%s", ordering, frame)
          .isEqualTo(
              computeWindow
                  .apply(
                      Stream.concat(rows.stream(), Stream.of(Arrays.asList(8L, null, null)))
                          .toList())
                  .subList(0, rows.size()));
    }
  }

  /**
   * Checks that {@code outer} has the same results over {@code inner} as over its stored values.
   */
  private static void checkNestedCall(
      UnaryOperator<Expression> outer,
      Expression inner,
      List<DataType> types,
      List<List<Long>> rows) {
    assertThat(evaluate(List.of(outer.apply(inner)), types, rows))
        .as("call=%s", outer.apply(inner))
        .isEqualTo(
            evaluate(
                List.of(outer.apply(new ColumnReference(0, inner.type()))),
                List.of(inner.type()),
                evaluate(List.of(inner), types, rows)));
  }

  private static List<List<Object>> evaluate(
      List<Expression> expressions, List<DataType> types, List<? extends List<?>> rows) {
    Plans plans = new Plans();
    return plans.readRows(
        new PlanNode.Project(
            plans.addBatches(types, List.of(Vectors.createBatch(types, rows))), expressions));
  }
}
