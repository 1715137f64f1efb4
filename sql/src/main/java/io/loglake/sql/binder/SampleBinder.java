package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.binder.FromBinder.BoundTable;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Binds a TABLESAMPLE clause as a filter on the bucket of the table's bucket key. */
record SampleBinder(Binder binder, Scope scope) {
  BoundTable bindSample(SqlCall clause, BoundTable table) {
    SqlIdentifier method = clause.operand(1);
    if (!method.getSimple().equals("system")) {
      throw BindErrors.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          method,
          "TABLESAMPLE method \"" + method.getSimple() + "\" is not supported",
          "Use SYSTEM to sample bucket_by values, or a condition on random() to sample rows.");
    }
    Expression key = table.bucketKey();
    if (key == null) {
      throw BindErrors.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          clause,
          "TABLESAMPLE clause can only be applied to tables");
    }
    // The sample depends on the key, so it needs the privilege on that column.
    table.fields().stream().filter(field -> field.value().equals(key)).forEach(Field::useValue);
    double percent =
        bindArgument(
            clause.operand(2), "TABLESAMPLE parameter", ErrorCode.INVALID_TABLESAMPLE_ARGUMENT);
    if (!(percent >= 0 && percent <= 100)) {
      throw BindErrors.createError(
          ErrorCode.INVALID_TABLESAMPLE_ARGUMENT,
          clause.operand(2),
          "sample percentage must be between 0 and 100: percent=" + percent);
    }
    // All clauses of a statement share the default seed, so that a join of samples keeps its keys.
    double seed =
        clause.operandCount() > 3
            ? bindArgument(
                clause.operand(3),
                "TABLESAMPLE REPEATABLE parameter",
                ErrorCode.INVALID_TABLESAMPLE_REPEAT)
            : (double) binder.getEnvironment().getStartTimeMillis();
    return new BoundTable(
        table
            .relation()
            .applyFilter(List.of(BucketSample.draw(percent / 100, seed).createPredicate(key))),
        table.fields());
  }

  /** Returns 0 for a value that is unknown because the statement is only being described. */
  private double bindArgument(SqlNode node, String description, ErrorCode nullErrorCode) {
    Expression argument =
        new ExpressionBinder(
                binder,
                scope,
                new DeferredColumns(binder.getAllocator()),
                Clause.TABLESAMPLE,
                Map.of())
            .bindExpression(node);
    if (binder.getCoercion().requireConstant(argument, DataType.DOUBLE, description).value()
        instanceof Double value) {
      return value;
    }
    if (binder.isExecutable()) {
      throw BindErrors.createError(nullErrorCode, node, description + " cannot be null");
    }
    return 0;
  }
}
