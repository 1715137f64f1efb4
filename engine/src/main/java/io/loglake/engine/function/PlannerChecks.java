package io.loglake.engine.function;

import com.google.common.base.Utf8;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.List;
import java.util.stream.Stream;

/** The run-time checks that the SQL planner inserts for subqueries and casts. */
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

  /**
   * Returns whether an expression can raise {@code code} for one value and not for another, unlike
   * a failure of a node or a lack of resources.
   */
  public static boolean isEvaluationError(ErrorCode code) {
    return isDataError(code)
        || code == ErrorCode.FEATURE_NOT_SUPPORTED
        || code == ErrorCode.PROGRAM_LIMIT_EXCEEDED
        || (code.getSqlState().startsWith("42") && code != ErrorCode.INSUFFICIENT_PRIVILEGE);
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
        "cast_to_name(text) text",
        row ->
            requireSupported(
                Utf8.encodedLength(row.getText(0)) < 64, row, "A name of more than 63 bytes"));
    registry.addRows(
        "check_smallint_shift(integer) integer",
        row ->
            requireSupported(
                row.getLong(0) == (short) row.getLong(0),
                row,
                "A left shift that overflows a smallint"));
    registry.addRows(
        "cast_to_oid(bigint) bigint",
        row -> requireSupported(row.getLong(0) >= 0, row, "A negative oid"));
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

  private static Object requireSupported(boolean isSupported, Arguments row, String description) {
    if (!isSupported) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, description + " is not supported");
    }
    return row.getValue(0);
  }
}
