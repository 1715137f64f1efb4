package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.engine.value.ValueOrder;
import io.loglake.sql.plan.Relation.Aggregate;
import io.loglake.sql.plan.Relation.Extend;
import io.loglake.sql.plan.Relation.Filter;
import io.loglake.sql.plan.Relation.Join;
import io.loglake.sql.plan.Relation.Replicate;
import io.loglake.sql.plan.Relation.Sort;
import io.loglake.sql.plan.Relation.Union;
import io.loglake.sql.plan.Relation.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves each conjunct as close to the scans as it can go, and orders inner joins to avoid cross
 * products.
 */
final class PredicatePushdown {
  private static final int MAX_INLINED_NODE_COUNT = 200;

  private final NavigableMap<Integer, SharedFilters> filtersBySharedId = new TreeMap<>();
  private final Map<Integer, Relation> inputBySharedId = new HashMap<>();
  private final PlanMemory memory;

  PredicatePushdown(PlanMemory memory) {
    this.memory = memory;
  }

  /** Rewrites {@code root}, and the inputs that {@link #getSharedInput} returns. */
  Relation rewritePlan(Relation root) {
    Relation result = pushPredicates(root, List.of());
    // A shared result reads only those with lower ids, so all readers of the last are known.
    while (!filtersBySharedId.isEmpty()) {
      SharedFilters filters = filtersBySharedId.pollLastEntry().getValue();
      Relation.Shared shared = filters.getShared();
      inputBySharedId.put(shared.id(), pushPredicates(shared.input(), filters.deriveConjuncts()));
    }
    memory.restartCount();
    return result;
  }

  /** Returns the input of {@code shared} without rows that all its readers reject. */
  Relation getSharedInput(Relation.Shared shared) {
    return Objects.requireNonNull(inputBySharedId.get(shared.id()));
  }

  /** Returns {@code relation} filtered by {@code conjuncts}. */
  private Relation pushPredicates(Relation relation, List<Expression> conjuncts) {
    if (conjuncts.stream().anyMatch(Predicates::isNeverTrue)
        || (relation instanceof Sort limited && limited.limit() == 0)) {
      return Relation.createValues(relation.listOutputs(), List.of());
    }
    return switch (relation) {
      case Filter filter -> {
        memory.reserveExpressions(filter.getExpressions());
        List<Expression> all = new ArrayList<>(Predicates.splitFilter(filter.predicate()));
        all.addAll(conjuncts);
        yield pushPredicates(filter.input(), all);
      }
      case Extend extend ->
          pushThrough(
              extend, conjuncts, conjunct -> inlineDefinitions(conjunct, extend.definitions()));
      case Aggregate aggregate -> {
        BitSet keyIds = ScalarExpressions.findColumns(aggregate.keys());
        yield pushThrough(
            aggregate,
            conjuncts,
            conjunct ->
                !keyIds.isEmpty() && isConstantPerGroup(conjunct, keyIds) ? conjunct : null);
      }
      case Window window -> {
        BitSet keyIds =
            ScalarExpressions.findColumns(
                window.definition().partitioning().stream()
                    .filter(ColumnReference.class::isInstance)
                    .toList());
        yield pushThrough(
            window, conjuncts, conjunct -> isConstantPerGroup(conjunct, keyIds) ? conjunct : null);
      }
      case Sort sort when sort.isBarrier() -> pushThroughBarrier(sort, conjuncts);
      case Sort sort ->
          pushThrough(sort, conjuncts, conjunct -> sort.dropsRows() ? null : conjunct);
      case Replicate replicate -> {
        BitSet inputIds = replicate.input().findOutputIds();
        // A conjunct that can fail must not see the rows that have no copy.
        yield pushThrough(
            replicate,
            conjuncts,
            conjunct ->
                ScalarExpressions.readsOnly(conjunct, inputIds)
                        && (!EvaluationErrors.hasRestrictedDomain(conjunct)
                            || EvaluationErrors.expandsJson(replicate))
                    ? conjunct
                    : null);
      }
      case Union union -> pushIntoUnion(union, conjuncts);
      case Join join -> pushIntoJoin(join, conjuncts);
      case Relation.Shared shared -> {
        filtersBySharedId
            .computeIfAbsent(shared.id(), _ -> new SharedFilters(shared))
            .addReader(conjuncts);
        yield shared.applyFilter(conjuncts);
      }
      default -> pushThrough(relation, conjuncts, _ -> null);
    };
  }

  /**
   * {@code translation} returns a conjunct in terms of the input, or null if it must stay above the
   * operator.
   */
  private Relation pushThrough(
      Relation operator,
      List<Expression> conjuncts,
      Function<Expression, @Nullable Expression> translation) {
    List<Expression> below = new ArrayList<>();
    List<Expression> above = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression translated =
          ScalarExpressions.isVolatile(conjunct) ? null : translation.apply(conjunct);
      if (translated == null) {
        above.add(conjunct);
      } else {
        below.addAll(Predicates.splitFilter(translated));
      }
    }
    return operator.transformInputs(input -> pushPredicates(input, below)).applyFilter(above);
  }

  /** Returns whether {@code conjunct} keeps all or none of the rows that have equal keys. */
  private static boolean isConstantPerGroup(Expression conjunct, BitSet keyIds) {
    return ScalarExpressions.readsOnly(conjunct, keyIds) && !distinguishesEqualValues(conjunct);
  }

  /** Returns whether {@code expression} may differ for equal values, such as 1.0 and 1.00. */
  private static boolean distinguishesEqualValues(Expression expression) {
    return switch (expression) {
      case Literal _ -> false;
      case ColumnReference column -> ValueOrder.hasEqualVariants(column.type());
      case Call call -> {
        boolean isComparison =
            ScalarExpressions.COMPARISONS.contains(call.function())
                || Set.of("in", "is_null", "is_distinct_from").contains(call.function());
        yield call.arguments().stream()
            .filter(argument -> !(isComparison && argument instanceof ColumnReference))
            .anyMatch(PredicatePushdown::distinguishesEqualValues);
      }
    };
  }

  /** Removes the barrier unless a conjunct could fail on a row that the input excludes. */
  private Relation pushThroughBarrier(Sort barrier, List<Expression> conjuncts) {
    BitSet fallibleIds = EvaluationErrors.findFallibleColumns(barrier.input());
    Predicate<Expression> canFail =
        conjunct ->
            EvaluationErrors.canFail(conjunct) || ScalarExpressions.readsAny(conjunct, fallibleIds);
    List<Expression> fallible = conjuncts.stream().filter(canFail).toList();
    if (fallible.isEmpty() || !canExcludeRows(barrier.input())) {
      return pushPredicates(barrier.input(), conjuncts);
    }
    Relation guarded = addGuardedPredicate(barrier.input(), Predicates.createAnd(fallible));
    return guarded != null
        ? pushPredicates(guarded, conjuncts.stream().filter(canFail.negate()).toList())
        : pushThrough(barrier, conjuncts, conjunct -> canFail.test(conjunct) ? null : conjunct);
  }

  /**
   * Adds {@code CASE WHEN filter THEN predicate END} to the only filter of a view, which keeps the
   * work on the shards. Returns null for a view of another shape.
   */
  private static @Nullable Relation addGuardedPredicate(Relation view, Expression predicate) {
    if (view instanceof Filter filter) {
      return canExcludeRows(filter.input()) || filter.callsVolatileFunction()
          ? null
          : new Filter(filter, Expressions.createGuardedValue(filter.predicate(), predicate));
    }
    Expression inlined =
        switch (view) {
          case Extend extend -> inlineDefinitions(predicate, extend.definitions());
          case Union union when union.inputs().size() == 1 ->
              inlineDefinitions(
                  predicate,
                  ScalarExpressions.zipColumns(union.outputs(), union.projections().getFirst()));
          default -> null;
        };
    Relation input =
        inlined == null ? null : addGuardedPredicate(view.getInputs().getFirst(), inlined);
    return input == null ? null : view.transformInputs(_ -> input);
  }

  private static boolean canExcludeRows(Relation relation) {
    return relation.containsOperator(
        operator ->
            operator instanceof Filter
                || operator instanceof Join
                || operator instanceof Replicate);
  }

  static @Nullable Expression inlineDefinitions(
      Expression conjunct, Map<ColumnReference, Expression> definitions) {
    Expression inlined = ScalarExpressions.replaceColumns(conjunct, definitions);
    int limit =
        Math.max(MAX_INLINED_NODE_COUNT, Expressions.countNodes(conjunct, Integer.MAX_VALUE - 1));
    return Expressions.countNodes(inlined, limit) > limit || ScalarExpressions.isVolatile(inlined)
        ? null
        : inlined;
  }

  private Relation pushIntoUnion(Union union, List<Expression> conjuncts) {
    List<Map<ColumnReference, Expression>> definitions =
        union.projections().stream()
            .map(projection -> ScalarExpressions.zipColumns(union.outputs(), projection))
            .toList();
    Map<Boolean, List<Expression>> byMovability =
        conjuncts.stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct ->
                        definitions.stream()
                            .allMatch(branch -> inlineDefinitions(conjunct, branch) != null)));
    List<Relation> inputs = new ArrayList<>();
    for (int index = 0; index < definitions.size(); index++) {
      Expression predicate =
          ScalarExpressions.replaceColumns(
              Predicates.createAnd(byMovability.getOrDefault(true, List.of())),
              definitions.get(index));
      if (index > 0) {
        memory.reserveExpressions(List.of(predicate));
      }
      inputs.add(pushPredicates(union.inputs().get(index), Predicates.splitFilter(predicate)));
    }
    return new Union(union.outputs(), inputs, union.projections())
        .applyFilter(byMovability.getOrDefault(false, List.of()));
  }

  private Relation pushIntoJoin(Join join, List<Expression> conjuncts) {
    BitSet leftIds = join.left().findOutputIds();
    BitSet rightIds = join.right().findOutputIds();
    boolean padsLeft =
        (join.type() == JoinType.RIGHT || join.type() == JoinType.FULL)
            && conjuncts.stream().noneMatch(conjunct -> Predicates.rejectsNulls(conjunct, leftIds));
    boolean padsRight =
        (join.type() == JoinType.LEFT || join.type() == JoinType.FULL)
            && conjuncts.stream()
                .noneMatch(conjunct -> Predicates.rejectsNulls(conjunct, rightIds));
    boolean filtersLeft = join.type() == JoinType.SEMI || join.type() == JoinType.ANTI;
    if (!filtersLeft && padsLeft) {
      return padsRight
          ? pushThrough(join, conjuncts, _ -> null)
          : pushIntoJoin(
              new Join(JoinType.LEFT, join.right(), join.left(), join.condition()), conjuncts);
    }
    if (!filtersLeft && !padsRight) {
      return orderInnerJoins(
          new Join(JoinType.INNER, join.left(), join.right(), join.condition()), conjuncts);
    }
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    List<Expression> condition = new ArrayList<>();
    List<Expression> above = new ArrayList<>();
    Relation leftInput = removeFilters(join.left(), left);
    conjuncts.forEach(conjunct -> (isMovable(conjunct, leftIds) ? left : above).add(conjunct));
    for (Expression conjunct : Predicates.splitFilter(join.condition())) {
      (isMovable(conjunct, rightIds)
              ? right
              : join.type() == JoinType.SEMI && isMovable(conjunct, leftIds) ? left : condition)
          .add(conjunct);
    }
    deriveConjuncts(condition, left).stream()
        .filter(conjunct -> isMovable(conjunct, rightIds))
        .forEach(right::add);
    return new Join(
            filtersLeft ? join.type() : JoinType.LEFT,
            pushPredicates(leftInput, left),
            pushPredicates(join.right(), right),
            Predicates.createAnd(condition))
        .applyFilter(above);
  }

  /**
   * Starts with the largest input and repeatedly joins an input that an equality connects to the
   * result.
   */
  private Relation orderInnerJoins(Join join, List<Expression> outerConjuncts) {
    List<Relation> inputs = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    flattenInnerJoins(join.left(), inputs, conjuncts);
    flattenInnerJoins(join.right(), inputs, conjuncts);
    conjuncts.addAll(Predicates.splitFilter(join.condition()));
    conjuncts.addAll(outerConjuncts);
    conjuncts.addAll(deriveConjuncts(conjuncts, conjuncts));
    inputs.replaceAll(
        input -> pushPredicates(input, takeConjuncts(conjuncts, input.findOutputIds())));
    Relation result =
        inputs.remove(
            IntStream.range(0, inputs.size())
                .boxed()
                .max(Comparator.comparingDouble(index -> inputs.get(index).estimateRowCount()))
                .orElseThrow()
                .intValue());
    while (!inputs.isEmpty()) {
      BitSet joinedIds = result.findOutputIds();
      Relation next =
          inputs.remove(
              IntStream.range(0, inputs.size())
                  .filter(
                      index -> isConnected(joinedIds, inputs.get(index).findOutputIds(), conjuncts))
                  .findFirst()
                  .orElse(0));
      joinedIds.or(next.findOutputIds());
      result =
          new Join(
              JoinType.INNER,
              result,
              next,
              Predicates.createAnd(takeConjuncts(conjuncts, joinedIds)));
    }
    return result.applyFilter(conjuncts);
  }

  private static void flattenInnerJoins(
      Relation relation, List<Relation> inputs, List<Expression> conjuncts) {
    Relation unfiltered = removeFilters(relation, conjuncts);
    if (unfiltered instanceof Join join
        && join.type() == JoinType.INNER
        && !ScalarExpressions.isVolatile(join.condition())) {
      flattenInnerJoins(join.left(), inputs, conjuncts);
      flattenInnerJoins(join.right(), inputs, conjuncts);
      conjuncts.addAll(Predicates.splitFilter(join.condition()));
    } else {
      inputs.add(unfiltered);
    }
  }

  /**
   * Moves the filters at the top of a join's input to {@code conjuncts}, from which the other
   * inputs derive theirs.
   */
  private static Relation removeFilters(Relation relation, List<Expression> conjuncts) {
    if (!(relation instanceof Filter filter) || ScalarExpressions.isVolatile(filter.predicate())) {
      return relation;
    }
    Relation input = removeFilters(filter.input(), conjuncts);
    conjuncts.addAll(Predicates.splitFilter(filter.predicate()));
    return input;
  }

  private static boolean isConnected(BitSet leftIds, BitSet rightIds, List<Expression> conjuncts) {
    return conjuncts.stream()
        .anyMatch(conjunct -> JoinKey.findKey(conjunct, leftIds, rightIds) != null);
  }

  /** Removes and returns the conjuncts that read only {@code ids}. */
  private static List<Expression> takeConjuncts(List<Expression> conjuncts, BitSet ids) {
    List<Expression> taken =
        conjuncts.stream().filter(conjunct -> isMovable(conjunct, ids)).toList();
    conjuncts.removeAll(new HashSet<>(taken));
    return taken;
  }

  /**
   * From {@code a = b} among {@code equalities} and {@code a < 5} among {@code conjuncts}, derives
   * {@code b < 5}.
   */
  private static List<Expression> deriveConjuncts(
      List<Expression> equalities, List<Expression> conjuncts) {
    Set<Expression> derived = new LinkedHashSet<>();
    for (Expression equality : equalities) {
      if (equality instanceof Call call
          && call.function().equals("=")
          && call.arguments().getFirst() instanceof ColumnReference first
          && call.arguments().getLast() instanceof ColumnReference second
          && first.type().equals(second.type())) {
        conjuncts.stream()
            .filter(PredicatePushdown::comparesColumnWithLiterals)
            .forEach(
                conjunct ->
                    derived.add(
                        ScalarExpressions.replaceColumns(
                            conjunct,
                            first.equals(second)
                                ? Map.of()
                                : Map.of(first, second, second, first))));
      }
    }
    conjuncts.forEach(derived::remove);
    return List.copyOf(derived);
  }

  private static boolean comparesColumnWithLiterals(Expression conjunct) {
    return conjunct instanceof Call call
        && (ScalarExpressions.COMPARISONS.contains(call.function()) || call.function().equals("in"))
        && call.arguments().getFirst() instanceof ColumnReference
        && call.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
  }

  private static boolean isMovable(Expression conjunct, BitSet ids) {
    return ScalarExpressions.readsOnly(conjunct, ids) && !ScalarExpressions.isVolatile(conjunct);
  }
}
