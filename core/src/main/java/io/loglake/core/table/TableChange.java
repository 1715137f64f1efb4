package io.loglake.core.table;

import java.util.List;

/**
 * The data files that one commit added to and removed from a table. With {@code COMPACT}, both
 * lists hold exactly the same rows, unless {@code hasDeletionVectors}.
 *
 * @param hasDeletionVectors whether a removed file had a deletion vector
 */
public record TableChange(
    long tableId,
    long snapshotId,
    Operation operation,
    List<DataFile> addedFiles,
    List<DataFile> removedFiles,
    boolean hasDeletionVectors) {
  public TableChange(
      long tableId,
      long snapshotId,
      Operation operation,
      List<DataFile> addedFiles,
      List<DataFile> removedFiles) {
    this(tableId, snapshotId, operation, addedFiles, removedFiles, false);
  }

  /** The kind of commit. */
  public enum Operation {
    CREATE,
    ALTER,
    APPEND,
    COMPACT,
    RETENTION,
    DROP,
    INSERT,
    /** This and TRUNCATE may also add the rows that their transaction inserted. */
    DELETE,
    /** It does not list the files that it removes. */
    TRUNCATE;

    /** Returns whether a statement made the commit, rather than a background service. */
    public boolean isStatement() {
      return this != APPEND && this != COMPACT && this != RETENTION;
    }

    /** Returns whether the added files may hold rows of earlier commits. */
    public boolean rewritesFiles() {
      return this == COMPACT || this == RETENTION || this == DELETE;
    }

    /** Returns whether the commit removes rows that must also leave caches and topics. */
    public boolean erasesRows() {
      return this == DELETE || this == TRUNCATE;
    }
  }
}
