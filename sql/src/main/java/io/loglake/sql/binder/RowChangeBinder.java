package io.loglake.sql.binder;

import com.google.common.collect.Streams;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.binder.FromBinder.BoundTable;
import io.loglake.sql.parser.Command.WritePrivilege;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.RowChange.Action;
import io.loglake.sql.parser.RowChange.Assignment;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Decorrelator;
import io.loglake.sql.plan.EvaluationErrors;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import io.loglake.sql.plan.Subquery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Binds an UPDATE, DELETE or MERGE to a query with one row for each change. A row has the id
 * columns of its target row, NULL for an insertion; the new values; and the index of its action, or
 * -1 for none. A target row repeats if it matches several source rows, except in a DELETE.
 */
public final class RowChangeBinder {
  /** The action index of a row that ON CONFLICT DO UPDATE would change again. */
  public static final long REPEATED_ACTION_INDEX = -2;

  private static final int MIN_NARROWING_FACTOR = 4;
  private static final Literal NO_ACTION = new Literal(-1L, DataType.INTEGER);

  private final Binder binder;
  private final ColumnAllocator allocator;
  private final RowChange change;
  private final List<Column> columns;
  private final Scope scope;
  private final BoundTable target;
  private final Map<String, Field> targetFieldsByName;

  /**
   * The rows that are matched with the target.
   *
   * @param unmatchedFields the fields of {@code table} as the actions for unmatched rows see them
   * @param precedesDuplicate whether a later source row has the same primary key, for ON CONFLICT
   */
  record Source(
      BoundTable table, List<Field> unmatchedFields, @Nullable Expression precedesDuplicate) {}

  /**
   * The matched or the unmatched rows that reach an action.
   *
   * @param valuesByActionIndex the assigned values of each action that stores a row
   */
  private record Branch(
      boolean isMatched,
      Relation rows,
      DeferredColumns deferred,
      Expression actionIndex,
      Map<Literal, Map<Column, Expression>> valuesByActionIndex) {}

  /**
   * {@code columns} are those of the new values, with the types that assignments are cast to. It is
   * empty unless {@link RowChange#storesRows}.
   */
  public RowChangeBinder(Binder binder, RowChange change, List<Column> columns) {
    this(binder, change, columns, bindTarget(binder, change));
  }

  RowChangeBinder(Binder binder, RowChange change, List<Column> columns, BoundTable target) {
    this.binder = binder;
    allocator = binder.getAllocator();
    this.change = change;
    this.columns = columns;
    scope =
        change.with() == null
            ? Scope.ROOT
            : new QueryBinder(binder).bindCommonTables(change.with(), Scope.ROOT);
    this.target = target;
    targetFieldsByName =
        target.fields().stream().collect(Collectors.toMap(Field::name, Function.identity()));
  }

  /**
   * As in PostgreSQL, DO NOTHING needs SELECT on some column, because no write privilege applies.
   */
  static BoundTable bindTarget(Binder binder, RowChange change) {
    BoundTable table =
        change.kind() == RowChange.Kind.DELETE
                || change.actions().stream().anyMatch(action -> action.operation() == null)
            ? new FromBinder(binder, Scope.ROOT).bindFrom(change.target())
            : new StoredRelations(binder, binder.getEnvironment()).bindTarget(change.getTable());
    return change.alias() instanceof String alias
        ? table.withFields(
            table.fields().stream()
                .map(field -> field.withName(null, alias, field.name()))
                .toList())
        : table;
  }

  /** {@code idColumnNames} are columns of the target, which DELETE needs the right to read. */
  public BoundQuery bindChanges(List<String> idColumnNames) {
    BoundTable source = bindSource();
    return bindChanges(idColumnNames, new Source(source, source.fields(), null));
  }

  BoundQuery bindChanges(List<String> idColumnNames, Source source) {
    boolean deletes = change.listOperations().contains(WritePrivilege.DELETE);
    List<Expression> ids =
        idColumnNames.stream()
            .map(this::getTargetField)
            .map(field -> deletes ? field.useValue() : field.value())
            .toList();
    List<Branch> branches = bindBranches(source.table, source.unmatchedFields);
    List<Relation> inputs = new ArrayList<>();
    List<List<Expression>> projections = new ArrayList<>();
    for (Branch branch : branches) {
      List<Expression> projection = new ArrayList<>();
      ids.forEach(id -> projection.add(branch.isMatched ? id : new Literal(null, id.type())));
      columns.forEach(
          column -> projection.add(selectValue(branch, column, findValueType(column, branches))));
      projection.add(markRepetition(branch.actionIndex, source.precedesDuplicate));
      inputs.add(branch.deferred.attachOperators(branch.rows, projection));
      projections.add(projection);
    }
    List<ColumnReference> outputs = allocator.createColumns(projections.getFirst());
    return new BoundQuery(
        binder
            .getCommonTables()
            .replaceStoredTables(
                Binder.checkSize(new Relation.Union(outputs, inputs, projections))),
        Collections.nCopies(outputs.size(), ""),
        outputs);
  }

  private static Expression markRepetition(
      Expression actionIndex, @Nullable Expression precedesDuplicate) {
    return precedesDuplicate == null
        ? actionIndex
        : createCase(
            List.of(
                Predicates.createAnd(
                    List.of(
                        precedesDuplicate,
                        ScalarExpressions.createCall("<>", actionIndex, NO_ACTION))),
                new Literal(REPEATED_ACTION_INDEX, DataType.INTEGER)),
            actionIndex);
  }

  private Field getTargetField(String name) {
    return Objects.requireNonNull(targetFieldsByName.get(name));
  }

  private BoundTable bindSource() {
    if (!(change.source() instanceof SqlNode node)) {
      return new BoundTable(Relation.SINGLE_ROW, List.of());
    }
    Runnable rejectReference =
        () -> {
          throw new LogLakeException(
              ErrorCode.INVALID_COLUMN_REFERENCE,
              "the source of %s cannot refer to the target table".formatted(change.kind()));
        };
    Scope lateralScope =
        scope.withFields(
            target.fields().stream().map(field -> field.withUseListener(rejectReference)).toList());
    BoundTable source = new FromBinder(binder, scope, lateralScope).bindFrom(node);
    FromBinder.checkDistinctAliases(target, source, node);
    return source;
  }

  /** An inner join and an anti join read less of the target than one outer join would. */
  private List<Branch> bindBranches(BoundTable source, List<Field> unmatchedFields) {
    List<Branch> branches = new ArrayList<>();
    if (change.kind() == RowChange.Kind.DELETE && change.source() != null) {
      branches.add(
          bindActions(true, filterByMatches(JoinType.SEMI, target, source), target.fields()));
    } else if (change.actions().stream().anyMatch(Action::isMatched)) {
      List<Field> fields =
          Stream.concat(target.fields().stream(), source.fields().stream()).toList();
      Relation product =
          change.source() == null
              ? target.relation()
              : createProduct(target.relation(), source.relation());
      branches.add(bindActions(true, applyCondition(product, scope.withFields(fields)), fields));
    }
    if (!change.actions().stream().allMatch(Action::isMatched)) {
      branches.add(
          bindActions(
              false,
              filterByMatches(JoinType.ANTI, source, narrowTarget(source)),
              unmatchedFields));
    }
    return branches;
  }

  /**
   * An anti join builds its table from all rows of the target. A semi join with a small source
   * first leaves only the matching ones, and can become a filter that prunes the scan.
   */
  private BoundTable narrowTarget(BoundTable source) {
    if (source.relation().estimateRowCount() * MIN_NARROWING_FACTOR
        > target.relation().estimateRowCount()) {
      return target;
    }
    List<Expression> values = source.fields().stream().map(Field::value).toList();
    List<ColumnReference> outputs = allocator.createColumns(values);
    var copy =
        new BoundTable(
            Relation.createProjection(source.relation(), outputs, values),
            Streams.zip(source.fields().stream(), outputs.stream(), Field::withValue).toList());
    return new BoundTable(filterByMatches(JoinType.SEMI, target, copy), target.fields());
  }

  /** Nests a comma list to the left, because its tables may only be joined to the target. */
  private static Relation createProduct(Relation left, Relation right) {
    return right instanceof Relation.Join join
            && join.type() == JoinType.INNER
            && join.condition().equals(Predicates.TRUE)
        ? createProduct(createProduct(left, join.left()), join.right())
        : new Relation.Join(JoinType.INNER, left, right, Predicates.TRUE);
  }

  private Relation applyCondition(Relation rows, Scope rowScope) {
    var deferred = new DeferredColumns(allocator);
    boolean isMerge = change.kind() == RowChange.Kind.MERGE;
    Expression condition =
        ExpressionSimplifier.simplifyExpression(
            new ExpressionBinder(
                    binder, rowScope, deferred, isMerge ? Clause.JOIN : Clause.WHERE, Map.of())
                .bindCondition(change.condition(), isMerge ? "JOIN/ON" : "WHERE"));
    return deferred.attachFilter(rows, condition);
  }

  /** Returns the rows of {@code outer} with (SEMI) or without (ANTI) a match in {@code inner}. */
  private Relation filterByMatches(JoinType type, BoundTable outer, BoundTable inner) {
    var correlation = new Scope.Correlation(allocator);
    List<Field> fields = new ArrayList<>(inner.fields());
    outer
        .fields()
        .forEach(field -> fields.add(field.withValue(correlation.bindArgument(field.value()))));
    Relation matches =
        applyCondition(inner.relation(), scope.withCorrelation(correlation).withFields(fields));
    BitSet usedIds = matches.findFreeIds();
    Map<ColumnReference, Expression> arguments =
        new LinkedHashMap<>(correlation.createSubquery(matches).arguments());
    arguments.keySet().removeIf(parameter -> !usedIds.get(parameter.index()));
    return new Decorrelator(allocator, outer.relation(), new Subquery(matches, arguments))
        .joinRows(type, Predicates.TRUE);
  }

  private Branch bindActions(boolean isMatched, Relation rows, List<Field> fields) {
    var deferred = new DeferredColumns(allocator);
    var expressions =
        new ExpressionBinder(binder, scope.withFields(fields), deferred, Clause.ACTION, Map.of());
    List<Expression> caseArguments = new ArrayList<>();
    Map<Literal, Map<Column, Expression>> valuesByActionIndex = new LinkedHashMap<>();
    Literal defaultIndex = NO_ACTION;
    for (int index = 0; index < change.actions().size(); index++) {
      Action action = change.actions().get(index);
      if (action.isMatched() != isMatched) {
        continue;
      }
      Literal actionIndex =
          action.operation() == null ? NO_ACTION : new Literal((long) index, DataType.INTEGER);
      if (action.condition() instanceof SqlNode condition) {
        caseArguments.add(expressions.bindCondition(condition, "WHEN"));
        caseArguments.add(actionIndex);
      } else {
        defaultIndex = actionIndex;
      }
      if (action.operation() != null && action.operation() != WritePrivilege.DELETE) {
        valuesByActionIndex.put(actionIndex, bindAssignments(action, expressions));
      }
    }
    Expression actionIndex = createCase(caseArguments, defaultIndex);
    Relation actionRows = deferred.attachOperators(rows, List.of(actionIndex));
    // A filter may move below the join, where its conditions would meet other rows.
    boolean canFilter = !EvaluationErrors.canFail(actionIndex);
    if (!(actionIndex instanceof Literal)) {
      Map<ColumnReference, Expression> definitions = new HashMap<>();
      actionIndex = allocator.defineColumn(definitions, actionIndex, DataType.INTEGER);
      actionRows = actionRows.applyDefinitions(definitions);
    }
    Expression hasAction =
        ExpressionSimplifier.simplifyExpression(
            ScalarExpressions.createCall("<>", actionIndex, NO_ACTION));
    return new Branch(
        isMatched,
        canFilter ? actionRows.applyFilter(List.of(hasAction)) : actionRows,
        deferred,
        actionIndex,
        valuesByActionIndex);
  }

  private Map<Column, Expression> bindAssignments(Action action, ExpressionBinder expressions) {
    Map<Column, Expression> valuesByColumn = new HashMap<>();
    for (Assignment assignment : action.assignments()) {
      boolean hasNames = !assignment.columnNames().isEmpty();
      List<Column> targets =
          hasNames ? assignment.columnNames().stream().map(this::getColumn).toList() : columns;
      var values = new InsertBinder(binder, targets, hasNames);
      SqlNode first = assignment.values().getFirst();
      List<Expression> row =
          binder.bindNested(
              first,
              () ->
                  assignment.isSubquery()
                      ? values.assignValues(new SubqueryBinder(expressions).bindRow(first))
                      : values.bindRow(expressions, assignment.values()));
      for (int index = 0; index < row.size(); index++) {
        if (valuesByColumn.put(targets.get(index), row.get(index)) != null) {
          throw BindErrors.createError(
              action.isMatched() ? ErrorCode.SYNTAX_ERROR : ErrorCode.DUPLICATE_COLUMN,
              first,
              "multiple assignments to same column \"%s\"".formatted(targets.get(index).name()));
        }
      }
    }
    return valuesByColumn;
  }

  private Column getColumn(String name) {
    return columns.stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                BindErrors.createError(
                    targetFieldsByName.containsKey(name)
                        ? ErrorCode.FEATURE_NOT_SUPPORTED
                        : ErrorCode.UNDEFINED_COLUMN,
                    change.target(),
                    targetFieldsByName.containsKey(name)
                        ? "cannot assign to hidden column \"%s\"".formatted(name)
                        : "column \"%s\" of relation \"%s\" does not exist"
                            .formatted(name, change.getTable().name())));
  }

  /** A column that no action assigns keeps its stored type. */
  private DataType findValueType(Column column, List<Branch> branches) {
    return branches.stream()
            .flatMap(branch -> branch.valuesByActionIndex.values().stream())
            .anyMatch(values -> values.containsKey(column))
        ? column.type()
        : getTargetField(column.name()).value().type();
  }

  /** Returns the value of {@code column} after the action of each row. */
  private Expression selectValue(Branch branch, Column column, DataType type) {
    Expression defaultValue =
        branch.isMatched && !branch.valuesByActionIndex.isEmpty()
            ? InsertBinder.castToColumn(getTargetField(column.name()).value(), type)
            : new Literal(null, type);
    List<Expression> caseArguments = new ArrayList<>();
    branch.valuesByActionIndex.forEach(
        (actionIndex, values) -> {
          if (values.get(column) instanceof Expression value) {
            caseArguments.add(ScalarExpressions.createCall("=", branch.actionIndex, actionIndex));
            caseArguments.add(value);
          }
        });
    return createCase(caseArguments, defaultValue);
  }

  private static Expression createCase(List<Expression> conditionsAndResults, Expression fallback) {
    return ExpressionSimplifier.simplifyExpression(
        conditionsAndResults.isEmpty()
            ? fallback
            : new Expression.Call(
                "case",
                Stream.concat(conditionsAndResults.stream(), Stream.of(fallback)).toList(),
                fallback.type()));
  }
}
