package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The transaction of one session: a block from BEGIN, or the statements of one batch. The catalog
 * has no undo, so changes are validated at once and applied at commit.
 */
final class Transaction {
  private static final int MAX_ENTRY_COUNT = 1_000;

  private final SqlService service;
  private final String userName;
  private final SessionParameters parameters;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();
  private boolean isInBatch;
  private boolean isInBlock;
  private boolean hasFailed;

  private record Savepoint(String name, int entryCount, Runnable parameterRestorer) {}

    this.service = service;
    this.userName = userName;
    this.parameters = parameters;
  }

  boolean isInBlock() {
    return isInBlock;
  }

  List<String> takeNotices() {
    List<String> taken = List.copyOf(notices);
    notices.clear();
    return taken;
  }

  void beginBatch() {
    isInBatch = true;
  }

  void commitBatch() {
    isInBatch = false;
    if (!isInBlock && parameters.isInTransaction()) {
      endTransaction(false);
    }
  }

  /** Rolls back a batch, or leaves a block unable to commit. */
  void recordFailure() {
    isInBatch = false;
    if (isInBlock) {
      hasFailed = true;
    } else {
      endTransaction(true);
    }
  }

  /** Precedes a change that a later error in the batch must undo. */
  void prepareChange() {
    if (isInBatch) {
      parameters.beginTransaction();
    }
  }

  void beginBlock(Map<String, String> modes) {
    parameters.beginTransaction();
    modes.forEach((name, value) -> parameters.setValue(name, value, true));
    isInBlock = true;
  }

  /** Returns the command tag, which is ROLLBACK for the commit of a failed block. */
  String endTransaction(boolean requestsRollback) {
    boolean isRollback = requestsRollback || hasFailed;

    savepoints.clear();
    isInBlock = false;
    hasFailed = false;
    boolean isCommitted = false;
    try {
      if (!isRollback) {
        applyChanges();
        isCommitted = true;
        throw new LogLakeException(
            ErrorCode.FAILED_TRANSACTION,
            "the transaction's changes were rolled back because one of its statements failed");
      }
    } finally {
      parameters.endTransaction(!isCommitted);
    }
    return isCommitted ? "COMMIT" : "ROLLBACK";
  }

  /** Returns the command tag. */
  String executeDefinition(Command.Definition definition) {
    String tag = DefinitionExecutor.getCommandTag(definition);
    if (parameters.isReadOnly()) {
      throw new LogLakeException(
          ErrorCode.READ_ONLY_TRANSACTION, "cannot execute " + tag + " in a read-only transaction");
    }
    checkNotFailed();
  }

  }

  }

  /** Refuses a read that would miss this transaction's own DDL. */
  void checkCatalogRead() {
      checkNotFailed();
    }
  }

  void createSavepoint(String name) {
    checkInBlock();
    checkNotFailed();
    checkEntryCount(savepoints, "savepoints");
  }

  void releaseSavepoint(String name) {
    checkNotFailed();
    savepoints.subList(findSavepointIndex(name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    savepoints.subList(findSavepointIndex(name) + 1, savepoints.size()).clear();
    savepoints.getLast().parameterRestorer().run();
    hasFailed = false;
  }

  private int findSavepointIndex(String name) {
    checkInBlock();
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
    }
    return index;
  }

  private void applyChanges() {
      try {
      } catch (LogLakeException failure) {
        throw index == 0
            ? failure
            : new LogLakeException(
                failure.getErrorCode(),
                "only the first %d of the transaction's %d changes took effect: %s"
                failure);
      }
    }
  }

  private void checkInBlock() {
    if (!isInBlock) {
      throw new LogLakeException(
          ErrorCode.NO_ACTIVE_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
  }

  private void checkNotFailed() {
    if (hasFailed) {
      throw new LogLakeException(
          ErrorCode.FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  private static void checkEntryCount(List<?> entries, String kind) {
    if (entries.size() == MAX_ENTRY_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d %s".formatted(MAX_ENTRY_COUNT, kind));
    }
  }
}
