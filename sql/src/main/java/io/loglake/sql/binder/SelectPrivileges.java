package io.loglake.sql.binder;

import java.util.Set;

/** The SELECT privileges of a user or role. Name resolution checks USAGE on schemas. */
public interface SelectPrivileges {
  String getUserName();

  /** Returns whether every column is readable, also a hidden one or one that is added later. */
  boolean canSelectAll(RelationId relation);

  /** Returns whether the user may read the whole table, which also needs USAGE on its schema. */
  boolean canReadTable(long tableId);

  /** Returns the privileges in the latest catalog state, which a retried transaction would have. */
  SelectPrivileges getLatest();

  /** Returns the field ids of the columns that have a grant of their own. */
  Set<Integer> listGrantedFieldIds(RelationId relation);
}
