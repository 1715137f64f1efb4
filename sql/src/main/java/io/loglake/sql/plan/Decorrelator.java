package io.loglake.sql.plan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.plan.Relation.Aggregate;
import io.loglake.sql.plan.Relation.Extend;
import io.loglake.sql.plan.Relation.Filter;
import io.loglake.sql.plan.Relation.Join;
import io.loglake.sql.plan.Relation.Sort;
import io.loglake.sql.plan.Relation.Union;
import io.loglake.sql.plan.Relation.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one subquery as a join. It first tries to move the correlated predicates up into the
 * join condition. Where that would change the result, it evaluates the subquery for the domain, the
 * distinct argument values of the outer relation, and joins the result back. The second way reads
 * the outer relation twice, and {@link SharedRelations} makes both reads agree.
 */
public final class Decorrelator {
  private final ColumnAllocator allocator;
  private final Relation outer;
  private final Subquery subquery;
  private final List<ColumnReference> parameters;
  private final BitSet parameterIds;
  private final List<Expression> guards;

  /** Keeps a relation with several readers one instance. */
  private final IdentityHashMap<Relation, Relation> rewrittenRelations = new IdentityHashMap<>();

  public Decorrelator(ColumnAllocator allocator, Relation outer, Subquery subquery) {
    this(allocator, outer, subquery, List.of());
  }

  /** The subquery's result is read only for the outer rows that satisfy {@code guards}. */
  public Decorrelator(
      ColumnAllocator allocator, Relation outer, Subquery subquery, List<Expression> guards) {
    this.guards = guards;
    this.allocator = allocator;
    this.outer = outer;
    this.subquery = subquery;
    parameters = List.copyOf(subquery.arguments().keySet());
    parameterIds = ScalarExpressions.findColumns(parameters);
  }

  /**
   * Joins the outer relation with the subquery's rows. {@code type} is INNER, LEFT, SEMI or ANTI.
   */
  public Relation joinRows(JoinType type, Expression condition) {
    Relation extended =
        type == JoinType.INNER && condition.equals(Predicates.TRUE) ? tryApplyToOuterRows() : null;
    if (extended != null) {
      return extended;
    }
    return isVolatilePerRow(subquery.relation())
        ? numberOuterRows().createJoin(type, condition)
        : createJoin(type, condition);
  }

  /** Moves the subquery's last operator above the join if it handles each row separately. */
  private @Nullable Relation tryApplyToOuterRows() {
    return switch (subquery.relation()) {
      case Extend extend -> {
        Map<ColumnReference, Expression> definitions = new LinkedHashMap<>(extend.definitions());
        definitions.replaceAll((_, definition) -> bindArguments(definition));
        yield joinInput(extend.input()).applyDefinitions(definitions);
      }
      case Relation.Replicate replicate ->
          new Relation.Replicate(
              joinInput(replicate.input()), bindArguments(replicate.count()), replicate.number());
      default -> subquery.relation().equals(Relation.SINGLE_ROW) ? outer : null;
    };
  }

  private Relation joinInput(Relation input) {
    return new Decorrelator(allocator, outer, subquery.withRelation(input))
        .joinRows(JoinType.INNER, Predicates.TRUE);
  }

  private boolean isVolatilePerRow(Relation relation) {
    return relation.containsOperator(
        operator -> operator.callsVolatileFunction() && isCorrelated(operator));
  }

  /**
   * Adds a row number to the arguments, so that outer rows with equal values get separate
   * evaluations.
   */
  private Decorrelator numberOuterRows() {
    Relation numbered =
        allocator.limitPartitions(
            outer, List.copyOf(subquery.arguments().values()), List.of(), 0, -1);
    Map<ColumnReference, Expression> arguments = new LinkedHashMap<>(subquery.arguments());
    allocator.defineColumn(arguments, numbered.listOutputs().getLast(), DataType.BIGINT);
    return new Decorrelator(
        allocator, numbered, new Subquery(subquery.relation(), arguments), guards);
  }

  /**
   * Returns whether {@code operator} may run once on all rows, including those that the correlated
   * predicates reject.
   */
  private boolean canRunUncorrelated(Relation operator) {
    return !readsParameters(operator)
        && !operator.callsVolatileFunction()
        && operator.getExpressions().stream().noneMatch(EvaluationErrors::hasRestrictedDomain);
  }

  private Relation createJoin(JoinType type, Expression condition) {
    List<Expression> conjuncts = new ArrayList<>();
    Relation inner = pullPredicates(subquery.relation(), conjuncts);
    if (inner == null) {
      conjuncts.clear();
      inner = renameParameters(pushDomain(subquery.relation()), conjuncts);
    } else if (conjuncts.isEmpty()
        && condition.equals(Predicates.TRUE)
        && (type == JoinType.SEMI || type == JoinType.ANTI)) {
      inner = new Sort(inner, List.of(), 0, 1);
    }
    conjuncts.add(condition);
    return new Join(type, outer, inner, bindArguments(Predicates.createAnd(conjuncts)));
  }

  /** Adds the columns of {@code calls}, computed over the subquery's rows, to each outer row. */
  public Relation joinAggregates(Map<ColumnReference, AggregateFunction> calls) {
    Aggregate aggregate = new Aggregate(subquery.relation(), List.of(), calls);
    if (!isCorrelated(aggregate)) {
      return new Join(JoinType.INNER, outer, aggregate, Predicates.TRUE);
    }
    return isVolatilePerRow(aggregate)
        ? numberOuterRows().joinCorrelatedAggregate(aggregate)
        : joinCorrelatedAggregate(aggregate);
  }

  private Relation joinCorrelatedAggregate(Aggregate aggregate) {
    List<Expression> predicates = new ArrayList<>();
    Relation input =
        canRunUncorrelated(aggregate) ? pullPredicates(aggregate.input(), predicates) : null;
    Map<ColumnReference, Expression> keys = new LinkedHashMap<>();
    List<Expression> conjuncts = new ArrayList<>();
    if (input == null
        || !predicates.stream().allMatch(predicate -> addGroupKey(predicate, keys, conjuncts))) {
      conjuncts.clear();
      return joinGroups(outer, groupByDomain(aggregate, conjuncts), conjuncts, true);
    }
    return joinGroups(
        outer,
        new Aggregate(input.applyDefinitions(keys), List.copyOf(keys.keySet()), aggregate.calls()),
        conjuncts,
        true);
  }

  /** Left-joins groups; a row without a group gets each call's result for an empty input. */
  private Relation joinGroups(
      Relation left, Aggregate groups, List<Expression> conjuncts, boolean bindsArguments) {
    Map<ColumnReference, AggregateFunction> calls = new LinkedHashMap<>();
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    groups
        .calls()
        .forEach(
            (column, call) -> {
              ColumnReference nullableResult = allocator.defineColumn(calls, call, call.type());
              results.put(
                  column,
                  call.isZeroOnEmptyInput()
                      ? ScalarExpressions.createCall(
                          "coalesce", nullableResult, new Literal(0L, call.type()))
                      : nullableResult);
            });
    Expression condition = Predicates.createAnd(conjuncts);
    return new Join(
            JoinType.LEFT,
            left,
            new Aggregate(groups.input(), groups.keys(), calls),
            bindsArguments ? bindArguments(condition) : condition)
        .applyDefinitions(results);
  }

  /**
   * Turns {@code inner = outer} into a group key and a join conjunct; returns false for a predicate
   * that mixes both sides otherwise.
   */
  private boolean addGroupKey(
      Expression predicate, Map<ColumnReference, Expression> keys, List<Expression> conjuncts) {
    if (ScalarExpressions.readsOnly(predicate, parameterIds)) {
      return conjuncts.add(predicate);
    }
    if (predicate instanceof Call call && call.function().equals("=")) {
      for (int side = 0; side < 2; side++) {
        Expression innerSide = call.arguments().get(side);
        Expression outerSide = call.arguments().get(1 - side);
        if (!ScalarExpressions.readsAny(innerSide, parameterIds)
            && ScalarExpressions.readsOnly(outerSide, parameterIds)) {
          return conjuncts.add(
              new Call(
                  "=",
                  List.of(outerSide, allocator.defineColumn(keys, innerSide, innerSide.type())),
                  DataType.BOOLEAN));
        }
      }
    }
    return false;
  }

  /**
   * Removes the correlated predicates and adds them to {@code predicates}; returns null if one
   * cannot move to the top.
   */
  private @Nullable Relation pullPredicates(Relation relation, List<Expression> predicates) {
    if (!isCorrelated(relation)) {
      return relation;
    }
    Relation firstInput = relation.getInputs().getFirst();
    boolean isTransparent =
        switch (relation) {
          case Filter _ -> true;
          case Extend _, Relation.Replicate _ -> canRunUncorrelated(relation);
          case Sort sort -> !sort.dropsRows() && !readsParameters(sort);
          case Join join ->
              !isCorrelated(join.right())
                  && (join.type() == JoinType.INNER
                      || join.type() != JoinType.RIGHT
                          && join.type() != JoinType.FULL
                          && !readsParameters(join));
          default -> false;
        };
    Relation input =
        isTransparent && !relation.callsVolatileFunction()
            ? pullPredicates(firstInput, predicates)
            : null;
    return input == null
        ? null
        : switch (relation) {
          case Filter filter -> input.applyFilter(pullConjuncts(filter.predicate(), predicates));
          case Join join ->
              new Join(
                  join.type(),
                  input,
                  join.right(),
                  Predicates.createAnd(pullConjuncts(join.condition(), predicates)));

          default -> relation.transformInputs(_ -> input);
        };
  }

  private List<Expression> pullConjuncts(
      Expression predicate, List<Expression> correlatedConjuncts) {
    List<Expression> localConjuncts = new ArrayList<>();
    Predicates.splitFilter(predicate)
        .forEach(
            conjunct ->
                (ScalarExpressions.readsAny(conjunct, parameterIds)
                        ? correlatedConjuncts
                        : localConjuncts)
                    .add(conjunct));
    return localConjuncts;
  }

  /**
   * Returns the rows of {@code relation} for each row of the domain, with the parameters as
   * additional columns.
   */
  private Relation pushDomain(Relation relation) {
    Relation rewritten = rewrittenRelations.get(relation);
    if (rewritten == null) {
      rewritten = pushDomainIntoOperator(relation);
      rewrittenRelations.put(relation, rewritten);
    }
    return rewritten;
  }

  private Relation pushDomainIntoOperator(Relation relation) {
    if (!isCorrelated(relation)) {
      return new Join(JoinType.INNER, relation, createDomain(), Predicates.TRUE);
    }
    return switch (relation) {
      case Aggregate aggregate when aggregate.keys().isEmpty() -> {
        List<Expression> conjuncts = new ArrayList<>();
        yield joinGroups(createDomain(), groupByDomain(aggregate, conjuncts), conjuncts, false);
      }
      case Aggregate aggregate ->
          new Aggregate(
              pushDomain(aggregate.input()), appendParameters(aggregate.keys()), aggregate.calls());
      case Sort sort when sort.dropsRows() ->
          allocator.limitPartitions(
              pushDomain(sort.input()), parameters, sort.ordering(), sort.offset(), sort.limit());
      case Window window ->
          new Window(
              pushDomain(window.input()),
              new WindowDefinition(
                  Stream.concat(window.definition().partitioning().stream(), parameters.stream())
                      .toList(),
                  window.definition().ordering(),
                  window.definition().frame()),
              window.calls());
      case Union union ->
          new Union(
              appendParameters(union.outputs()),
              union.inputs().stream().map(this::pushDomain).toList(),
              union.projections().stream()
                  .map(
                      projection ->
                          Stream.concat(projection.stream(), parameters.stream()).toList())
                  .toList());
      case Join join -> pushDomainIntoJoin(join);
      default -> relation.transformInputs(this::pushDomain);
    };
  }

  private Relation pushDomainIntoJoin(Join join) {
    if (join.type() == JoinType.FULL) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "a correlated FULL JOIN is not supported");
    }
    if (join.type() == JoinType.RIGHT) {
      return pushDomainIntoJoin(
          new Join(JoinType.LEFT, join.right(), join.left(), join.condition()));
    }
    List<Expression> conjuncts = new ArrayList<>(List.of(join.condition()));
    Relation right =
        isCorrelated(join.right())
            ? renameParameters(pushDomain(join.right()), conjuncts)
            : join.right();
    return new Join(join.type(), pushDomain(join.left()), right, Predicates.createAnd(conjuncts));
  }

  private Aggregate groupByDomain(Aggregate aggregate, List<Expression> conjuncts) {
    List<ColumnReference> keys = createParameterCopies(conjuncts);
    return new Aggregate(
        pushDomain(aggregate.input())
            .applyDefinitions(ScalarExpressions.zipColumns(keys, parameters)),
        keys,
        aggregate.calls());
  }

  /**
   * Replaces the parameter columns of {@code relation} with copies, and adds the conjuncts that
   * match both.
   */
  private Relation renameParameters(Relation relation, List<Expression> conjuncts) {
    List<ColumnReference> outputs = relation.listOutputs();
    outputs.removeAll(parameters);
    List<ColumnReference> sources = appendParameters(outputs);
    outputs.addAll(createParameterCopies(conjuncts));
    return Relation.createProjection(relation, outputs, sources);
  }

  private List<ColumnReference> createParameterCopies(List<Expression> conjuncts) {
    List<ColumnReference> copies = allocator.createColumns(parameters);
    ScalarExpressions.zipColumns(parameters, copies)
        .forEach(
            (parameter, copy) -> conjuncts.add(Predicates.createNullSafeEquality(parameter, copy)));
    return copies;
  }

  private Relation createDomain() {
    List<Expression> arguments = parameters.stream().map(this::bindArguments).toList();
    BitSet ids =
        ScalarExpressions.findColumns(Stream.concat(arguments.stream(), guards.stream()).toList());
    ids.and(outer.findOutputIds());
    return new Aggregate(
        Relation.createProjection(
            findDomainSource(outer, ids).applyFilter(guards), parameters, arguments),
        parameters,
        Map.of());
  }

  /**
   * Skips the operators that only add columns outside {@code ids}, such as the joins of earlier
   * subqueries.
   */
  private static Relation findDomainSource(Relation relation, BitSet ids) {
    if (relation instanceof Extend
        || (relation instanceof Join join && join.type() == JoinType.LEFT)) {
      Relation input = relation.getInputs().getFirst();
      if (ids.stream().allMatch(input.findOutputIds()::get)) {
        return findDomainSource(input, ids);
      }
    }
    return relation;
  }

  private List<ColumnReference> appendParameters(List<ColumnReference> columns) {
    return Stream.concat(columns.stream(), parameters.stream()).toList();
  }

  private Expression bindArguments(Expression expression) {
    return ScalarExpressions.replaceColumns(expression, subquery.arguments());
  }

  private boolean isCorrelated(Relation relation) {
    return relation.findFreeIds().intersects(parameterIds);
  }

  private boolean readsParameters(Relation operator) {
    return ScalarExpressions.findColumns(operator.getExpressions()).intersects(parameterIds);
  }
}
