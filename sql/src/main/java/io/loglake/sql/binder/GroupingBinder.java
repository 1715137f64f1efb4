package io.loglake.sql.binder;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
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
import org.jspecify.annotations.Nullable;

/** Binds GROUP BY, and rewrites the expressions that are evaluated after it. */
final class GroupingBinder {
  private static final int MAX_GROUPING_SET_COUNT = 64;

  private final ColumnAllocator allocator;
  private final TypeCoercion coercion;
  private final DeferredColumns deferred;
  private final Scope scope;
  private final SqlSelect select;
  private final Function<SqlNode, Expression> keyBinder;
  private final Map<Expression, ColumnReference> columnByKey = new LinkedHashMap<>();
  private final Map<ColumnReference, ColumnReference> rewrittenPlaceholders = new HashMap<>();
  private final List<Set<Expression>> groupingSets;
  private final GroupKeyMatcher matcher;

  GroupingBinder(
      Binder binder,
      DeferredColumns deferred,
      Scope scope,
      SqlSelect select,
      Function<SqlNode, Expression> keyBinder) {
    this.allocator = binder.getAllocator();
    this.coercion = binder.getCoercion();
    this.deferred = deferred;
    this.scope = scope;
    this.select = select;
    this.keyBinder = keyBinder;
    groupingSets = multiplySets(select.getGroup() == null ? List.of() : select.getGroup());
    matcher =
        new GroupKeyMatcher(
            groupingSets.stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(key -> hasSeveralSets() || !isConstant(key))
                .toList());
  }

  /**
   * Returns the aggregation of {@code input}. Several grouping sets become a union of one
   * aggregation each.
   */
  Relation createAggregate(Relation input) {
    Map<ColumnReference, Expression> definitions = new LinkedHashMap<>();
    BitSet inputIds = input.findOutputIds();
    groupingSets.forEach(
        keys ->
            keys.forEach(
                key ->
                    columnByKey.computeIfAbsent(
                        key,
                        _ ->
                            key instanceof ColumnReference column
                                    && inputIds.get(column.index())
                                    && !JsonOperands.hasJsonType(key)
                                ? column
                                : allocator.defineColumn(
                                    definitions,
                                    ExpressionSimplifier.simplifyExpression(
                                        JsonOperands.createGroupKey(coercion, key)),
                                    key.type()))));
    deferred.getConstantOperands().forEach(this::checkConstantOperand);
    Map<ColumnReference, AggregateFunction> calls = new LinkedHashMap<>();
    List<Expression> operands = new ArrayList<>(definitions.values());
    deferred
        .listDefinitions(DeferredColumns.GroupAggregate.class)
        .forEach(
            (column, aggregate) -> {
              AggregateFunction call =
                  aggregate.call().transformExpressions(ExpressionSimplifier::simplifyExpression);
              calls.put(column, call.defineVolatileOperands(allocator, definitions));
              operands.addAll(call.getExpressions());
            });
    Relation rows = deferred.attachOperators(input, operands).applyDefinitions(definitions);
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

  /** Rewrites a whole select item or sort term. Only that can name an immutable constant key. */
  Expression rewriteTerm(Expression term) {
    return hasSeveralSets() && columnByKey.get(term) instanceof ColumnReference key
        ? key
        : rewriteExpression(term, null);
  }

  /** Returns the HAVING {@code condition} in terms of the group keys and aggregates. */
  Expression rewriteCondition(Expression condition) {
    Expression folded = GroupKeyMatcher.foldImmutableConstants(condition);
    Expression rewritten = rewriteNode(folded, ConditionPosition.FILTER, null);
    if (hasSeveralSets() && readsOptionalKey(rewritten) && matcher.canFactorKey(folded)) {
      throw BindErrors.createUnsupportedError(
          select,
          "a HAVING that repeats a condition in each operand of an OR, with an AND or OR as a key of grouping sets,");
    }
    return rewritten;
  }

  /** PostgreSQL takes only one of several equal select items as a key that has a subquery. */
  void checkRepeatedSubqueries(List<Expression> items) {
    for (Expression key : columnByKey.keySet()) {
      if (hasSeveralSets() && Collections.frequency(items, key) > 1 && containsSubquery(key)) {
        throw BindErrors.createUnsupportedError(
            select, "selecting a key of grouping sets twice, if it has a subquery,");
      }
    }
  }

  private Expression rewriteExpression(
      Expression expression, @Nullable List<Field> ungroupedFields) {
    return rewriteNode(
        GroupKeyMatcher.foldImmutableConstants(expression),
        ConditionPosition.OPERAND,
        ungroupedFields);
  }

  /**
   * Returns {@code node} in terms of the group keys and aggregates. An ungrouped column is added to
   * {@code ungroupedFields}, or is an error if that is null.
   */
  private Expression rewriteNode(
      Expression node, ConditionPosition position, @Nullable List<Field> ungroupedFields) {
    if (position.isNegated()
        && matcher.findKey(BoundExpressions.createNot(node)) instanceof Expression negatedKey
        && !position.isFlattened(node)
        && !containsSubquery(node)) {
      return BoundExpressions.createNot(Objects.requireNonNull(columnByKey.get(negatedKey)));
    }
    Expression key = matcher.findKey(node);
    if (key == null) {
      return rewriteOperands(node, position, ungroupedFields);
    }
    ColumnReference keyColumn = Objects.requireNonNull(columnByKey.get(key));
    if (!hasSeveralSets() || !(position.isRestructured(node) || containsSubquery(node))) {
      return keyColumn;
    }
    // PostgreSQL's planner does not recognize the key here, and computes it from its operands.
    List<Field> ungroupedOperands = new ArrayList<>();
    Expression recomputed = rewriteOperands(node, position, ungroupedOperands);
    if (!isOptionalKey(key) && !readsOptionalKey(recomputed)) {
      return keyColumn;
    }
    if (!ungroupedOperands.isEmpty()) {
      // PostgreSQL would read the column from an arbitrary row of the group. The negation of a key
      // gets the result of standard SQL instead.
      if (position.isNegated() && !position.isFlattened(node) && !containsSubquery(node)) {
        return keyColumn;
      }
      throw BindErrors.createUnsupportedError(
          select,
          "recomputing a key of grouping sets from the ungrouped column \"%s\" (compute the key in a subquery in FROM)"
              .formatted(ungroupedOperands.getFirst().name()));
    }
    return recomputed;
  }

  private Expression rewriteOperands(
      Expression node, ConditionPosition position, @Nullable List<Field> ungroupedFields) {
    if (node instanceof Call call) {
      ConditionPosition operandPosition = position.enterCall(call);
      List<Expression> operands = new ArrayList<>(call.arguments().size());
      for (Expression operand : call.arguments()) {
        operands.add(
            operandPosition.isGenerated()
                ? rewriteOperands(operand, operandPosition, ungroupedFields)
                : rewriteNode(operand, operandPosition, ungroupedFields));
      }
      return new Call(call.function(), operands, call.type());
    }
    return node instanceof ColumnReference column ? rewriteColumn(column, ungroupedFields) : node;
  }

  private boolean containsSubquery(Expression node) {
    if (node instanceof Call call) {
      return call.function().equals(BoundExpressions.SUBQUERY_VALUE)
          || call.arguments().stream().anyMatch(this::containsSubquery);
    }
    DeferredColumns.Definition definition =
        node instanceof ColumnReference column ? deferred.findDefinition(column) : null;
    return definition instanceof DeferredColumns.Exists
        || definition instanceof DeferredColumns.SubqueryAggregates;
  }

  private static boolean isConstant(Expression key) {
    return ScalarExpressions.findColumns(List.of(key)).isEmpty()
        && !ScalarExpressions.isVolatile(key);
  }

  private void checkConstantOperand(Expression operand) {
    if (hasSeveralSets() && readsOptionalKey(rewriteExpression(operand, null))) {
      throw BindErrors.createUnsupportedError(
          select,
          "a key that only some grouping sets contain, in an argument that must be constant,");
    }
  }

  /** Returns whether some grouping sets lack the group key {@code key}. */
  private boolean isOptionalKey(Expression key) {
    return !groupingSets.stream().allMatch(keys -> keys.contains(key));
  }

  private boolean readsOptionalKey(Expression rewritten) {
    return deferred
        .findColumnsTransitively(List.of(rewritten))
        .intersects(
            ScalarExpressions.findColumns(
                Maps.filterKeys(columnByKey, this::isOptionalKey).values()));
  }

  private Expression rewriteColumn(ColumnReference column, @Nullable List<Field> ungroupedFields) {
    if (deferred.findDefinition(column) != null) {
      // A cached result would not report its ungrouped columns again.
      Map<ColumnReference, ColumnReference> results =
          ungroupedFields == null ? rewrittenPlaceholders : new HashMap<>();
      if (!results.containsKey(column)) {
        results.put(
            column,
            deferred.transformOperands(
                column, operand -> rewriteExpression(operand, ungroupedFields), this::rewriteTerm));
      }
      return results.getOrDefault(column, column);
    }
    for (Field field : scope.fields()) {
      if (field.value().equals(column)) {
        if (ungroupedFields != null) {
          ungroupedFields.add(field);
          return column;
        }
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
