package io.loglake.sql.parser;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.table.RelationName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Assigns schemas to the names of a statement. A schema without USAGE is an error. */
public interface NameResolver {
  /** For checking syntax: assumes that every schema exists and that the search path is public. */
  NameResolver SYNTAX_ONLY =
      new NameResolver() {
        @Override
        public String getUserName() {
          return "current_user";
        }

        @Override
        public List<String> listSchemaNames() {
          return List.of(RelationName.PUBLIC_SCHEMA);
        }

        @Override
        public Optional<RelationName> findName(TableReference reference) {
          return Optional.of(resolveName(reference));
        }

        @Override
        public RelationName resolveName(TableReference reference) {
          return new RelationName(
              Objects.requireNonNullElse(reference.schemaName(), RelationName.PUBLIC_SCHEMA),
              reference.name());
        }

        @Override
        public RelationName resolveNewName(TableReference reference) {
          return resolveName(reference);
        }
      };

  /** Returns the user that CURRENT_USER names. */
  String getUserName();

  /** Returns the schemas of the search path that exist and that the user may use. */
  List<String> listSchemaNames();

  /**
   * Returns the only name that a stored relation with this reference can have, or nothing if there
   * can be none. The relation need not exist.
   */
  Optional<RelationName> findName(TableReference reference);

  /** Returns false only if the relation is known to be absent. */
  default boolean mayExist(RelationName name) {
    return true;
  }

  /**
   * Records that IF EXISTS omits {@code reference}, a {@code kind} of relation, from the command.
   */
  default void recordSkippedName(String kind, TableReference reference) {}

  /**
   * Returns the name that a skipped DROP must record for a reference into a missing schema, so that
   * a restore cannot undo it. Call it only if {@link #findName} returns nothing.
   */
  default Optional<RelationName> findDropTarget(TableReference reference) {
    return Optional.empty();
  }

  /** Throws if the relation exists, and whether it is a materialized view differs. */
  default void checkMaterialized(String catalogName, boolean expectsMaterialized) {}

  /** Returns {@code catalogNames} with the newest table first, and missing ones last. */
  default List<String> sortNewestFirst(List<String> catalogNames) {
    return catalogNames;
  }

  /** Returns the columns that LIKE copies from a table or view. */
  default List<ColumnDefinition> listColumns(TableReference reference) {
    return List.of();
  }

  /** Returns the names of the columns of a table's primary key. */
  default Optional<List<String>> findPrimaryKey(TableReference reference) {
    return Optional.empty();
  }

  /** As {@link #findName}, but throws instead of returning nothing. */
  RelationName resolveName(TableReference reference);

  /** Returns the name of the relation that a statement creates. */
  RelationName resolveNewName(TableReference reference);
}
