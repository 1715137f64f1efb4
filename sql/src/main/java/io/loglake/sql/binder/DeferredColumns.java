package io.loglake.sql.binder;

import com.google.common.collect.Iterables;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Decorrelator;
import io.loglake.sql.plan.EvaluationErrors;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import io.loglake.sql.plan.Subquery;
import io.loglake.sql.plan.WindowDefinition;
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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one SELECT's expressions that need a relational operator: aggregates, window
 * functions, subqueries and set-returning functions. Each is a placeholder column until the query's
 * relation reaches the stage that computes it.
 */
final class DeferredColumns {
  sealed interface Definition {}

  /** An aggregate of this SELECT. */
  record GroupAggregate(AggregateFunction call) implements Definition {}

  /** {@code grouping(...)}. */
  record GroupingMask(List<Expression> keys) implements Definition {}

  record WindowCall(AggregateFunction call, WindowDefinition window) implements Definition {}

  /** Aggregates over a subquery's rows. One placeholder is each key of {@code calls}. */
  record SubqueryAggregates(Subquery subquery, Map<ColumnReference, AggregateFunction> calls)
      implements Definition {}

  /** EXISTS, which becomes a semi join where it is a conjunct of a filter. */
  record Exists(Subquery subquery) implements Definition {}

  /**
   * A set-returning function in the select list; {@code value} is an output of its rows.
   *
   * @param indexedRows null unless the function can run beside another one
   */
  record SetFunction(
      SqlNode node, Subquery rows, Expression value, @Nullable IndexedRows indexedRows)
      implements Definition {}

  private final ColumnAllocator allocator;
  private final Map<ColumnReference, Definition> definitions = new LinkedHashMap<>();
  private final Map<Definition, ColumnReference> columnByCall = new HashMap<>();

  private final KeySubqueries keySubqueries = new KeySubqueries();
  private final List<Expression> constantOperands = new ArrayList<>();
  private boolean isInputEmpty;

  DeferredColumns(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Returns the placeholder of {@code definition}. Equal calls share one, so that ORDER BY matches
   * the select list.
   */
  ColumnReference defineColumn(Definition definition, DataType type) {
    return definition instanceof Exists
            || definition instanceof SetFunction
            || (definition instanceof GroupAggregate aggregate && aggregate.call().isVolatile())
            || (definition instanceof WindowCall window && window.call().isVolatile())
        ? allocator.defineColumn(definitions, definition, type)
        : columnByCall.computeIfAbsent(
            definition, _ -> allocator.defineColumn(definitions, definition, type));
  }

  /** Returns one placeholder for each of {@code calls}. */
  List<ColumnReference> defineSubqueryAggregates(Subquery subquery, AggregateFunction... calls) {
    Map<ColumnReference, AggregateFunction> callByColumn = new LinkedHashMap<>();
    Stream.of(calls).forEach(call -> allocator.defineColumn(callByColumn, call, call.type()));
    SubqueryAggregates definition = new SubqueryAggregates(subquery, callByColumn);
    callByColumn.keySet().forEach(column -> definitions.put(column, definition));
    return List.copyOf(callByColumn.keySet());
  }

  @Nullable Definition findDefinition(ColumnReference column) {
    return definitions.get(column);
  }

  <T extends Definition> Map<ColumnReference, T> listDefinitions(Class<T> type) {
    Map<ColumnReference, T> matches = new LinkedHashMap<>();
    definitions.forEach(
        (column, definition) -> {
          if (type.isInstance(definition)) {
            matches.put(column, type.cast(definition));
          }
        });
    return matches;
  }

  /**
   * Returns the placeholder of the same window call or subquery over transformed operands. {@code
   * termTransform} applies to PARTITION BY and ORDER BY.
   */
  ColumnReference transformOperands(
      ColumnReference column,
      UnaryOperator<Expression> transform,
      UnaryOperator<Expression> termTransform) {
    return switch (definitions.get(column)) {
      case WindowCall window ->
          defineColumn(
              new WindowCall(
                  window.call().transformExpressions(transform),
                  window.window().transformExpressions(termTransform)),
              column.type());
      case Exists exists ->
          defineColumn(new Exists(exists.subquery().transformArguments(transform)), column.type());
      case SubqueryAggregates aggregates ->
          defineSubqueryAggregates(
                  aggregates.subquery().transformArguments(transform),
                  Objects.requireNonNull(aggregates.calls().get(column)))
              .getFirst();
      case SetFunction function ->
          defineColumn(
              new SetFunction(
                  function.node(),
                  function.rows().transformArguments(transform),
                  function.value(),
                  function.indexedRows()),
              column.type());
      case null, default -> column;
    };
  }

  /**
   * Returns the ids of the columns that {@code expressions} read, directly or through placeholders.
   */
  BitSet findColumnsTransitively(Collection<? extends Expression> expressions) {
    return findColumns(expressions, this::listOperands);
  }

  /**
   * Like {@link #findColumnsTransitively}, but with the operands of aggregates and without the OVER
   * clauses.
   */
  BitSet findOperandColumns(Collection<? extends Expression> expressions) {
    return findColumns(
        expressions,
        column ->
            switch (definitions.get(column)) {
              case GroupAggregate aggregate -> aggregate.call().getExpressions();
              case GroupingMask mask -> mask.keys();
              case WindowCall window -> window.call().getExpressions();
              case null, default -> listOperands(column);
            });
  }

  private BitSet findColumns(
      Collection<? extends Expression> expressions,
      Function<ColumnReference, Collection<Expression>> operandLister) {
    BitSet ids = ScalarExpressions.findColumns(expressions);
    for (ColumnReference column : listPlaceholders(expressions)) {
      ids.or(findColumns(operandLister.apply(column), operandLister));
      if (definitions.get(column) instanceof Exists exists) {
        ids.or(exists.subquery().relation().findFreeIds());
      } else if (definitions.get(column) instanceof SubqueryAggregates aggregates) {
        ids.or(
            new Relation.Aggregate(aggregates.subquery().relation(), List.of(), aggregates.calls())
                .findFreeIds());
      }
    }
    return ids;
  }

  /** Returns whether {@code expression} contains an aggregate or a window function. */
  boolean containsAggregation(Expression expression) {
    return listPlaceholders(List.of(expression)).stream()
        .anyMatch(
            column ->
                switch (definitions.get(column)) {
                  case GroupAggregate _, GroupingMask _, WindowCall _ -> true;
                  case null, default ->
                      listOperands(column).stream().anyMatch(this::containsAggregation);
                });
  }

  /**
   * Extends {@code input} with the operators that compute the placeholders in {@code expressions}.
   */
  Relation attachOperators(Relation input, Collection<? extends Expression> expressions) {
    Relation relation = input;
    for (ColumnReference column : listPlaceholders(expressions)) {
      if (!relation.listOutputs().contains(column)) {
        relation =
            Binder.checkSize(
                attachOperator(
                    attachOperators(
                        relation, ExpressionSimplifier.simplifyAll(listOperands(column))),
                    column,
                    expressions));
      }
    }
    return relation;
  }

  /** Like {@link #attachOperators}, with the windows below any set-returning function. */
  Relation attachSelectList(Relation input, Collection<? extends Expression> expressions) {
    BitSet ids = findColumnsTransitively(expressions);
    List<ColumnReference> windows =
        listDefinitions(WindowCall.class).keySet().stream()
            .filter(column -> ids.get(column.index()))
            .toList();
    return attachOperators(attachSetFunctions(attachOperators(input, windows), ids), expressions);
  }

  /** Attaches the set-returning functions among {@code ids}, if several can run side by side. */
  private Relation attachSetFunctions(Relation input, BitSet ids) {
    Map<ColumnReference, SetFunction> functions = listDefinitions(SetFunction.class);
    functions.keySet().removeIf(column -> !ids.get(column.index()));
    List<Expression> operands =
        functions.keySet().stream().flatMap(column -> listOperands(column).stream()).toList();
    return functions.values().stream().map(SetFunction::node).distinct().count() < 2
            || functions.values().stream().anyMatch(function -> function.indexedRows() == null)
            || containsSetFunction(operands)
            || input.isAlwaysEmpty()
        ? input
        : IndexedRows.zipFunctions(
            allocator,
            attachOperators(input, ExpressionSimplifier.simplifyAll(operands)),
            functions);
  }

  boolean containsSetFunction(Collection<? extends Expression> expressions) {
    return findColumnsTransitively(expressions)
        .intersects(ScalarExpressions.findColumns(listDefinitions(SetFunction.class).keySet()));
  }

  /** Filters {@code input}, with the conjuncts that need no subquery first. */
  Relation attachFilter(Relation input, Expression predicate) {
    Map<Boolean, List<Expression>> byPlainness =
        Predicates.splitFilter(predicate).stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct -> listPlaceholders(List.of(conjunct)).isEmpty()));
    Relation relation = input.applyFilter(byPlainness.getOrDefault(true, List.of()));
    for (Expression conjunct : byPlainness.getOrDefault(false, List.of())) {
      boolean isNegated = ScalarExpressions.isCall(conjunct, "not");
      if ((isNegated ? Predicates.createNot(conjunct) : conjunct) instanceof ColumnReference column
          && definitions.get(column) instanceof Exists exists
          && !relation.listOutputs().contains(column)) {
        relation =
            Binder.checkSize(
                new Decorrelator(
                        allocator,
                        attachOperators(
                            relation, ExpressionSimplifier.simplifyAll(listOperands(column))),
                        exists
                            .subquery()
                            .transformArguments(ExpressionSimplifier::simplifyExpression))
                    .joinRows(isNegated ? JoinType.ANTI : JoinType.SEMI, Predicates.TRUE));
      } else {
        relation = attachOperators(relation, List.of(conjunct)).applyFilter(List.of(conjunct));
      }
    }
    return relation;
  }

  /**
   * Joins a subquery, for the rows of {@code input} where {@code readers} read one of its {@code
   * placeholders}.
   */
  private Relation joinSubquery(
      Relation input,
      SubqueryAggregates aggregates,
      Set<ColumnReference> placeholders,
      Collection<? extends Expression> readers) {
    List<Expression> guards = List.of();
    if (new Relation.Aggregate(aggregates.subquery().relation(), List.of(), aggregates.calls())
        .containsOperator(
            operator -> operator.getExpressions().stream().anyMatch(EvaluationErrors::canFail))) {
      List<ColumnReference> outputs = input.listOutputs();
      guards =
          EvaluationErrors.findGuards(
                  Iterables.concat(
                      readers,
                      definitions.keySet().stream()
                          .flatMap(
                              column ->
                                  ExpressionSimplifier.simplifyAll(listOperands(column)).stream())
                          .toList()),
                  placeholders)
              .stream()
              .takeWhile(
                  guard ->
                      !ScalarExpressions.isVolatile(guard)
                          && outputs.containsAll(listPlaceholders(List.of(guard))))
              .toList();
    }
    return new Decorrelator(
            allocator,
            input,
            aggregates.subquery().transformArguments(ExpressionSimplifier::simplifyExpression),
            guards)
        .joinAggregates(aggregates.calls());
  }

  private Relation attachOperator(
      Relation input, ColumnReference column, Collection<? extends Expression> readers) {
    return switch (definitions.get(column)) {
      case WindowCall window -> attachWindow(input, column, window);
      case SubqueryAggregates aggregates ->
          joinSubquery(input, aggregates, aggregates.calls().keySet(), readers);
      case Exists exists -> {
        ColumnReference rowCount = allocator.createColumn(DataType.BIGINT);
        yield joinSubquery(
                input,
                new SubqueryAggregates(
                    exists.subquery(), Map.of(rowCount, AggregateFunction.create("count"))),
                Set.of(column),
                readers)
            .applyDefinitions(
                Map.of(
                    column,
                    ScalarExpressions.createCall(">", rowCount, new Literal(0L, DataType.BIGINT))));
      }
      case SetFunction _ when input.isAlwaysEmpty() ->
          input.applyDefinitions(Map.of(column, new Literal(null, column.type())));
      case SetFunction function -> {
        if (listDefinitions(SetFunction.class).values().stream()
            .anyMatch(other -> other.node() != function.node())) {
          throw BindErrors.createUnsupportedError(
              function.node(),
              "more than one set-returning function in a select list, other than unnest and generate_subscripts,");
        }
        yield new Decorrelator(
                allocator,
                input,
                function.rows().transformArguments(ExpressionSimplifier::simplifyExpression))
            .joinRows(JoinType.INNER, Predicates.TRUE)
            .applyDefinitions(Map.of(column, function.value()));
      }
      case null, default ->
          throw new LogLakeException(
              ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed here");
    };
  }

  private Relation attachWindow(Relation input, ColumnReference column, WindowCall definition) {
    AggregateFunction call =
        definition.call().transformExpressions(ExpressionSimplifier::simplifyExpression);
    WindowDefinition window =
        definition.window().transformExpressions(ExpressionSimplifier::simplifyExpression);
    if (call.isVolatile()) {
      Map<ColumnReference, Expression> operands = new LinkedHashMap<>();
      AggregateFunction stableCall = call.defineVolatileOperands(allocator, operands);
      return new Relation.Window(
          input.applyDefinitions(operands), window, Map.of(column, stableCall));
    }
    if (input instanceof Relation.Window lower && lower.definition().equals(window)) {
      Map<ColumnReference, AggregateFunction> calls = new LinkedHashMap<>(lower.calls());
      calls.put(column, call);
      return new Relation.Window(lower.input(), window, calls);
    }
    return new Relation.Window(input, window, Map.of(column, call));
  }

  private List<ColumnReference> listPlaceholders(Collection<? extends Expression> expressions) {
    if (definitions.isEmpty()) {
      return List.of();
    }
    BitSet ids = ScalarExpressions.findColumns(expressions);
    return definitions.keySet().stream().filter(column -> ids.get(column.index())).toList();
  }

  private Collection<Expression> listOperands(ColumnReference column) {
    return switch (definitions.get(column)) {
      case WindowCall window ->
          Stream.concat(
                  window.call().getExpressions().stream(),
                  window.window().getExpressions().stream())
              .toList();
      case Exists exists -> exists.subquery().arguments().values();
      case SetFunction function -> function.rows().arguments().values();
      case SubqueryAggregates aggregates -> aggregates.subquery().arguments().values();
      case null, default -> List.of();
    };
  }

  KeySubqueries getKeySubqueries() {
    return keySubqueries;
  }

  /** Records an operand that reads the grouped row, but whose value was needed while binding. */
  void addConstantOperand(Expression operand) {
    constantOperands.add(operand);
  }

  List<Expression> getConstantOperands() {
    return constantOperands;
  }

  void setInput(Relation input) {
    isInputEmpty = input.isAlwaysEmpty();
  }

  /**
   * Returns whether the FROM clause never has a row, as for the catalog tables of sequences and
   * indexes.
   */
  boolean isInputEmpty() {
    return isInputEmpty;
  }
}
