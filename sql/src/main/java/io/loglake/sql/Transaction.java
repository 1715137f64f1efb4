package io.loglake.sql;

import com.google.common.collect.Iterables;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of one session: a block from BEGIN, or the statements of one batch. The catalog
 * has no undo, so changes are validated at once and applied at commit.
 */
final class Transaction {
  private static final int MAX_ENTRY_COUNT = 1_000;

  private final SqlService service;
  private final String userName;
  private final SessionParameters parameters;
  private final Function<String, RunningQuery> queryFactory;
  private final PendingChanges pending = new PendingChanges();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();
  private final String memoryOwnerId = UUID.randomUUID().toString();
  private boolean isInBatch;
  private boolean isInBlock;
  private boolean hasFailed;

  private record Savepoint(String name, int entryCount, Runnable parameterRestorer) {}

  /** {@code queryFactory} takes the text of work that the session can cancel. */
  Transaction(
      SqlService service,
      String userName,
      SessionParameters parameters,
      Function<String, RunningQuery> queryFactory) {
    this.queryFactory = queryFactory;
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
      } else if (!requestsRollback && !pending.getEntries().isEmpty()) {
        throw new LogLakeException(
            ErrorCode.FAILED_TRANSACTION,
            "the transaction's changes were rolled back because one of its statements failed");
      }
    } finally {
      discardChanges();
      parameters.endTransaction(!isCommitted);
    }
    return isCommitted ? "COMMIT" : "ROLLBACK";
  }

  /** Returns the command tag. */
  String executeDefinition(Command.Definition definition) {
    String tag = DefinitionExecutor.getCommandTag(definition);
    checkWritable(tag);
    if (parameters.isInTransaction()) {
      checkEntryCount(pending.getDefinitions(), "DDL statements");
      DefinitionExecutor.checkPrivilege(definition, service.getUsers().getAccount(userName));
      if (definition instanceof Command.CreateTable create
          && create.ifNotExists()
          && findTable(create.name()).isPresent()) {
        return tag;
      }
      validateDefinition(definition);
    }
    pending.addDefinition(definition);
    commitIfAutomatic();
    return tag;
  }

  /** Throws unless the statement called {@code tag} may change anything now. */
  void checkWritable(String tag) {
    if (parameters.isReadOnly()) {
      throw new LogLakeException(
          ErrorCode.READ_ONLY_TRANSACTION, "cannot execute " + tag + " in a read-only transaction");
    }
    checkNotFailed();
  }

  void validateDefinition(Command.Definition definition) {
    DefinitionValidator.validateDefinitions(
        service, Iterables.concat(pending.getDefinitions(), List.of(definition)));
  }

  /** Returns the latest definition of a table after the pending DDL. A new table has the id 0. */
  Optional<TableDefinition> findTable(String name) {
    return DefinitionValidator.validateDefinitions(service, pending.getDefinitions())
        .findTable(name);
  }

  PendingChanges.Size getPendingSize() {
    return pending.getSize();
  }

  /** Adds the writes of one statement. {@code creation} defines the table that they create. */
  void addWrites(Command.@Nullable CreateTable creation, List<TableWrite> writes) {
    MemoryPool.Owner memory =
        service
            .getMemory()
            .createQueryOwner(
                memoryOwnerId,
                MemoryPool.Priority.SCAN,
                service.getAccount(userName).getMaxMemoryBytes());
    int entryCount = pending.getEntries().size();
    try {
      writes.forEach(write -> pending.addWrite(creation, write, memory));
    } catch (LogLakeException failure) {
      pending.truncateEntries(entryCount);
      throw failure;
    }
    commitIfAutomatic();
  }

  void discardChanges() {
    pending.truncateEntries(0);
  }

  /**
   * See {@link StatementEnvironment#findPendingWrite}. Unless {@code allowsEmptyTable}, a new table
   * is readable only after a write, because a client that polls it for its topic's records would
   * never end.
   */
  Optional<TableWrite> findPendingWrite(String tableName, boolean allowsEmptyTable) {
    List<PendingChanges.Entry> entries = pending.listEntries(tableName);
    if (entries.isEmpty()) {
      return Optional.empty();
    }
    checkNotFailed();
    List<TableWrite> writes =
        entries.stream().map(PendingChanges.Entry::write).filter(Objects::nonNull).toList();
    if (writes.isEmpty() && !allowsEmptyTable
        || entries.stream()
            .anyMatch(
                entry ->
                    entry.write() == null
                        && !(entry.definition() instanceof Command.CreateTable))) {
      throw createReadAfterDdlError();
    }
    return writes.isEmpty()
        ? findTable(tableName)
            .map(table -> new TableWrite(table, false, false, List.of(), List.of()))
        : Optional.of(PendingChanges.mergeWrites(writes));
  }

  /** Refuses a read that would miss this transaction's own DDL. */
  void checkCatalogRead() {
    if (!pending.getDefinitions().isEmpty()) {
      checkNotFailed();
      throw createReadAfterDdlError();
    }
  }

  private static SqlException createReadAfterDdlError() {
    return new SqlException(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "reading a table after DDL in the same transaction is not supported",
        0,
        "Run COMMIT after the DDL.");
  }

  void createSavepoint(String name) {
    checkInBlock();
    checkNotFailed();
    checkEntryCount(savepoints, "savepoints");
    savepoints.add(new Savepoint(name, pending.getEntries().size(), parameters.saveValues()));
  }

  void releaseSavepoint(String name) {
    checkNotFailed();
    savepoints.subList(findSavepointIndex(name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    savepoints.subList(findSavepointIndex(name) + 1, savepoints.size()).clear();
    pending.truncateEntries(savepoints.getLast().entryCount());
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

  private void commitIfAutomatic() {
    if (!parameters.isInTransaction()) {
      try {
        applyChanges();
      } finally {
        discardChanges();
      }
    }
  }

  /** Applies each definition by itself, and all consecutive writes as one snapshot. */
  private void applyChanges() {
    List<PendingChanges.Entry> entries = pending.getEntries();
    for (int index = 0; index < entries.size(); ) {
      List<TableWrite> writes =
          entries.subList(index, entries.size()).stream()
              .takeWhile(entry -> entry.write() != null)
              .map(entry -> Objects.requireNonNull(entry.write()))
              .toList();
      try {
        UserAccount user = service.getAccount(userName);
        if (writes.isEmpty()) {
          Command.Definition definition = Objects.requireNonNull(entries.get(index).definition());
          DefinitionExecutor.checkPrivilege(definition, user);
          DefinitionValidator.validateDefinitions(service, List.of(definition));
          service.getDefinitions().executeDefinition(definition, user, notices::add);
        } else {
          writes.forEach(write -> WriteGrant.checkPrivileges(user, write));
          queryFactory
              .apply("COMMIT")
              .runToCompletion(runner -> WriteCommit.commitWrites(service, writes, runner));
        }
      } catch (LogLakeException failure) {
        throw index == 0
            ? failure
            : new LogLakeException(
                failure.getErrorCode(),
                "only the first %d of the transaction's %d changes took effect: %s"
                    .formatted(index, entries.size(), failure.getMessage()),
                failure);
      }
      index += Math.max(1, writes.size());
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
