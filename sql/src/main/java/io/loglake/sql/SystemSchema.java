package io.loglake.sql;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.parser.TypeNames;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registry of system tables. The order of definition determines their OIDs. */
final class SystemSchema {
  private static final long FIRST_SYSTEM_TABLE_OID = 12001;

  private final Map<String, Table> tables = new LinkedHashMap<>();

  record Table(
      long oid,
      List<String> names,
      List<DataType> types,
      BiFunction<StatementEnvironment, List<ColumnReference>, Relation> source) {}

  Map<String, Table> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  Optional<BoundQuery> findTable(
      String name, ColumnAllocator allocator, StatementEnvironment environment) {
    return Optional.ofNullable(tables.get(name))
        .map(
            table -> {
              List<ColumnReference> outputs =
                  table.types().stream().map(allocator::createColumn).toList();
              return new BoundQuery(
                  table.source().apply(environment, outputs), table.names(), outputs);
            });
  }

  void defineTable(
      String name,
      String columns,
      Function<StatementEnvironment, Stream<List<@Nullable Object>>> rows) {
    defineSource(
        name,
        columns,
        (environment, outputs) ->
            Relation.createSource(outputs, 1000, true, () -> rows.apply(environment).iterator()));
  }

  void defineSource(
      String name,
      String columns,
      BiFunction<StatementEnvironment, List<ColumnReference>, Relation> source) {
    List<String[]> pairs = Stream.of(columns.split(", ")).map(column -> column.split(" ")).toList();
    tables.put(
        name,
        new Table(
            FIRST_SYSTEM_TABLE_OID + tables.size(),
            pairs.stream().map(pair -> pair[0]).toList(),
            pairs.stream().map(pair -> TypeNames.resolveType(pair[1])).toList(),
            source));
  }

  /** Boxes Java values as {@code Vectors} defines. */
  static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Stream.of(values)
        .<@Nullable Object>map(
            value ->
                switch (value) {
                  case Integer number -> number.longValue();
                  case Boolean flag -> flag ? 1L : 0L;
                  case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
                  case null, default -> value;
                })
        .toList();
  }
}
