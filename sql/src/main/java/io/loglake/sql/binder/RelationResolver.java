package io.loglake.sql.binder;

import java.util.Optional;

/**
 * Binds the names of the schema {@code public}, which a statement and a view's text resolve
 * differently.
 */
@FunctionalInterface
interface RelationResolver {
  Optional<FromBinder.BoundTable> bindRelation(String name);
}
