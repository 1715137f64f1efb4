package io.loglake.sql;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.sql.binder.RelationId;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables, views and columns on which a user or role has SELECT. Ids are never reused, so a
 * grant ends with its object and survives a rename.
 */
public record Grants(
    Set<Long> tableIds,
    Set<Long> viewIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<ColumnGrant> columns) {
  static final Grants NONE = new Grants(Set.of(), Set.of(), Set.of());

  /** SELECT on one column. */
  public record ColumnGrant(RelationId relation, int fieldId) {}

  public Grants {
    columns = Objects.requireNonNullElse(columns, Set.of());
  }

  static Grants of(Set<RelationId> relations, Set<ColumnGrant> columns) {
    var grants = new Grants(new TreeSet<>(), new TreeSet<>(), columns);
    relations.forEach(
        relation -> (relation.isView() ? grants.viewIds : grants.tableIds).add(relation.id()));
    return grants;
  }

  boolean containsRelation(RelationId relation) {
    return (relation.isView() ? viewIds : tableIds).contains(relation.id());
  }

  Set<RelationId> listRelations() {
    return Stream.concat(
            tableIds.stream().map(RelationId::ofTable), viewIds.stream().map(RelationId::ofView))
        .collect(Collectors.toSet());
  }
}
