package io.loglake.sql.binder;

import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;

/** Binds GROUP BY, and rewrites the expressions that are evaluated after it. */
final class GroupingBinder {
  private static final int MAX_GROUPING_SET_COUNT = 64;

  private final ColumnAllocator allocator;
  private final DeferredColumns deferred;
  private final Scope scope;
  private final SqlSelect select;
  private final Function<SqlNode, Expression> keyBinder;
  private final Map<Expression, ColumnReference> columnByKey = new LinkedHashMap<>();
  private final Map<ColumnReference, ColumnReference> rewrittenPlaceholders = new HashMap<>();
  private final List<Set<Expression>> groupingSets;

  GroupingBinder(
      Binder binder,
      DeferredColumns deferred,
      Scope scope,
      SqlSelect select,
      Function<SqlNode, Expression> keyBinder) {
    this.allocator = binder.getAllocator();
    this.deferred = deferred;
    this.scope = scope;
    this.select = select;
    this.keyBinder = keyBinder;
    groupingSets = multiplySets(select.getGroup() == null ? List.of() : select.getGroup());
  }

  /**
   * Returns the aggregation of {@code input}. Several grouping sets become a union of one
   * aggregation each.
   */
  Relation createAggregate(Relation input) {
    Map<ColumnReference, Expression> keyDefinitions = new LinkedHashMap<>();
    BitSet inputIds = input.findOutputIds();
    groupingSets.forEach(
        keys ->
            keys.forEach(
                key ->
                    columnByKey.computeIfAbsent(
                        key,
                        _ ->
                            key instanceof ColumnReference column && inputIds.get(column.index())
                                ? column
                                : allocator.defineColumn(keyDefinitions, key, key.type()))));
    Map<ColumnReference, AggregateFunction> calls = new LinkedHashMap<>();
    List<Expression> operands = new ArrayList<>(keyDefinitions.values());
    deferred
        .listDefinitions(DeferredColumns.GroupAggregate.class)
        .forEach(
            (column, aggregate) -> {
              calls.put(column, aggregate.call());
              operands.addAll(aggregate.call().getExpressions());
            });
    Relation rows = deferred.attachOperators(input, operands).applyDefinitions(keyDefinitions);
    List<Relation> aggregates =
        groupingSets.stream()
            .<Relation>map(
                keys ->
                    new Relation.Aggregate(
                        rows, keys.stream().map(columnByKey::get).toList(), calls))
            .toList();
    Map<ColumnReference, DeferredColumns.GroupingMask> masks =
        deferred.listDefinitions(DeferredColumns.GroupingMask.class);
    if (aggregates.size() == 1 && masks.isEmpty()) {
      return aggregates.getFirst();
    }

    List<List<Expression>> projections = new ArrayList<>();
    for (Set<Expression> keys : groupingSets) {
      List<Expression> projection = new ArrayList<>();
      columnByKey.forEach(
          (key, column) ->
              projection.add(keys.contains(key) ? column : new Literal(null, column.type())));
      projection.addAll(calls.keySet());
      masks.values().forEach(mask -> projection.add(computeMask(mask.keys(), keys)));
      projections.add(projection);
    }
    return Binder.checkSize(
        new Relation.Union(
            Stream.of(columnByKey.values(), calls.keySet(), masks.keySet())
                .flatMap(Collection::stream)
                .toList(),
            aggregates,
            projections));
  }

  boolean hasSeveralSets() {
    return groupingSets.size() > 1;
  }

  /** Returns {@code expression} in terms of the group keys and aggregates. */
  Expression rewriteExpression(Expression expression) {
    // A constant equals a constant key by coincidence; only a whole select item can name that key.
    if (expression instanceof Literal) {
      return groupingSets.size() > 1 && columnByKey.containsKey(expression)
          ? Objects.requireNonNull(columnByKey.get(expression))
          : expression;
    }
    return ScalarExpressions.replaceSubexpressions(
        GroupKeyMarkers.removeMarkers(expression),
        node -> {
          ColumnReference keyColumn = node instanceof Literal ? null : columnByKey.get(node);
          return keyColumn == null && node instanceof ColumnReference column
              ? rewriteColumn(column)
              : keyColumn;
        });
  }

  private Expression rewriteColumn(ColumnReference column) {
    if (deferred.findDefinition(column) != null) {
      if (!rewrittenPlaceholders.containsKey(column)) {
        rewrittenPlaceholders.put(
            column, deferred.transformOperands(column, this::rewriteExpression));
      }
      return rewrittenPlaceholders.getOrDefault(column, column);
    }
    for (Field field : scope.fields()) {
      if (field.value().equals(column)) {
        throw BindErrors.createError(
            ErrorCode.GROUPING_ERROR,
            findReference(field.name()),
            "column \"%s%s\" must appear in the GROUP BY clause or be used in an aggregate function"
                .formatted(field.table() == null ? "" : field.table() + ".", field.name()));
      }
    }
    return column;
  }

  private SqlNode findReference(String name) {
    return select.getSelectList().stream()
        .filter(
            item ->
                ColumnNames.deriveName(
                        item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item)
                    .equals(name))
        .findFirst()
        .orElse(select);
  }

  private Literal computeMask(List<Expression> arguments, Set<Expression> keys) {
    if (!columnByKey.keySet().containsAll(arguments) || arguments.size() > 31) {
      throw BindErrors.createError(
          ErrorCode.GROUPING_ERROR,
          select,
          "arguments to GROUPING must be at most 31 grouping expressions of the associated query level");
    }
    return new Literal(
        arguments.stream()
            .mapToLong(argument -> keys.contains(argument) ? 0 : 1)
            .reduce(0, (mask, bit) -> mask * 2 + bit),
        DataType.INTEGER);
  }

  private List<Set<Expression>> multiplySets(List<SqlNode> elements) {
    List<Set<Expression>> product = List.of(Set.of());
    for (SqlNode element : elements) {
      product = multiplySets(product, expandElement(element));
    }
    return product;
  }

  private List<Set<Expression>> multiplySets(
      List<Set<Expression>> leftSets, List<Set<Expression>> rightSets) {
    if (leftSets.size() * rightSets.size() > MAX_GROUPING_SET_COUNT) {
      throw BindErrors.createError(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          select,
          "query has more than " + MAX_GROUPING_SET_COUNT + " grouping sets");
    }
    return leftSets.stream()
        .flatMap(
            left ->
                rightSets.stream()
                    .<Set<Expression>>map(right -> Sets.union(left, right).immutableCopy()))
        .toList();
  }

  private List<Set<Expression>> expandElement(SqlNode element) {
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case GROUPING_SETS ->
          operands.stream().flatMap(operand -> expandElement(operand).stream()).toList();
      case GROUP_BY_DISTINCT -> multiplySets(operands).stream().distinct().toList();
      case ROLLUP ->
          IntStream.rangeClosed(0, Math.min(operands.size(), MAX_GROUPING_SET_COUNT))
              .mapToObj(
                  dropCount ->
                      multiplySets(operands.subList(0, operands.size() - dropCount)).getFirst())
              .toList();
      case CUBE ->
          operands.stream()
              .map(operand -> List.of(expandElement(operand).getFirst(), Set.<Expression>of()))
              .reduce(List.of(Set.of()), this::multiplySets);
      case ROW -> multiplySets(operands);
      default ->
          List.of(element instanceof SqlNodeList ? Set.of() : Set.of(keyBinder.apply(element)));
    };
  }
}
