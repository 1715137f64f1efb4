package io.loglake.sql;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link FunnelLayout} of a query by following each column from the aggregate that
 * calls {@code window_funnel} to the result. An operator that could drop a level or pair it with
 * other levels, such as a filter, a LIMIT or a join, discards all roles.
 */
final class FunnelAnalyzer {
  private static final Set<DataType> EXACT_TYPES =
      Set.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC, DataType.DOUBLE);

  private final IdentityHashMap<Relation, ColumnRoles> rolesByRelation = new IdentityHashMap<>();

  /** What a column holds. Columns with equal {@link Level} or {@link Key} roles are copies. */
  private sealed interface Role {}

  /** The level of a unit, which {@code unitKeys} identify. */
  private record Level(int columnId, int stepCount, List<Role> unitKeys) implements Role {}

  /** A grouping key, or a function of grouping keys. */
  private record Key(int columnId) implements Role {}

  private enum Value implements Role {
    /** A value that depends on a level, such as the name of a step. */
    LABEL,
    /** A count in which each unit has exactly one level. */
    COUNT,
    OTHER
  }

  /**
   * The roles of a relation's columns.
   *
   * @param isGrouped whether a row stands for a level, and not for a unit
   */
  private record ColumnRoles(Map<Integer, Role> rolesById, boolean isGrouped) {
    static final ColumnRoles NONE = new ColumnRoles(Map.of(), false);

    Role findRole(Expression expression) {
      if (expression instanceof ColumnReference column) {
        return rolesById.getOrDefault(column.index(), Value.OTHER);
      }
      if (expression instanceof Call call && keepsValue(call)) {
        Role role = findRole(call.arguments().getFirst());
        if (role instanceof Level || role == Value.COUNT) {
          return role;
        }
      }
      return readsLevel(expression) ? Value.LABEL : Value.OTHER;
    }

    boolean readsLevel(Expression expression) {
      return listOperandRoles(expression).stream().anyMatch(FunnelAnalyzer::dependsOnLevel);
    }

    /** Returns the role of {@code column}, whose value is {@code definition}. */
    Role defineRole(ColumnReference column, Expression definition) {
      return !(definition instanceof ColumnReference)
              && !listOperandRoles(definition).isEmpty()
              && readsOnlyKeys(definition)
          ? new Key(column.index())
          : findRole(definition);
    }

    List<Role> listOperandRoles(Expression expression) {
      return ScalarExpressions.findColumns(List.of(expression)).stream()
          .mapToObj(id -> rolesById.getOrDefault(id, Value.OTHER))
          .toList();
    }

    boolean readsOnlyKeys(Expression expression) {
      return !ScalarExpressions.isVolatile(expression)
          && listOperandRoles(expression).stream().allMatch(Key.class::isInstance);
    }

    /** Returns whether {@code predicate} treats all levels from 1 of one funnel equally. */
    boolean keepsAllLevels(@Nullable Expression predicate) {
      return predicate == null
          || Predicates.splitFilter(predicate).stream()
              .allMatch(
                  conjunct ->
                      excludesOnlyZero(conjunct)
                          || (isGrouped ? readsOnlyKeys(conjunct) : !readsLevel(conjunct)));
    }

    private boolean excludesOnlyZero(Expression predicate) {
      if (!(predicate instanceof Call call) || call.arguments().size() != 2) {
        return false;
      }
      Role role = findRole(call.arguments().getFirst());
      return (role instanceof Level || role == Value.COUNT)
          && switch (call.function()) {
            case ">", "<>" -> isInteger(call.arguments().getLast(), 0);
            case ">=" -> isInteger(call.arguments().getLast(), 1);
            default -> false;
          };
    }
  }

  private FunnelAnalyzer() {}

  /** Returns null unless the result has a level and a count that can be accumulated. */
  static @Nullable FunnelLayout findLayout(BoundQuery query) {
    ColumnRoles result = new FunnelAnalyzer().analyzeRelation(query.relation());
    if (!result.isGrouped()) {
      return null;
    }
    List<Role> roles = query.columns().stream().map(result::findRole).toList();
    List<Integer> countColumns = new ArrayList<>();
    List<Integer> groupColumns = new ArrayList<>();
    for (int index = 0; index < roles.size(); index++) {
      if (roles.get(index) == Value.COUNT) {
        countColumns.add(index);
      } else if (roles.get(index) instanceof Key) {
        groupColumns.add(index);
      }
    }
    for (int index = 0; index < roles.size() && !countColumns.isEmpty(); index++) {
      if (roles.get(index) instanceof Level level) {
        return new FunnelLayout(index, level.stepCount(), countColumns, groupColumns);
      }
    }
    return null;
  }

  private ColumnRoles analyzeRelation(Relation relation) {
    ColumnRoles roles = rolesByRelation.get(relation);
    if (roles == null) {
      List<ColumnRoles> inputs = new ArrayList<>();
      for (Relation input : relation.getInputs()) {
        inputs.add(analyzeRelation(input));
      }
      roles =
          relation instanceof Relation.Aggregate
                  || !inputs.stream().allMatch(ColumnRoles.NONE::equals)
              ? analyzeOperator(relation, inputs)
              : ColumnRoles.NONE;
      rolesByRelation.put(relation, roles);
    }
    return roles;
  }

  private static ColumnRoles analyzeOperator(Relation relation, List<ColumnRoles> inputs) {
    ColumnRoles input = inputs.getFirst();
    return switch (relation) {
      case Relation.Shared _ -> input;
      case Relation.Window window -> {
        Map<Integer, Role> roles = new HashMap<>(input.rolesById());
        if (window.getExpressions().stream().anyMatch(input::readsLevel)) {
          window.calls().keySet().forEach(column -> roles.put(column.index(), Value.LABEL));
        }
        yield new ColumnRoles(roles, input.isGrouped());
      }
      case Relation.Filter filter ->
          input.keepsAllLevels(filter.predicate()) ? input : ColumnRoles.NONE;
      case Relation.Sort sort ->
          input.isGrouped() && !sort.isRepeatableOperator() ? ColumnRoles.NONE : input;
      case Relation.Extend extend -> {
        Map<Integer, Role> roles = new HashMap<>(input.rolesById());
        extend
            .definitions()
            .forEach((column, value) -> roles.put(column.index(), input.defineRole(column, value)));
        yield new ColumnRoles(roles, input.isGrouped());
      }
      case Relation.Aggregate aggregate -> analyzeAggregate(aggregate, input);
      case Relation.Join join -> {
        ColumnRoles side = input.equals(ColumnRoles.NONE) ? inputs.getLast() : input;
        yield inputs.contains(ColumnRoles.NONE) && side.keepsAllLevels(join.condition())
            ? side
            : ColumnRoles.NONE;
      }
      case Relation.Union union -> analyzeUnion(union, inputs);
      default -> ColumnRoles.NONE;
    };
  }

  private static ColumnRoles analyzeAggregate(Relation.Aggregate aggregate, ColumnRoles input) {
    Map<Integer, Role> roles = new HashMap<>();
    for (ColumnReference key : aggregate.keys()) {
      Role role = input.findRole(key);
      roles.put(
          key.index(), role instanceof Key || dependsOnLevel(role) ? role : new Key(key.index()));
    }
    List<Role> keys = List.copyOf(roles.values());
    List<Role> levels = keys.stream().filter(Level.class::isInstance).distinct().toList();
    if (levels.size() == 1 && levels.getFirst() instanceof Level level) {
      aggregate
          .calls()
          .forEach(
              (column, call) -> {
                if (isPlainCount(call, input, level, keys)) {
                  roles.put(column.index(), Value.COUNT);
                }
              });
      return new ColumnRoles(roles, true);
    }
    aggregate
        .calls()
        .forEach(
            (column, call) -> {
              if (call.name().equals(AggregateCall.FUNNEL_FUNCTION)) {
                roles.put(
                    column.index(), new Level(column.index(), call.arguments().size() - 1, keys));
              } else if (call.name().equals("max")
                  && input.findRole(call.arguments().getFirst()) instanceof Level level) {
                roles.put(column.index(), new Level(column.index(), level.stepCount(), keys));
              }
            });
    return levels.isEmpty() && roles.size() > keys.size()
        ? new ColumnRoles(roles, false)
        : ColumnRoles.NONE;
  }

  private static boolean isPlainCount(
      AggregateFunction call, ColumnRoles input, Level level, List<Role> keys) {
    if (!input.keepsAllLevels(call.filter())) {
      return false;
    }
    List<Role> arguments = call.arguments().stream().map(input::findRole).toList();
    if (input.isGrouped()) {
      return call.name().equals("sum")
          && !call.distinct()
          && arguments.equals(List.of(Value.COUNT));
    }
    // A distinct value of several units, such as the user of several sessions, has several levels.
    return call.name().equals("count")
        && !arguments.contains(Value.LABEL)
        && (!call.distinct()
            || level.unitKeys().stream()
                .allMatch(key -> keys.contains(key) || arguments.contains(key)));
  }

  /** Accepts a projection, and grouping sets of which all but one have NULL for the level. */
  private static ColumnRoles analyzeUnion(Relation.Union union, List<ColumnRoles> inputs) {
    int funnelIndex =
        IntStream.range(0, inputs.size())
            .filter(index -> !inputs.get(index).equals(ColumnRoles.NONE))
            .findFirst()
            .orElseThrow();
    ColumnRoles input = inputs.get(funnelIndex);
    Map<Integer, Role> roles = new HashMap<>();
    for (int index = 0; index < union.outputs().size(); index++) {
      ColumnReference output = union.outputs().get(index);
      Role role = input.defineRole(output, union.projections().get(funnelIndex).get(index));
      if (role instanceof Level && countNonNullProjections(union, index) > 1) {
        return ColumnRoles.NONE;
      }
      roles.put(output.index(), role);
    }
    return new ColumnRoles(roles, input.isGrouped());
  }

  private static long countNonNullProjections(Relation.Union union, int columnIndex) {
    return union.projections().stream()
        .filter(
            projection ->
                !(projection.get(columnIndex) instanceof Literal literal
                    && literal.value() == null))
        .count();
  }

  private static boolean dependsOnLevel(Role role) {
    return role instanceof Level || role == Value.LABEL;
  }

  /** Returns whether {@code call} returns a level or a count in its first argument unchanged. */
  private static boolean keepsValue(Call call) {
    return switch (call.function()) {
      case "cast" -> EXACT_TYPES.contains(call.type());
      case "coalesce" -> call.arguments().size() == 2 && isInteger(call.arguments().getLast(), 0);
      default -> false;
    };
  }

  private static boolean isInteger(Expression expression, long expectedValue) {
    return expression instanceof Call call
        ? keepsValue(call) && isInteger(call.arguments().getFirst(), expectedValue)
        : expression instanceof Literal literal
            && EXACT_TYPES.contains(literal.type())
            && Objects.equals(literal.value(), expectedValue);
  }
}
