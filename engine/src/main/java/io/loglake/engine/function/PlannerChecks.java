package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.List;
import java.util.stream.Stream;

/** The run-time checks that the SQL planner inserts for subqueries. */
public final class PlannerChecks {
  private static final String RAISE_ERROR = "raise_error";

  private PlannerChecks() {}

  /**
   * Returns an expression of {@code type} that raises the data error {@code error} if a row
   * evaluates it.
   */
  public static Expression createFailure(LogLakeException error, DataType type) {
    Expression failure =
        new Call(
            RAISE_ERROR,
            List.of(
                new Literal(error.getErrorCode().getSqlState(), DataType.VARCHAR),
                new Literal(String.valueOf(error.getMessage()), DataType.VARCHAR)),
            DataType.BOOLEAN);
    return Expressions.createGuardedValue(failure, new Literal(null, type));
  }

  /** Returns whether the values that a query reads cause {@code code}. */
  public static boolean isDataError(ErrorCode code) {
    return code == ErrorCode.CARDINALITY_VIOLATION || code.getSqlState().startsWith("22");
  }

  static void register(ScalarRegistry registry) {
    // The second argument is a column, so that the call is evaluated only if a row reaches it.
    registry.addGeneric(
        "raise_unsupported",
        ScalarRegistry.acceptAnyTypes(2, 2, DataType.BOOLEAN),
        call ->
            Kernels.mapRows(
                call,
                true,
                row -> {
                  throw new LogLakeException(
                      ErrorCode.FEATURE_NOT_SUPPORTED, row.getNullable(0) + " is not supported");
                }));
    registry.addRows(
        RAISE_ERROR + "(text, text) boolean",
        arguments -> {
          throw new LogLakeException(
              Stream.of(ErrorCode.values())
                  .filter(
                      code -> isDataError(code) && code.getSqlState().equals(arguments.getText(0)))
                  .findFirst()
                  .orElse(ErrorCode.INVALID_PARAMETER_VALUE),
              arguments.getText(1));
        });
  }
}
