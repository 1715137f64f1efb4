package io.loglake.core.table;

import java.util.List;

/**
 * The data files that one commit added to and removed from a table. With {@code COMPACT}, both
 * lists hold exactly the same rows.
 */
public record TableChange(
    long tableId,
    long snapshotId,
    Operation operation,
    List<DataFile> addedFiles,
    List<DataFile> removedFiles) {
  /** The kind of commit. */
  public enum Operation {
    CREATE,
    ALTER,
    APPEND,
    COMPACT,
    RETENTION,
    DROP
  }
}
