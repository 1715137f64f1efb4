package io.loglake.sql;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * The tables and views on which a user has SELECT. Ids are never reused, so a grant ends with its
 * relation and survives a rename.
 */
public record Grants(Set<Long> tableIds, Set<Long> viewIds) {
  static final Grants NONE = new Grants(Set.of(), Set.of());

  Grants addAll(Grants other) {
    return combineIds(other, Sets::union);
  }

  Grants removeAll(Grants other) {
    return combineIds(other, Sets::difference);
  }

  Grants retainAll(Grants other) {
    return combineIds(other, Sets::intersection);
  }

  private Grants combineIds(Grants other, BinaryOperator<Set<Long>> operation) {
    return new Grants(
        new TreeSet<>(operation.apply(tableIds, other.tableIds)),
        new TreeSet<>(operation.apply(viewIds, other.viewIds)));
  }
}
