package io.loglake.sql.binder;

/** Identifies a table or a view. Ids are never reused, and survive a rename. */
public record RelationId(boolean isView, long id) {
  public static RelationId ofTable(long tableId) {
    return new RelationId(false, tableId);
  }

  public static RelationId ofView(long viewId) {
    return new RelationId(true, viewId);
  }

  /** Returns "table" or "view". */
  public String getKindName() {
    return isView ? "view" : "table";
  }
}
