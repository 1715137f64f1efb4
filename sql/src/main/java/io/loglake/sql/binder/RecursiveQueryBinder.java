package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.PlanBuilder;
import io.loglake.sql.plan.QueryPlan;
import io.loglake.sql.plan.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Binds one query of WITH RECURSIVE. */
record RecursiveQueryBinder(Binder binder, SqlWithItem item, Scope scope) {
  /** Stands for a query of the list that is not bound yet. It alone has no column. */
  static final BoundQuery UNBOUND_ITEM =
      new BoundQuery(Relation.createValues(List.of(), List.of()), List.of(), List.of());

  BoundQuery bindItem() {
    QueryBinder queries = new QueryBinder(binder);
    if (item.query.getKind() != SqlKind.UNION) {
      return queries.bindQuery(item.query, scope);
    }
    SqlCall union = (SqlCall) item.query;
    return bindUnion(union, queries.bindQuery(union.operand(0), scope));
  }

  private BoundQuery bindUnion(SqlCall union, BoundQuery anchor) {
    QueryBinder queries = new QueryBinder(binder);
    // Later rows may need more digits than the first ones.
    List<DataType> types =
        anchor.columns().stream()
            .map(Expression::type)
            .map(type -> type.kind() == TypeKind.DECIMAL ? DataType.NUMERIC : type.widenToMicros())
            .toList();
    boolean isDistinct = !((SqlSetOperator) union.getOperator()).isAll();
    RecursiveUnion recursion =
        new RecursiveUnion(binder.getEnvironment()::getSubplanRunner, types, isDistinct);
    BoundQuery workingTable =
        createTable(
            ColumnNames.applyAliases(
                anchor.names(), item.columnList == null ? List.of() : item.columnList),
            anchor,
            types,
            recursion::iterateWorkingRows);
    BoundQuery step =
        queries.bindQuery(
            union.operand(1), scope.withCommonTable(item.name.getSimple(), workingTable));
    if (!step.relation().containsOperator(workingTable.relation()::equals)) {
      return queries.combineBranches(union, List.of(anchor, step));
    }
    if (addMapOrigins(anchor, step) instanceof BoundQuery widenedAnchor) {
      return bindUnion(union, widenedAnchor);
    }
    if (isDistinct) {
      anchor.columns().forEach(JsonOperands::requireComparable);
    }
    BitSet outerIds = anchor.renameColumns(binder.getAllocator()).relation().findFreeIds();
    outerIds.or(step.renameColumns(binder.getAllocator()).relation().findFreeIds());
    if (!outerIds.isEmpty()) {
      return bindCorrelatedQuery(anchor.names(), types, outerIds.nextSetBit(0));
    }
    QueryPlan anchorPlan = buildPlan(anchor, anchor, types);
    QueryPlan stepPlan = buildPlan(step, anchor, types);
    return createTable(
        anchor.names(), anchor, types, () -> recursion.iterateRows(anchorPlan, stepPlan));
  }

  /**
   * Returns {@code anchor} with the origins of the map values that {@code step} adds to its
   * columns, or null if it has them. The step reads its own rows, so it must then be bound again.
   */
  private @Nullable BoundQuery addMapOrigins(BoundQuery anchor, BoundQuery step) {
    TypeCoercion coercion = binder.getCoercion();
    List<Expression> columns = new ArrayList<>(anchor.columns());
    boolean hasChanged = false;
    for (int index = 0; index < Math.min(columns.size(), step.columns().size()); index++) {
      Expression column = columns.get(index);
      DeclaredTypes.Type origin =
          JsonOperands.findCommonOrigin(coercion, List.of(column, step.columns().get(index)));
      if (JsonOperands.hasJsonType(column) && origin != JsonOperands.getOrigin(coercion, column)) {
        columns.set(index, coercion.getDeclaredTypes().declareType(column, origin));
        hasChanged = true;
      }
    }
    return hasChanged ? new BoundQuery(anchor.relation(), anchor.names(), columns) : null;
  }

  /**
   * The error is raised only if a row needs the result: drivers guard such a query with a CASE that
   * never holds here.
   */
  private BoundQuery bindCorrelatedQuery(
      List<String> names, List<DataType> types, int outerColumnId) {
    Expression failure =
        binder
            .getCoercion()
            .createCall(
                "raise_unsupported",
                new Expression.Literal(
                    "a recursive query that reads a column of an outer query", DataType.VARCHAR),
                scope.findParameter(outerColumnId).orElseThrow());
    return new BoundQuery(
        Relation.SINGLE_ROW.applyFilter(List.of(failure)),
        names,
        types.stream().map(type -> new Expression.Literal(null, type)).toList());
  }

  private BoundQuery createTable(
      List<String> names,
      BoundQuery anchor,
      List<DataType> types,
      Supplier<Iterator<? extends List<? extends @Nullable Object>>> rows) {
    List<ColumnReference> outputs =
        types.stream().map(binder.getAllocator()::createColumn).toList();
    DeclaredTypes declaredTypes = binder.getAllocator().getDeclaredTypes();
    return new BoundQuery(
        Relation.createSource(outputs, 100, true, rows),
        names,
        IntStream.range(0, outputs.size())
            .mapToObj(
                index -> declaredTypes.inheritType(outputs.get(index), anchor.columns().get(index)))
            .toList());
  }

  private QueryPlan buildPlan(BoundQuery branch, BoundQuery anchor, List<DataType> types) {
    if (branch.columns().size() != types.size()) {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR,
          item.query,
          "each UNION query must have the same number of columns");
    }
    DeclaredTypeRules rules = new DeclaredTypeRules(binder.getCoercion());
    List<Expression> outputs = new ArrayList<>();
    for (DataType type : types) {
      Expression first = anchor.columns().get(outputs.size());
      List<Expression> values = List.of(first, branch.columns().get(outputs.size()));
      DeclaredTypes.Type firstType = binder.getAllocator().getDeclaredTypes().getType(first);
      // The driver, not the user, chose smallint for a parameter.
      if (firstType != rules.findCommonType(values)
          && !JsonOperands.hasJsonType(first)
          && firstType != DeclaredTypes.Type.SMALLINT_PARAMETER) {
        throw BindErrors.createError(
            ErrorCode.DATATYPE_MISMATCH,
            item.query,
            "column %d of a recursive query changes its type after UNION"
                .formatted(outputs.size() + 1),
            "Cast the column before UNION to the wider type.");
      }
      Expression column =
          binder.getCoercion().assignType(rules.convertValues(values, firstType).getLast(), type);
      if (!FunctionCatalog.findCommonType(List.of(type, column.type())).equals(type)) {
        throw BindErrors.createError(
            ErrorCode.DATATYPE_MISMATCH,
            item.query,
            "column %d of a recursive query starts as %s and continues as %s"
                .formatted(outputs.size() + 1, type, column.type()),
            "Cast the column before UNION to the wider type.");
      }
      outputs.add(
          ExpressionSimplifier.simplifyExpression(
              binder.getCoercion().castExpression(column, type)));
    }
    return PlanBuilder.buildPlan(Binder.checkSize(branch.relation()), outputs);
  }
}
