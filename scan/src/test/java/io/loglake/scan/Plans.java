package io.loglake.scan;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateCatalog;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the plans that the planner would, over all columns of a schema. */
record Plans(TableSchema schema) {
  /** An aggregate call whose arguments and FILTER clause are expressions. */
  record Measure(String function, boolean distinct, List<Expression> arguments, Expression filter) {
    static Measure of(String function, Expression... arguments) {
      return new Measure(function, false, List.of(arguments), null);
    }
  }

  Expression column(String name) {
    int index = schema.columns().stream().map(Column::name).toList().indexOf(name);
    return new ColumnReference(index, schema.columns().get(index).type());
  }

  static Expression call(String function, Expression... arguments) {
    return FunctionCatalog.createCall(function, List.of(arguments));
  }

  static Expression text(String value) {
    return new Literal(value, DataType.VARCHAR);
  }

  Expression compare(String name, String operator, Object... values) {
    Expression column = column(name);
    return FunctionCatalog.createCall(
        operator,
        Stream.concat(
                Stream.of(column),
                Arrays.stream(values).map(value -> new Literal(value, column.type())))
            .toList());
  }

  PlanNode scan(List<Expression> conjuncts) {
    PlanNode scan = new PlanNode.TableScan(TestTable.TABLE_ID, schema.columns());
    return conjuncts.isEmpty()
        ? scan
        : new PlanNode.Filter(
            scan,
            conjuncts.size() == 1
                ? conjuncts.getFirst()
                : FunctionCatalog.createCall("and", conjuncts));
  }

  static PlanNode aggregate(PlanNode input, List<Expression> groups, List<Measure> measures) {
    List<Expression> columns = new ArrayList<>(groups);
    List<AggregateCall> calls = new ArrayList<>();
    for (Measure measure : measures) {
      DataType type =
          measure.function.equals(AggregateCall.FUNNEL_STEPS_FUNCTION)
              ? DataType.BIGINT
              : AggregateCatalog.resolveAggregate(
                      measure.function, measure.arguments.stream().map(Expression::type).toList())
                  .resultType();
      List<Literal> constants = new ArrayList<>();
      List<Integer> arguments = new ArrayList<>();
      for (int index = 0; index < measure.arguments.size(); index++) {
        if (AggregateCatalog.isConstantArgument(measure.function, index)) {
          constants.add((Literal) measure.arguments.get(index));
        } else {
          arguments.add(columns.size());
          columns.add(measure.arguments.get(index));
        }
      }
      calls.add(
          new AggregateCall(
              measure.function,
              arguments,
              constants,
              measure.distinct,
              measure.filter == null ? -1 : columns.size(),
              List.of(),
              type));
      if (measure.filter != null) {
        columns.add(measure.filter);
      }
    }
    return new PlanNode.Aggregate(
        new PlanNode.Project(input, columns),
        IntStream.range(0, groups.size()).boxed().toList(),
        calls);
  }

  /** Returns the level of each key and group. */
  PlanNode funnel(
      List<Expression> conjuncts,
      List<Expression> groups,
      long windowMillis,
      List<Expression> steps) {
    List<Expression> arguments =
        new ArrayList<>(List.of(new Literal(windowMillis, DataType.BIGINT), column("event_time")));
    arguments.addAll(steps);
    return aggregate(
        scan(conjuncts),
        Stream.concat(groups.stream(), Stream.of(column("user_id"))).toList(),
        List.of(new Measure(AggregateCall.FUNNEL_FUNCTION, false, arguments, null)));
  }

  /** Gives each funnel call of the aggregate {@code plan} the modes {@code modeNames}. */
  static PlanNode addFunnelModes(PlanNode plan, String modeNames) {
    PlanNode.Aggregate funnel = (PlanNode.Aggregate) plan;
    return new PlanNode.Aggregate(
        funnel.input(),
        funnel.groupColumns(),
        funnel.calls().stream()
            .map(
                call ->
                    !AggregateCall.FUNNEL_FUNCTIONS.contains(call.function())
                        ? call
                        : new AggregateCall(
                            call.function(),
                            call.arguments(),
                            List.of(
                                call.constants().getFirst(),
                                new Literal(modeNames, DataType.VARCHAR)),
                            false,
                            call.filterColumn(),
                            List.of(),
                            call.type()))
            .toList());
  }

  /** Counts the keys of a {@link #funnel} by group and level. */
  static PlanNode countLevels(PlanNode funnel) {
    List<Expression> groups =
        new ArrayList<>(Expressions.createReferences(funnel.getOutputTypes()));
    groups.remove(groups.size() - 2);
    return aggregate(funnel, groups, List.of(Measure.of("count")));
  }

  PlanNode latestRows(
      List<Expression> conjuncts, boolean descending, boolean nullsFirst, int limit) {
    return new PlanNode.Sort(
        scan(conjuncts),
        List.of(
            new SortKey(schema.getColumnIndex(schema.timeFieldId()), descending, nullsFirst),
            new SortKey(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()), true, false)),
        0,
        limit);
  }

  /** Adds the mask of the steps seen to a {@link #funnel}, as the plan of a time stripe does. */
  static PlanNode addStepMask(PlanNode plan) {
    PlanNode.Aggregate funnel = (PlanNode.Aggregate) plan;
    AggregateCall level = funnel.calls().getFirst();
    return new PlanNode.Aggregate(
        funnel.input(),
        funnel.groupColumns(),
        List.of(
            level,
            new AggregateCall(
                AggregateCall.FUNNEL_STEPS_FUNCTION,
                level.arguments(),
                List.of(),
                false,
                -1,
                List.of(),
                DataType.BIGINT)));
  }
}
