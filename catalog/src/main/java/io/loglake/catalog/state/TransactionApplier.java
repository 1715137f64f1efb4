package io.loglake.catalog.state;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The part of {@link CatalogStateMachine} that applies transactions and property changes. */
final class TransactionApplier {
  private static final int MAX_PROPERTY_LENGTH = 1 << 20;

  private final CatalogState state;
  private final Consumer<Delta> deltaEmitter;
  private final Consumer<List<TableUpdate>> snapshotCommitter;
  private volatile long definitionSequence;
  private volatile long fileChangeSequence;

  TransactionApplier(
      CatalogState state,
      Consumer<Delta> deltaEmitter,
      Consumer<List<TableUpdate>> snapshotCommitter) {
    this.state = state;
    this.deltaEmitter = deltaEmitter;
    this.snapshotCommitter = snapshotCommitter;
  }

  /** Returns the sequence of the last DDL statement, user change or restore. */
  long getDefinitionSequence() {
    return definitionSequence;
  }

  /**
   * Returns the sequence of the last transaction that changed only files, and so fences no other.
   */
  long getFileChangeSequence() {
    return fileChangeSequence;
  }

  void loadSequences(long definitionSequence, long fileChangeSequence) {
    this.definitionSequence = definitionSequence;
    this.fileChangeSequence = fileChangeSequence;
  }

  CommandResult commitTransaction(Command.CommitTransaction transaction, long tableIdOffset) {
    transaction.reads().forEach(read -> CommitValidator.checkUnchanged(state, read));
    List<Command.SetProperty> properties = transaction.propertyCommands();
    Optional<CommandResult> conflict =
        findDefinitionConflict(transaction.observedSequence(), properties);
    if (conflict.isPresent()) {
      return conflict.get();
    }
    var batch = new TransactionBuilder(state, tableIdOffset);
    transaction.tableCommands().forEach(batch::addCommand);
    Optional<String> fileConflict = batch.findFileConflict(transaction.fileUpdates());
    if (fileConflict.isPresent()) {
      return CommandResult.createConflict(fileConflict.get());
    }
    List<TableUpdate> updates =
        TableUpdate.combineUpdates(batch.getUpdates(), transaction.fileUpdates());
    // The lock keeps a backup from holding a part of the transaction.
    synchronized (state) {
      while (state.getLatestSnapshot().snapshotId() + 1 < batch.getLastAssignedSnapshotId()) {
        snapshotCommitter.accept(List.of());
      }
      for (int index = 0; index < properties.size(); index++) {
        Command.SetProperty set = properties.get(index);
        boolean isContinued = index + 1 < properties.size() || !updates.isEmpty();
        deltaEmitter.accept(new Delta.PropertyChange(set.key(), set.value(), isContinued));
      }
      if (!updates.isEmpty()) {
        snapshotCommitter.accept(updates);
      }
      if (!transaction.tableCommands().isEmpty() || !properties.isEmpty()) {
        definitionSequence = state.getSequence();
      } else if (!updates.isEmpty()) {
        fileChangeSequence = state.getSequence();
      }
    }
    return createBatchResult(batch);
  }

  private Optional<CommandResult> findDefinitionConflict(
      long observedSequence, List<Command.SetProperty> propertyCommands) {
    return observedSequence < definitionSequence
        ? Optional.of(createDefinitionConflict(observedSequence))
        : propertyCommands.stream().flatMap(set -> findPropertyConflict(set).stream()).findFirst();
  }

  CommandResult changeDefinitions(Command.ChangeDefinitions change, long tableIdOffset) {
    int minFieldId = TableDefinitions.computeMinFieldId(state.getIncarnation());
    return findDefinitionConflict(change.observedSequence(), change.propertyCommands())
        .orElseGet(
            () ->
                replayDefinitions(
                    change.tableCommands(), change.propertyCommands(), tableIdOffset, minFieldId));
  }

  /** Applies the DDL of an earlier version, which has a snapshot for each table command. */
  CommandResult replayDefinitions(
      List<Command.TableCommand> tableCommands,
      List<Command.SetProperty> propertyCommands,
      long tableIdOffset,
      int minFieldId) {
    var batch = new TransactionBuilder(state, tableIdOffset, minFieldId);
    tableCommands.forEach(batch::addCommand);
    synchronized (state) {
      propertyCommands.forEach(
          set -> deltaEmitter.accept(new Delta.PropertyChange(set.key(), set.value(), false)));
      batch.getUpdates().forEach(update -> snapshotCommitter.accept(List.of(update)));
      definitionSequence = state.getSequence();
    }
    return createBatchResult(batch);
  }

  private CommandResult createBatchResult(TransactionBuilder batch) {
    TableDefinition createdTable = null;
    for (TableUpdate update : batch.getUpdates()) {
      if (update.operation() == Operation.CREATE) {
        createdTable = update.definition();
      }
    }
    return new CommandResult(true, state.getLatestSnapshot().snapshotId(), "", null, createdTable);
  }

  CommandResult createDefinitionConflict(long observedSequence) {
    return CommandResult.createConflict(
        "A definition changed: sequence=%d, observedSequence=%d"
            .formatted(definitionSequence, observedSequence));
  }

  CommandResult setProperty(Command.SetProperty set) {
    Optional<CommandResult> conflict = findPropertyConflict(set);
    if (conflict.isEmpty()) {
      deltaEmitter.accept(new Delta.PropertyChange(set.key(), set.value(), false));
    }
    return conflict.orElse(CommandResult.APPLIED);
  }

  private Optional<CommandResult> findPropertyConflict(Command.SetProperty set) {
    if (set.value() != null && set.value().length() > MAX_PROPERTY_LENGTH) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "Property is too long: key=%s, length=%d, maxLength=%d"
              .formatted(set.key(), set.value().length(), MAX_PROPERTY_LENGTH));
    }
    Catalog.Property property = state.findProperty(set.key());
    long version = property == null ? 0 : property.version();
    return version == set.expectedVersion()
        ? Optional.empty()
        : Optional.of(
            CommandResult.createConflict(
                "Property changed: key=%s, version=%d, expectedVersion=%d"
                    .formatted(set.key(), version, set.expectedVersion())));
  }
}
