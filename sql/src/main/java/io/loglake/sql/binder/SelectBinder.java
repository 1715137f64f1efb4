package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Ordering;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT in their order of evaluation. */
final class SelectBinder {
  private static final int MAX_COLUMN_COUNT = 1664;

  private final Binder binder;
  private final ColumnAllocator allocator;
  private final @Nullable SqlOrderBy orderBy;
  private final DeferredColumns deferred;
  private final List<String> names = new ArrayList<>();
  private final List<Expression> items = new ArrayList<>();

  /**
   * Each binding of a subquery or a volatile aggregate has new placeholders, so terms are matched
   * by syntax.
   */
  private final Map<SqlNode, Expression> boundTerms = new LinkedHashMap<>();

  /** The indexes of the select items that GROUP BY refers to. */
  private final BitSet groupedItemIndexes = new BitSet();

  /** {@code orderBy} holds the ORDER BY, OFFSET and LIMIT clauses. */
  SelectBinder(Binder binder, @Nullable SqlOrderBy orderBy) {
    this.binder = binder;
    this.orderBy = orderBy;
    allocator = binder.getAllocator();
    deferred = new DeferredColumns(allocator);
  }

  BoundQuery bindSelect(SqlSelect select, Scope outerScope) {
    FromBinder.BoundTable from = new FromBinder(binder, outerScope).bindFrom(select.getFrom());
    Scope scope = outerScope.withFields(from.fields());
    Map<String, SqlWindow> windows = new HashMap<>();
    select
        .getWindowList()
        .forEach(
            node ->
                windows.put(String.valueOf(((SqlWindow) node).getDeclName()), (SqlWindow) node));
    ExpressionBinder expressions =
        new ExpressionBinder(binder, scope, deferred, Clause.SELECT_LIST, windows);
    Relation relation = from.relation();
    deferred.setInput(relation);
    if (select.getWhere() != null) {
      Expression condition =
          ExpressionSimplifier.simplifyExpression(
              expressions.withClause(Clause.WHERE).bindCondition(select.getWhere(), "WHERE"));
      relation =
          deferred.attachFilter(
              binder.getCommonTables().restrictLateralDomains(relation, condition), condition);
    }
    if (select.getGroup() != null) {
      deferred.getKeySubqueries().addKeys(select.getGroup(), select.getSelectList(), scope);
    }
    select.getSelectList().forEach(item -> bindItem(item, expressions, scope));
    Expression having =
        select.getHaving() == null
            ? Predicates.TRUE
            : expressions.withClause(Clause.HAVING).bindCondition(select.getHaving(), "HAVING");
    List<Ordering> ordering = bindOrderTerms(expressions);
    SqlNodeList keywords = (SqlNodeList) select.getOperandList().getFirst();
    List<Expression> distinctKeys =
        new ArrayList<>(
            keywords.stream()
                .skip(1)
                .map(key -> bindOutputReference(key, expressions, "DISTINCT ON"))
                .toList());
    checkDistinctOrdering(keywords, distinctKeys, ordering);
    if (select.getGroup() != null
        || select.getHaving() != null
        || !deferred.listDefinitions(DeferredColumns.GroupAggregate.class).isEmpty()) {
      GroupingBinder grouping =
          new GroupingBinder(
              binder, deferred, scope, select, key -> bindGroupKey(key, expressions, scope));
      checkRepeatedKeys(select, grouping.hasSeveralSets());
      relation = grouping.createAggregate(relation);
      grouping.checkRepeatedSubqueries(items);
      items.replaceAll(
          item -> allocator.getDeclaredTypes().inheritType(grouping.rewriteTerm(item), item));
      distinctKeys.replaceAll(grouping::rewriteTerm);
      ordering = Ordering.transformAll(ordering, grouping::rewriteTerm);
      relation =
          deferred.attachFilter(
              relation, ExpressionSimplifier.simplifyExpression(grouping.rewriteCondition(having)));
    }
    (keywords.size() == 1 ? items : distinctKeys)
        .replaceAll(key -> JsonOperands.createGroupKey(binder.getCoercion(), key));
    return bindResult(relation, ordering, !keywords.isEmpty(), distinctKeys, outerScope);
  }

  /** Applies ORDER BY and LIMIT to a query that is not a SELECT. */
  BoundQuery bindOrdering(BoundQuery query, Scope outerScope) {
    names.addAll(query.names());
    items.addAll(query.columns());
    Scope scope = outerScope.withFields(FromBinder.BoundTable.create(query, null).fields());
    return bindResult(
        query.relation(),
        bindOrderTerms(new ExpressionBinder(binder, scope, deferred, Clause.VALUES, Map.of())),
        false,
        List.of(),
        outerScope);
  }

  private BoundQuery bindResult(
      Relation input,
      List<Ordering> ordering,
      boolean isDistinct,
      List<Expression> distinctKeys,
      Scope outerScope) {
    Map<Expression, ColumnReference> columnByExpression = new HashMap<>();
    Map<ColumnReference, Expression> definitions = new LinkedHashMap<>();
    BitSet inputIds = input.findOutputIds();
    UnaryOperator<Expression> define =
        term -> {
          Expression value = ExpressionSimplifier.simplifyExpression(term);
          return value instanceof ColumnReference column && inputIds.get(column.index())
                  || value instanceof Literal && !isDistinct
              ? value
              : columnByExpression.computeIfAbsent(
                  term, _ -> allocator.defineColumn(definitions, value, value.type()));
        };
    List<Expression> columns = new ArrayList<>();
    for (Expression item : items) {
      // Each mention of a volatile expression in the select list has its own value.
      Expression column =
          ScalarExpressions.isVolatile(item) && columnByExpression.containsKey(item)
              ? allocator.defineColumn(
                  definitions, ExpressionSimplifier.simplifyExpression(item), item.type())
              : define.apply(item);
      columns.add(allocator.getDeclaredTypes().inheritType(column, item));
    }
    List<Ordering> terms = Ordering.transformAll(ordering, define);
    List<Expression> keys = distinctKeys.stream().map(define).toList();
    if (!keys.isEmpty()
        && !ordering.isEmpty()
        && deferred.containsSetFunction(items)
        && !deferred.containsSetFunction(distinctKeys)
        && !deferred.containsSetFunction(ordering.stream().map(Ordering::expression).toList())) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "a set-returning function that is in neither DISTINCT ON nor its ORDER BY is not supported");
    }
    Relation relation =
        deferred.attachSelectList(input, definitions.values()).applyDefinitions(definitions);
    if (!keys.isEmpty()) {
      relation =
          allocator.limitPartitions(
              relation,
              keys,
              terms.stream().filter(term -> !keys.contains(term.expression())).toList(),
              0,
              1);
    } else if (isDistinct) {
      relation =
          new Relation.Aggregate(
              relation,
              columns.stream().map(ColumnReference.class::cast).distinct().toList(),
              Map.of());
    }
    Relation.Sort sort =
        new Relation.Sort(
            relation,
            terms.stream().filter(term -> !(term.expression() instanceof Literal)).toList(),
            orderBy == null ? 0 : bindRowCount(orderBy.offset, "OFFSET", 0, outerScope),
            orderBy == null ? -1 : bindRowCount(orderBy.fetch, "LIMIT", -1, outerScope));
    return new BoundQuery(
        sort.dropsRows() || !sort.ordering().isEmpty() ? sort : relation, names, columns);
  }

  private void bindItem(SqlNode item, ExpressionBinder expressions, Scope scope) {
    if (item instanceof SqlIdentifier star && star.isStar()) {
      for (Field field : scope.expandStar(star)) {
        names.add(field.name());
        items.add(field.useValue());
      }
    } else {
      SqlNode value = item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
      names.add(ColumnNames.deriveName(item));
      items.add(expressions.bindExpression(value));
      boundTerms.put(value, items.getLast());
    }
    if (items.size() > MAX_COLUMN_COUNT) {
      throw BindErrors.createError(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          item,
          "target lists can have at most " + MAX_COLUMN_COUNT + " entries");
    }
  }

  private List<Ordering> bindOrderTerms(ExpressionBinder expressions) {
    return orderBy == null
        ? List.of()
        : expressions.bindOrdering(
            orderBy.orderList, term -> bindOutputReference(term, expressions, "ORDER BY"));
  }

  /** In GROUP BY, a bare name is an input column before it is an output name. */
  private Expression bindGroupKey(SqlNode key, ExpressionBinder expressions, Scope scope) {
    boolean isInputName =
        key instanceof SqlIdentifier name
            && name.isSimple()
            && (scope.hasLocalColumn(name.getSimple())
                || FunctionBinder.isNiladicFunction(name, scope));
    Expression expression =
        isInputName
            ? expressions.bindExpression(key)
            : bindOutputReference(key, expressions.withClause(Clause.GROUP_BY), "GROUP BY");
    if (deferred.containsAggregation(expression)) {
      throw BindErrors.createError(
          ErrorCode.GROUPING_ERROR,
          key,
          "aggregate and window functions are not allowed in GROUP BY");
    }
    int itemIndex =
        key instanceof SqlNumericLiteral number
            ? number.intValue(true) - 1
            : key instanceof SqlIdentifier name && name.isSimple() && !isInputName
                ? names.indexOf(name.getSimple())
                : items.indexOf(expression);
    if (itemIndex >= 0) {
      groupedItemIndexes.set(itemIndex);
    }
    return expression;
  }

  /** Keys are matched by expression, whereas PostgreSQL tells equal select items apart. */
  private void checkRepeatedKeys(SqlSelect select, boolean hasSeveralSets) {

    List<Expression> keys = groupedItemIndexes.stream().mapToObj(items::get).toList();
    for (Expression key : keys) {
      if ((hasSeveralSets || ScalarExpressions.isVolatile(key))
          && Collections.frequency(
                  GroupKeyMatcher.foldImmutableConstants(key) instanceof Literal ? items : keys,
                  key)
              > 1) {
        throw BindErrors.createUnsupportedError(
            select, "grouping separately by two select items with the same expression");
      }
    }
  }

  /** Binds an output column's number or name, or else an expression over the input. */
  private Expression bindOutputReference(
      SqlNode node, ExpressionBinder expressions, String clause) {
    if (node instanceof SqlLiteral) {
      long number =
          node instanceof SqlNumericLiteral literal && literal.isExact()
              ? literal
                  .getValueAs(BigDecimal.class)
                  .min(BigDecimal.valueOf(Integer.MAX_VALUE))
                  .longValue()
              : 0;
      if (number >= 1 && number <= items.size()) {
        return items.get((int) number - 1);
      }
      if (node instanceof SqlNumericLiteral || node instanceof SqlCharStringLiteral) {
        throw node instanceof SqlNumericLiteral
            ? BindErrors.createError(
                ErrorCode.UNDEFINED_COLUMN,
                node,
                clause + " position " + number + " is not in select list")
            : BindErrors.createError(
                ErrorCode.SYNTAX_ERROR, node, "non-integer constant in " + clause);
      }
    }
    if (node instanceof SqlIdentifier name
        && name.isSimple()
        && !FunctionBinder.isNiladicFunction(name, expressions.scope())) {
      List<Expression> matches =
          IntStream.range(0, names.size())
              .filter(index -> names.get(index).equals(name.getSimple()))
              .mapToObj(items::get)
              .distinct()
              .toList();
      if (matches.size() > 1) {
        throw BindErrors.createError(
            ErrorCode.AMBIGUOUS_COLUMN,
            node,
            clause + " \"" + name.getSimple() + "\" is ambiguous");
      }
      if (!matches.isEmpty()) {
        return matches.getFirst();
      }
    }
    if (SyntaxTrees.findEqualKey(boundTerms, node) instanceof Expression repeated) {
      return repeated;
    }
    Expression term = expressions.bindExpression(node);
    boundTerms.put(node, term);
    return term;
  }

  private void checkDistinctOrdering(
      SqlNodeList keywords, List<Expression> distinctKeys, List<Ordering> ordering) {
    List<Expression> terms = ordering.stream().map(Ordering::expression).distinct().toList();
    if (!distinctKeys.isEmpty()
        && !distinctKeys.containsAll(
            terms.subList(0, Math.min(terms.size(), new HashSet<>(distinctKeys).size())))) {
      throw BindErrors.createError(
          ErrorCode.GROUPING_ERROR,
          keywords.get(1),
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    if (keywords.size() == 1 && orderBy != null && !items.containsAll(terms)) {
      throw BindErrors.createError(
          ErrorCode.GROUPING_ERROR,
          orderBy.orderList,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
  }

  private long bindRowCount(@Nullable SqlNode node, String clause, long defaultCount, Scope scope) {
    return node == null
        ? defaultCount
        : binder.bindNested(
            node,
            () -> {
              Expression count =
                  new ExpressionBinder(
                          binder, scope, new DeferredColumns(allocator), Clause.LIMIT, Map.of())
                      .bindExpression(node);
              if (!(binder.getCoercion().requireConstant(count, DataType.BIGINT, clause).value()
                  instanceof Long value)) {
                return defaultCount;
              }
              if (value < 0) {
                throw new LogLakeException(
                    clause.equals("LIMIT")
                        ? ErrorCode.INVALID_ROW_COUNT_IN_LIMIT
                        : ErrorCode.INVALID_ROW_COUNT_IN_OFFSET,
                    clause + " must not be negative");
              }
              // The bound keeps offset + limit within a long.
              return Math.min(value, Long.MAX_VALUE / 2);
            });
  }
}
