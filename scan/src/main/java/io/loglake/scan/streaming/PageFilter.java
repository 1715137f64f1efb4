package io.loglake.scan.streaming;

import io.loglake.core.type.TypeKind;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One conjunct of a streamed scan. Not thread-safe. */
final class PageFilter {
  /** Functions that are NULL if their first argument is. */
  private static final Set<String> STRICT_FUNCTIONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "in", "like", "ilike");

  private final BitSet columns;

  /** A column that is not NULL in any match, which its definition levels show; or -1. */
  private final int requiredColumn;

  /** Null if the conjunct tests only {@link #requiredColumn} for NULL. */
  private final @Nullable Evaluator predicate;

  PageFilter(Expression conjunct) {
    columns = Expressions.findColumns(conjunct);
    int testedColumn =
        conjunct instanceof Call negation && negation.function().equals("not")
            ? findFirstArgument(negation.arguments().getFirst(), Set.of("is_null"))
            : -1;
    requiredColumn =
        testedColumn >= 0 ? testedColumn : findFirstArgument(conjunct, STRICT_FUNCTIONS);
    predicate = testedColumn >= 0 ? null : ExpressionCompiler.compile(conjunct);
  }

  /** Returns -1 unless {@code expression} applies one of {@code functions} to a flat column. */
  private static int findFirstArgument(Expression expression, Set<String> functions) {
    return expression instanceof Call call
            && functions.contains(call.function())
            && call.arguments().getFirst() instanceof ColumnReference column
            && column.type().kind() != TypeKind.MAP
        ? column.index()
        : -1;
  }

  void restrictRows(DecodedPage page) {
    if (requiredColumn >= 0 && !page.isEmpty()) {
      page.retainPresentRows(requiredColumn);
    }
    if (predicate != null && !page.isEmpty()) {
      page.retainMatches(predicate, columns);
    }
  }
}
