package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names and types of one query by PostgreSQL's rules, and builds its logical plan. It
 * holds the state that the binders of the clauses share.
 */
public final class Binder {
  private static final int MAX_DEPTH = 400;
  private static final int MAX_OPERATOR_COUNT = 2000;

  private final BindEnvironment environment;
  private final ColumnAllocator allocator = new ColumnAllocator();
  private final TypeCoercion coercion;

  private int depth;

  /**
   * {@code parameterValues} is null when the statement is only being described. A null parameter
   * type is inferred.
   */
  public Binder(
      BindEnvironment environment,
      List<@Nullable DataType> parameterTypes,
      @Nullable List<@Nullable Object> parameterValues) {
    this.environment = environment;
    coercion = new TypeCoercion(parameterTypes, parameterValues, environment);
  }

  public BoundQuery bindStatement(SqlNode query) {
    return new QueryBinder(this).bindQuery(query, Scope.ROOT);
  }

  /** Returns the declared and inferred parameter types, after {@link #bindStatement}. */
  public List<DataType> getParameterTypes() {
    return coercion.getParameterTypes();
  }

  /** Returns whether the bound query can run, which one that was only described may not. */
  public boolean isExecutable() {
    return !coercion.hasSkippedValue();
  }

  BindEnvironment getEnvironment() {
    return environment;
  }

  ColumnAllocator getAllocator() {
    return allocator;
  }

  TypeCoercion getCoercion() {
    return coercion;
  }

  /**
   * Runs {@code action} for {@code node}, one level deeper, and gives its errors the position of
   * the node.
   */
  <T> T bindNested(SqlNode node, Supplier<T> action) {
    if (++depth > MAX_DEPTH) {
      throw BindErrors.createError(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          node,
          "statement has a chain of more than " + MAX_DEPTH + " nested operators");
    }
    try {
      return action.get();
    } catch (LogLakeException exception) {
      throw BindErrors.addPosition(exception, node);
    } finally {
      depth--;
    }
  }

  /** Refuses a plan that repeated references to subqueries have grown past the limit. */
  static Relation checkSize(Relation relation) {
    int[] operatorCount = {0};
    if (relation.containsOperator(_ -> ++operatorCount[0] > MAX_OPERATOR_COUNT)) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "query has more than " + MAX_OPERATOR_COUNT + " relational operators after expansion");
    }
    return relation;
  }
}
