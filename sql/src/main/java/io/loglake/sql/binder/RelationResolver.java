package io.loglake.sql.binder;

import io.loglake.sql.parser.TableReference;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Binds the names of stored relations, which a statement and a view's text resolve differently.
 *
 * @param searchPath returns the schemas of unqualified names
 */
record RelationResolver(
    Supplier<List<String>> searchPath,
    Function<TableReference, Optional<FromBinder.BoundTable>> relationBinder) {}
