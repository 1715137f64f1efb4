package io.loglake.scan;

import io.loglake.core.type.DataType;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.window.WindowFunctions;
import io.loglake.scan.Plans.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Seeded trees of windows, aggregates and joins on the bucket key, whose results do not depend on
 * the row order. Every subtree outputs a key, a time, a text and a number.
 */
final class RandomKeyedPlans {
  private static final int KEY = 0;
  private static final int TIME = 1;
  private static final int TEXT = 2;
  private static final int NUMBER = 3;
  private static final int WIDTH = 4;

  private final Plans plans;
  private final Random random;

  RandomKeyedPlans(RandomWorkload workload) {
    plans = new Plans(workload.schema);
    random = workload.getRandom();
  }

  PlanNode createPlan() {
    PlanNode plan = createOperator(1 + random.nextInt(3));
    List<Expression> columns = listColumns(plan);
    return selectRandom(
        plan,
        new PlanNode.Project(plan, columns.subList(TIME, WIDTH)),
        Plans.aggregate(plan, List.of(), List.of(Measure.of("count"))),
        Plans.aggregate(
            plan,
            selectRandom(
                List.of(), List.of(columns.get(TEXT)), List.of(truncateTime(columns.get(TIME)))),
            List.of(
                Measure.of("sum", columns.get(NUMBER)),
                new Measure("count", true, List.of(columns.get(KEY)), null),
                new Measure(
                    "count",
                    true,
                    List.of(
                        Expressions.createGuardedValue(
                            testParity(columns.get(NUMBER)), columns.get(KEY))),
                    null),
                new Measure(
                    "count",
                    true,
                    List.of(columns.get(KEY)),
                    Plans.call("is_null", columns.get(TEXT))))));
  }

  /** Returns the totals of a join of two scans on the key and one to three inequalities. */
  PlanNode createInequalityJoin() {
    PlanNode left = createScan();
    PlanNode right = createScan();
    List<Expression> columns =
        Expressions.createReferences(
            Stream.concat(left.getOutputTypes().stream(), right.getOutputTypes().stream())
                .toList());
    List<Expression> conjuncts = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int column = selectRandom(TIME, TIME, TIME, NUMBER, NUMBER, TEXT);
      int firstOffset = selectRandom(0, WIDTH);
      conjuncts.add(
          Plans.call(
              selectRandom("<", "<=", ">", ">="),
              Stream.of(firstOffset, WIDTH - firstOffset)
                  .map(offset -> columns.get(offset + column))
                  .map(time -> column == TIME && random.nextBoolean() ? truncateTime(time) : time)
                  .toArray(Expression[]::new)));
    }
    List<Integer> keys = selectRandom(List.of(KEY), List.of(KEY), List.of(TEXT, KEY));
    Expression condition = new Expression.Call("and", conjuncts, DataType.BOOLEAN);
    PlanNode join =
        new PlanNode.Join(selectRandom(JoinType.values()), left, right, keys, keys, condition);
    return Plans.aggregate(
        join,
        List.of(),
        List.of(
            Measure.of("count"),
            Measure.of("sum", columns.get(NUMBER)),
            Measure.of("sum", listColumns(join).getLast())));
  }

  private PlanNode createOperator(int depth) {
    if (depth == 0) {
      return createScan();
    }
    PlanNode input = createOperator(depth - 1);
    if (random.nextInt(4) == 0) {
      input = new PlanNode.Filter(input, testParity(listColumns(input).get(NUMBER)));
    }
    return switch (random.nextInt(3)) {
      case 0 -> createWindow(input);
      case 1 -> createAggregate(input);
      default -> createJoin(input, createOperator(random.nextInt(depth)));
    };
  }

  private PlanNode createScan() {
    List<Expression> conjuncts =
        selectRandom(
            List.of(),
            List.of(plans.compare("kind", "=", selectRandom("view", "buy", "cart", "absent"))),
            List.of(plans.compare("event_time", ">", 1_700_000_000_000L + random.nextInt(500_000))),
            List.of(
                BucketSample.draw(0.7, random.nextInt()).createPredicate(plans.column("user_id"))),
            List.of(
                Plans.call("is_not_null", plans.column("user_id")),
                plans.compare("category", "<", 700L)));
    return project(
        plans.scan(conjuncts),
        plans.column("user_id"),
        plans.column("event_time"),
        selectRandom(
            plans.column("kind"),
            plans.column("device"),
            Plans.call("element_at", plans.column("tags"), Plans.text("a"))),
        plans.column(selectRandom("campaign", "category")));
  }

  private PlanNode createWindow(PlanNode input) {
    String function =
        selectRandom(
            "sum",
            "sum",
            "count",
            "min",
            "max",
            "rank",
            "row_number",
            "lag",
            "lead",
            "first_value");
    boolean isRows = random.nextBoolean();
    List<SortKey> ordering =
        new ArrayList<>(List.of(new SortKey(TIME, random.nextInt(3) == 0, random.nextBoolean())));
    if (isRows || WindowFunctions.NAMES.contains(function)) {
      ordering.add(new SortKey(TEXT, random.nextBoolean(), false));
      ordering.add(new SortKey(NUMBER, random.nextBoolean(), true));
    }
    List<Integer> arguments =
        function.startsWith("r")
            ? List.of()
            : List.of(function.equals("sum") ? NUMBER : selectRandom(TEXT, NUMBER));
    DataType type =
        Set.of("sum", "count", "rank", "row_number").contains(function)
            ? DataType.BIGINT
            : input.getOutputTypes().get(arguments.getFirst());
    PlanNode window =
        new PlanNode.Window(
            input,
            selectRandom(List.of(KEY), List.of(KEY), List.of(TEXT, KEY), List.of(KEY, NUMBER)),
            ordering,
            new PlanNode.Frame(
                isRows,
                isRows && random.nextBoolean() ? (Long) (-2L) : null,
                selectRandom(0L, 0L, null)),
            List.of(new AggregateCall(function, arguments, List.of(), false, -1, List.of(), type)));
    List<Expression> columns = listColumns(window);
    boolean isText = type.equals(DataType.VARCHAR);
    return project(
        window,
        columns.get(KEY),
        columns.get(TIME),
        columns.get(isText ? WIDTH : TEXT),
        columns.get(isText ? NUMBER : WIDTH));
  }

  private PlanNode createAggregate(PlanNode input) {
    List<Expression> columns = listColumns(input);
    List<Expression> groups = new ArrayList<>(List.of(columns.get(KEY)));
    for (int count = random.nextInt(3); count > 0; count--) {
      groups.add(
          selectRandom(truncateTime(columns.get(TIME)), columns.get(TEXT), columns.get(NUMBER)));
    }
    PlanNode aggregate =
        Plans.aggregate(
            input,
            groups,
            List.of(
                Measure.of(selectRandom("min", "max"), columns.get(TIME)),
                Measure.of("min", columns.get(TEXT)),
                selectRandom(
                    Measure.of("count"),
                    Measure.of("max", columns.get(NUMBER)),
                    new Measure("count", true, List.of(columns.get(NUMBER)), null),
                    new Measure(
                        "count",
                        true,
                        List.of(truncateTime(columns.get(TIME))),
                        testParity(columns.get(NUMBER))))));
    List<Expression> results = listColumns(aggregate).reversed();
    return project(aggregate, results.getLast(), results.get(2), results.get(1), results.get(0));
  }

  private PlanNode createJoin(PlanNode left, PlanNode rightRows) {
    // At most a few right rows for each key keep the result of the hot key small.
    List<Expression> rightColumns = listColumns(rightRows);
    PlanNode groups =
        Plans.aggregate(
            rightRows,
            List.of(rightColumns.get(KEY), testParity(rightColumns.get(NUMBER))),
            rightColumns.subList(TIME, WIDTH).stream()
                .map(column -> Measure.of("max", column))
                .toList());
    List<Expression> results = listColumns(groups);
    PlanNode right =
        project(groups, results.get(0), results.get(2), results.get(3), results.get(4));
    List<Expression> columns =
        Expressions.createReferences(
            Stream.concat(left.getOutputTypes().stream(), right.getOutputTypes().stream())
                .toList());
    List<Integer> keys = selectRandom(List.of(KEY), List.of(KEY), List.of(TEXT, KEY));
    JoinType type = selectRandom(JoinType.values());
    boolean isSwapped = random.nextInt(3) == 0;
    PlanNode join =
        new PlanNode.Join(
            type,
            isSwapped ? right : left,
            isSwapped ? left : right,
            keys,
            keys,
            selectRandom(
                null,
                null,
                Plans.call(
                    "<", truncateTime(columns.get(TIME)), truncateTime(columns.get(WIDTH + TIME))),
                Plans.call(
                    "or",
                    testParity(columns.get(WIDTH + NUMBER)),
                    Plans.call("<", columns.get(TEXT), columns.get(WIDTH + TEXT)))));
    return type == JoinType.SEMI || type == JoinType.ANTI
        ? join
        : project(
            join,
            columns.get(selectRandom(KEY, KEY, WIDTH + KEY)),
            columns.get(TIME),
            columns.get(WIDTH + TEXT),
            columns.get(selectRandom(NUMBER, WIDTH + NUMBER)));
  }

  private Expression truncateTime(Expression time) {
    return Plans.call("date_trunc", Plans.text(selectRandom("second", "minute", "day")), time);
  }

  private static Expression testParity(Expression number) {
    return Plans.call(
        "=",
        Plans.call("%", number, new Literal(2L, DataType.INTEGER)),
        new Literal(0L, DataType.INTEGER));
  }

  private static PlanNode project(
      PlanNode input, Expression key, Expression time, Expression text, Expression number) {
    return new PlanNode.Project(
        input, List.of(key, time, text, FunctionCatalog.createCast(number, DataType.INTEGER)));
  }

  private static List<Expression> listColumns(PlanNode node) {
    return Expressions.createReferences(node.getOutputTypes());
  }

  @SafeVarargs
  private <T> T selectRandom(T... candidates) {
    return candidates[random.nextInt(candidates.length)];
  }
}
