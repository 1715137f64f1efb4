package io.loglake.sql.binder;

import java.util.Set;

/** The SELECT privileges of a user or role. Name resolution checks USAGE on schemas. */
public interface SelectPrivileges {
  String getUserName();

  /** Returns whether every column is readable, also a hidden one or one that is added later. */
  boolean canSelectAll(RelationId relation);

  /** Returns the field ids of the columns that have a grant of their own. */
  Set<Integer> listGrantedFieldIds(RelationId relation);
}
