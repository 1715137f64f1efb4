package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/**
 * A name that a FROM clause makes visible.
 *
 * @param table the table's name or alias, or null for a column that USING merged
 */
record Field(@Nullable String table, String name, Expression value, Visibility visibility) {
  enum Visibility {
    VISIBLE,
    /** Omitted from any {@code *}. */
    HIDDEN,
    /** Replaced by a merged USING column unless the reference names the table. */
    QUALIFIED_ONLY
  }

  boolean matchesName(@Nullable String qualifier, String columnName) {
    return name.equals(columnName)
        && (qualifier == null ? visibility != Visibility.QUALIFIED_ONLY : qualifier.equals(table));
  }
}
