package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.ObjectVector;
import io.loglake.format.RowInsertion;
import io.loglake.sql.DefinitionExecutor.PendingDefinition;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates, accounts for and commits the {@link PendingChanges} of a session's transactions. */
final class TransactionChanges {
  private final SqlService service;
  private final UserIdentity identity;
  private final LongConsumer definitionMemory;
  private final PendingChanges pending = new PendingChanges();
  private volatile @Nullable WriteMemory writeMemory;

  /** {@code definitionMemory} reserves bytes, or releases negative ones. */
  TransactionChanges(SqlService service, UserIdentity identity, LongConsumer definitionMemory) {
    this.identity = identity;
    this.service = service;
    this.definitionMemory = definitionMemory;
  }

  int getEntryCount() {
    return pending.getEntries().size();
  }

  boolean hasDefinitions() {
    return !pending.getDefinitions().isEmpty();
  }

  /**
   * Returns whether the pending DDL can change the relation that a name of {@code user} denotes, or
   * the privileges on it.
   */
  boolean affectsNameResolution(UserAccount user) {
    return pending.getDefinitions().stream()
        .anyMatch(
            definition ->
                !user.isAdmin()
                    || switch (definition.command()) {
                      case Command.CreateSchema _,
                          Command.DropSchemas _,
                          Command.CreateTable _,
                          Command.CreateView _,
                          Command.RenameTable _ ->
                          true;
                      default -> false;
                    });
  }

  boolean redefinesRelation(String name) {
    return pending.getDefinitions().stream()
        .anyMatch(definition -> PendingChanges.affectsRelation(definition.command(), name));
  }

  boolean affectsRelation(String name) {
    return !pending.listEntries(name).isEmpty();
  }

  void checkNotRenamed(TableDefinition table) {
    pending.checkNotRenamed(table);
  }

  WriteSize getWriteSize() {
    return pending.getWriteSize();
  }

  /** Returns the latest definitions after the pending DDL. */
  DefinitionBatch previewDefinitions() {
    return service.getDefinitions().previewDefinitions(pending.getDefinitions());
  }

  void addDefinition(Command.Definition command) {
    Transaction.checkEntryCount(pending.getDefinitions(), "DDL statements");
    service
        .getDefinitions()
        .validateDefinition(pending.getDefinitions(), command, identity)
        .ifPresent(
            definition -> {
              definitionMemory.accept(estimateBytes(definition));
              pending.addDefinition(definition);
            });
  }

  /** Adds the writes that {@code statement} returns. If it fails, none of its changes stay. */
  void addWrites(UserAccount user, Supplier<List<TableWrite>> statement) {
    WriteMemory memory =
        Objects.requireNonNullElseGet(
            writeMemory, () -> new WriteMemory(service.getMemory(), user));
    writeMemory = memory;
    int keptEntryCount = getEntryCount();
    try {
      statement.get().forEach(pending::addWrite);
      reserveWriteBytes(getWriteSize().heapBytes());
      keptEntryCount = getEntryCount();
    } catch (LogLakeException failure) {
      throw memory.convertOverload(failure);
    } finally {
      truncateEntries(keptEntryCount);
    }
  }

  /**
   * Waits for a backup of earlier commits, for a statement that may repeat an unconfirmed one and
   * changes nothing.
   */
  void awaitBackup() {
    service.getCatalog().changeDefinitions(DefinitionBatch::requireBackup);
  }

  /** Sets the reservation for the pending rows and those of the running statement. */
  void reserveWriteBytes(long bytes) {
    getWriteMemory().resizeReservation(bytes);
  }

  /** Valid while the transaction has a write or runs a statement that makes one. */
  WriteMemory getWriteMemory() {
    return Objects.requireNonNull(writeMemory);
  }

  RowInsertion createInsertion(TableDefinition table, RowInsertion.Resources resources) {
    Catalog catalog = service.getCatalog();
    return new RowInsertion(
        table.schema(),
        service.getObjectStore(),
        catalog::reserveId,
        () -> catalog.allocateFilePath(table.tableId()),
        resources);
  }

  /** Keeps the first {@code entryCount} entries. */
  void truncateEntries(int entryCount) {
    while (getEntryCount() > entryCount) {
      if (pending.removeLastEntry() instanceof PendingDefinition definition) {
        definitionMemory.accept(-estimateBytes(definition));
      }
    }
    if (pending.hasWrites()) {
      reserveWriteBytes(getWriteSize().heapBytes());
    } else {
      releaseWriteMemory();
      writeMemory = null;
    }
  }

  /** Thread-safe. */
  void releaseWriteMemory() {
    Optional.ofNullable(writeMemory).ifPresent(WriteMemory::close);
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
    List<TableWrite> writes = new ArrayList<>();
    for (PendingChanges.Entry entry : entries) {
      switch (entry) {
        case PendingChanges.PendingWrite(TableWrite write, _) -> writes.add(write);
        case PendingDefinition(Command.CreateTable _, _, _, _) -> {}
        case PendingDefinition _ -> throw createReadAfterDdlError();
      }
    }
    if (writes.isEmpty() && !allowsEmptyTable) {
      throw createReadAfterDdlError();
    }
    return Optional.of(
        PendingChanges.mergeTableWrites(
            writes.isEmpty() ? previewDefinitions().getTable(tableName) : writes.getLast().table(),
            writes));
  }

  static SqlException createReadAfterDdlError() {
    return new SqlException(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "reading a table after DDL in the same transaction is not supported",
        0,
        "Run COMMIT after the DDL.");
  }

  /**
   * Commits all changes in one catalog command, or none.
   *
   * @param precondition adds the transaction's requirements to the batch
   * @param queryFactory creates the cancelable query that writes the files
   */
  void commitChanges(
      DefinitionExecutor.Caller caller,
      Consumer<DefinitionBatch> precondition,
      Supplier<RunningQuery> queryFactory) {
    DefinitionExecutor executor = service.getDefinitions();
    if (pending.hasWrites()) {

      List<TableWrite> writes = pending.mergeWrites(executor::previewDefinitions);
      boolean mayRewriteInsertedFiles =
          writes.stream()
              .anyMatch(
                  write -> !write.insertedFiles().isEmpty() && !write.deletedRowIds().isEmpty());
      reserveWriteBytes(
          getWriteSize().heapBytes() + getWriteSize().estimateCommitBytes(mayRewriteInsertedFiles));
      queryFactory
          .get()
          .runToCompletion(
              runner ->
                  executor.executeTransaction(
                      pending,
                      new DefinitionExecutor.Caller(
                          caller.user(), caller.noticeConsumer(), runner::checkCanceled),
                      builder ->
                          service
                              .getWriteCommitter()
                              .commitWrites(
                                  writes, precondition.andThen(builder), runner::checkCanceled)));
    } else if (hasDefinitions()) {
      executor.executeTransaction(
          pending,
          caller,
          builder -> service.getCatalog().changeDefinitions(precondition.andThen(builder)));
    }
  }

  private static long estimateBytes(PendingDefinition definition) {
    return ObjectVector.estimateBytes(definition.toString());
  }
}
