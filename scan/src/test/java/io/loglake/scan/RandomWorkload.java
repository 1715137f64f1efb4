package io.loglake.scan;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.Interval;
import io.loglake.scan.Plans.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Seeded rows and plans with ties, late rows, NULL keys and times, a hot key and extreme values.
 */
final class RandomWorkload {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final List<String> KINDS =
      List.of("view", "view", "view", "view", "click", "click", "cart", "buy", "é", "");

  final TableSchema schema;
  private final Plans plans;
  private final Random random;
  private final DataType keyType;
  private final int keyCount;
  private final int timeUnitMillis;
  private final boolean hasNullTimes;
  private final int sessionLength;
  private final long[][] sessions = new long[40][];
  private long nextOffset;
  private long nowMillis = START_MILLIS;

  RandomWorkload(long seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    keyType = selectRandom(DataType.BIGINT, DataType.VARCHAR, DataType.INTEGER);
    keyCount = selectRandom(5, 60, 600);
    timeUnitMillis = selectRandom(1, 1, 1000, 5000);
    hasNullTimes = random.nextBoolean();
    sessionLength = selectRandom(2, 40, 40, 300);
    List<Column> columns = new ArrayList<>();
    Map<String, DataType> types = new LinkedHashMap<>();
    types.put("user_id", keyType);
    types.put("event_time", DataType.TIMESTAMP);
    types.put("session", DataType.BIGINT);
    types.put("device", DataType.VARCHAR);
    types.put("campaign", DataType.INTEGER);
    types.put("kind", DataType.VARCHAR);
    types.put("category", DataType.INTEGER);
    types.put("amount", DataType.createDecimal(12, 2));
    types.put("wide", DataType.BIGINT);
    types.put("ratio", DataType.DOUBLE);
    types.put("url", DataType.VARCHAR);
    types.put("tags", DataType.MAP);
    types.forEach(
        (name, type) ->
            columns.add(
                new Column(
                    Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP * columns.size(),
                    name,
                    type,
                    true)));
    columns.addAll(Column.HIDDEN_COLUMNS);
    schema =
        new TableSchema(columns, columns.get(0).fieldId(), columns.get(1).fieldId(), List.of());
    plans = new Plans(schema);
  }

  Random getRandom() {
    return random;
  }

  Batch createRows(int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      int slot = random.nextInt(sessions.length);
      if (sessions[slot] == null || random.nextInt(sessionLength) == 0) {
        sessions[slot] =
            new long[] {random.nextInt(5) == 0 ? 1 : random.nextInt(keyCount), random.nextLong()};
      }
      long session = sessions[slot][1];
      nowMillis += random.nextInt(100);
      long time =
          nowMillis
              - (random.nextInt(30) == 0
                  ? random.nextLong(selectRandom(600_000L, 3_000_000_000L))
                  : 0);
      rows.add(
          Arrays.asList(
              createKey(sessions[slot][0]),
              hasNullTimes && random.nextInt(50) == 0
                  ? null
                  : time / timeUnitMillis * timeUnitMillis,
              session,
              session % 5 == 0 ? null : "device" + (session & 3),
              session % 3 == 0 ? null : (Object) (session >>> 8 & 31),
              random.nextInt(40) == 0
                  ? null
                  : KINDS.get(random.nextInt((session & 16) == 0 ? 6 : KINDS.size())),
              (long) random.nextInt(1500) - 5,
              random.nextInt(10) == 0 ? (Object) (random.nextLong(100_000) - 500) : null,
              selectRandom((Object) Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), null),
              selectRandom((Object) 0.5, -0.0, random.nextGaussian(), Double.NaN, null),
              random.nextInt(9) == 0 ? null : "https://example.org/" + "p".repeat(300) + nextOffset,
              selectRandom(
                  (Object) Map.of(),
                  Map.of("a", "v" + random.nextInt(3)),
                  Collections.singletonMap("b", null),
                  null),
              0L,
              nextOffset++,
              nowMillis));
    }
    return Vectors.createBatch(schema.columns().stream().map(Column::type).toList(), rows);
  }

  PlanNode createPlan() {
    List<Expression> conjuncts = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      conjuncts.add(createPredicate());
    }
    addTimeBounds(conjuncts);
    return switch (random.nextInt(8)) {
      case 0 -> plans.scan(conjuncts);
      case 1 ->
          plans.latestRows(
              conjuncts, random.nextBoolean(), random.nextBoolean(), selectRandom(1, 10, 100));
      case 2, 3, 4 -> createAggregate(conjuncts, true);
      default -> createFunnel(conjuncts);
    };
  }

  /** Returns an aggregate with one condition on a coded column, as covering indexes serve. */
  PlanNode createFilteredAggregate() {
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(
        selectRandom(
            plans.compare("device", selectRandom("=", "<>"), "device" + random.nextInt(5)),
            plans.compare(
                "campaign", "in", random.nextLong(32), random.nextLong(32), random.nextLong(40)),
            plans.compare("category", selectRandom("=", "<", ">"), random.nextLong(1500)),
            plans.compare("kind", selectRandom("=", "<>"), selectRandom("view", "buy", "absent")),
            Plans.call("is_null", plans.column(selectRandom("campaign", "kind"))),
            Plans.call(
                "not", Plans.call("is_null", plans.column(selectRandom("campaign", "kind")))),
            Plans.call(
                "or",
                Plans.call("is_null", plans.column("device")),
                plans.compare("device", "=", "device1"))));
    addTimeBounds(conjuncts);
    return createAggregate(conjuncts, false);
  }

  private void addTimeBounds(List<Expression> conjuncts) {
    if (random.nextInt(3) > 0) {
      conjuncts.add(plans.compare("event_time", selectRandom(">=", ">"), createTime()));
    }
    if (random.nextInt(4) == 0) {
      conjuncts.add(plans.compare("event_time", selectRandom("<=", "<"), createTime()));
    }
  }

  private PlanNode createAggregate(List<Expression> conjuncts, boolean allowsFilters) {
    List<Measure> measures = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      Measure measure =
          selectRandom(
              Measure.of("count"),
              new Measure("count", true, List.of(plans.column("user_id")), null),
              Measure.of("sum", plans.column(selectRandom("amount", "amount", "category", "wide"))),
              Measure.of(
                  selectRandom("min", "max", "count"),
                  plans.column(selectRandom("amount", "event_time", "wide", "campaign"))));
      measures.add(
          new Measure(
              measure.function(),
              measure.distinct(),
              measure.arguments(),
              allowsFilters && random.nextInt(5) == 0 ? createPredicate() : null));
    }
    List<Expression> groups = createGroups();
    if (random.nextInt(4) == 0) {
      groups.add(random.nextInt(groups.size() + 1), plans.column("user_id"));
    }
    return Plans.aggregate(plans.scan(conjuncts), groups, measures);
  }

  private PlanNode createFunnel(List<Expression> conjuncts) {
    List<String> kinds =
        Stream.generate(() -> KINDS.get(random.nextInt(KINDS.size())))
            .limit(selectRandom(1, 2, 3, 4, 5, 12, 30))
            .toList();
    List<Expression> steps =
        kinds.stream()
            .map(
                kind ->
                    switch (random.nextInt(12)) {
                      case 0 -> createPredicate();
                      case 1 ->
                          Plans.call("and", plans.compare("kind", "=", kind), createPredicate());
                      default -> plans.compare("kind", "=", kind);
                    })
            .toList();
    if (random.nextBoolean()) {
      conjuncts.add(
          plans.compare(
              "kind",
              "in",
              Stream.concat(kinds.stream(), Stream.of("cart").limit(random.nextInt(2))).toArray()));
    }
    PlanNode funnel =
        plans.funnel(
            conjuncts,
            random.nextBoolean() ? List.of() : createGroups(),
            selectRandom(0L, 1000L, 5000L, 20_000L, 120_000L, Long.MAX_VALUE / 2),
            steps);
    Expression level = Expressions.createReferences(funnel.getOutputTypes()).getLast();
    Expression isDeep = Plans.call(">=", level, new Literal(2L, level.type()));
    return selectRandom(
        funnel,
        Plans.addStepMask(funnel),
        Plans.countLevels(funnel),
        Plans.aggregate(
            new PlanNode.Filter(funnel, Plans.call(">=", level, new Literal(1L, level.type()))),
            List.of(),
            List.of(
                Measure.of("sum", level),
                Measure.of("count", Plans.call("nullif", level, new Literal(1L, level.type()))),
                new Measure("count", false, List.of(), isDeep))));
  }

  private List<Expression> createGroups() {
    return Stream.generate(
            () ->
                selectRandom(
                    plans.column("device"),
                    plans.column("campaign"),
                    plans.column(selectRandom("kind", "category")),
                    Plans.call(
                        "date_trunc",
                        Plans.text(selectRandom("second", "minute", "day")),
                        plans.column("event_time")),
                    Plans.call(
                        "date_bin",
                        new Literal(new Interval(0, 0, 7_000_000), DataType.INTERVAL),
                        plans.column("event_time"),
                        new Literal(1234L, DataType.TIMESTAMP))))
        .limit(selectRandom(0, 1, 1, 1, 2))
        .collect(Collectors.toList());
  }

  /** Returns comparisons of any columns with values of {@code rows}, under AND, OR and NOT. */
  Expression createComparisons(Batch rows, int depth) {
    if (depth > 0) {
      Expression operand = createComparisons(rows, depth - 1);
      return random.nextInt(3) == 0
          ? Plans.call("not", operand)
          : Plans.call(
              selectRandom("and", "or"), operand, createComparisons(rows, random.nextInt(depth)));
    }
    int index =
        random.nextInt(schema.columns().stream().map(Column::name).toList().indexOf("tags"));
    Column column = schema.columns().get(index);
    String operator =
        selectRandom("=", "<>", "<", "<=", ">", ">=", "in", "in", "is_distinct_from", "is_null");
    int valueCount =
        operator.equals("in") ? selectRandom(2, 9, 40, 400) : operator.equals("is_null") ? 0 : 1;
    return plans.compare(
        column.name(),
        operator,
        Stream.generate(
                () ->
                    Vectors.getValue(
                        rows.getColumn(index), column.type(), random.nextInt(rows.rowCount())))
            .limit(valueCount)
            .toArray());
  }

  private Expression createPredicate() {
    return switch (random.nextInt(13)) {
      case 0 -> plans.compare("device", selectRandom("=", "<>"), "device" + random.nextInt(5));
      case 1 ->
          plans.compare(
              "campaign", "in", random.nextLong(32), random.nextLong(32), random.nextLong(40));
      case 2 -> plans.compare("category", selectRandom("=", "<", ">"), random.nextLong(1500));
      case 3 ->
          plans.compare("kind", selectRandom("=", "<>"), selectRandom("view", "buy", "absent"));
      case 4 ->
          Plans.call(
              selectRandom("is_null", "is_not_null"),
              plans.column(selectRandom("campaign", "user_id", "event_time", "amount")));
      case 5 -> plans.compare("amount", ">", 30_000L);
      case 6 -> plans.compare("url", "like", "%" + random.nextInt(10));
      case 7 ->
          Plans.call(
              "=",
              Plans.call("element_at", plans.column("tags"), Plans.text("a")),
              Plans.text("v1"));
      case 8 -> Plans.call("or", createPredicate(), createPredicate());
      case 9 ->
          plans.compare("user_id", "in", createKey(1), createKey(2 + random.nextInt(keyCount)));
      case 10 -> plans.compare("user_id", "=", createKey(1 + random.nextInt(keyCount)));
      case 11 ->
          Plans.call(
              "and",
              plans.compare("campaign", "<>", 0L),
              Plans.call(
                  ">",
                  Plans.call("/", new Literal(50L, DataType.INTEGER), plans.column("campaign")),
                  new Literal(2L, DataType.INTEGER)));
      default -> plans.compare("kind", "in", "view", "cart", "é");
    };
  }

  private Object createKey(long number) {
    return number == 0
        ? null
        : keyType.equals(DataType.VARCHAR)
            ? "ü" + number
            : (Object) (number % 2 == 0 ? number : -number);
  }

  private long createTime() {
    return random.nextLong(START_MILLIS - 100_000, nowMillis + 1) / timeUnitMillis * timeUnitMillis;
  }

  @SafeVarargs
  private <T> T selectRandom(T... candidates) {
    return candidates[random.nextInt(candidates.length)];
  }
}
