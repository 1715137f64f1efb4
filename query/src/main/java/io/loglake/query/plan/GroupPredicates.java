package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds predicates that select groups which an earlier stage has listed. */
final class GroupPredicates {
  private GroupPredicates() {}

  /** Returns whether {@link #matchValues} agrees with GROUP BY on the equality of {@code type}. */
  static boolean supportsType(DataType type) {
    return type.isLongBacked() || type.equals(DataType.VARCHAR);
  }

  /**
   * Accepts a row if {@code column} has a value at {@code position} of {@code rows}, NULL included.
   */
  static Expression matchValues(
      Expression column, List<List<@Nullable Object>> rows, int position) {
    Set<@Nullable Object> values = new LinkedHashSet<>();
    rows.forEach(row -> values.add(row.get(position)));
    return GroupRestriction.createTest(column, values);
  }

  static Expression combinePredicates(String operator, List<Expression> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : new Call(operator, operands, DataType.BOOLEAN);
  }

  /** Accepts the rows for which {@code predicate} is false or NULL. */
  static Expression createComplement(Expression predicate) {
    return new Call(
        "not",
        List.of(new Call("is_true", List.of(predicate), DataType.BOOLEAN)),
        DataType.BOOLEAN);
  }
}
