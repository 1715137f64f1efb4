package io.loglake.importer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableDefinition;
import io.loglake.importer.ImportState.Progress;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Loads the records that {@link ImportState}s lack, as a sequence of {@link ImportPart}s. After any
 * exception, a new attempt must read the states again.
 */
final class ImportAttempt {
  private final Catalog catalog;
  private final ObjectStore store;
  private final TableDefinition table;
  private final Consumer<DefinitionBatch> precondition;
  private final Duration partDuration;
  private final SavedRowCounter savedRows;
  private ImportPart part;

  ImportAttempt(
      Catalog catalog,
      ObjectStore store,
      TableDefinition table,
      Consumer<DefinitionBatch> precondition,
      Duration partDuration,
      SavedRowCounter savedRows) {
    this.catalog = catalog;
    this.store = store;
    this.table = table;
    this.precondition = precondition;
    this.partDuration = partDuration;
    this.savedRows = savedRows;
    part = new ImportPart(catalog, store, table);
  }

  /**
   * Returns the number of rejected records of {@code entry}. The last records are committed by the
   * next {@link #commitPart}.
   */
  int loadRecords(CheckedFile file, ImportHistory.Entry entry) {
    savedRows.confirmCommit(entry.state().committed().commitId());
    return entry.state().hasRecordsToLoad(file)
        ? new StateLoader(file, entry).loadRecords()
        : entry.state().committed().rejectedCount();
  }

  /** An empty part still waits for the backup, which an interrupted import may not have seen. */
  void commitPart() {
    savedRows.expectCommit(part.getCommitId(), part.countRows());
    part.commitRecords(precondition);
    savedRows.confirmCommit(part.getCommitId());
    part = new ImportPart(catalog, store, table);
  }

  /** One pass over a file, and the progress of one of its states. */
  private final class StateLoader {
    private final CheckedFile file;
    private final String key;
    private final ImportState.Content content;
    private final BitSet rejectedIndexes;
    private String expectedValue;
    private int nextIndex;
    private int rejectedCount;
    private int readCount;
    private boolean hasNewProgress;

    StateLoader(CheckedFile file, ImportHistory.Entry entry) {
      this.file = file;
      key = entry.key();
      expectedValue = entry.value();
      content = entry.state().content();
      Progress progress = entry.state().committed();
      rejectedIndexes = progress.decodeRejectedIndexes();
      nextIndex = progress.nextIndex();
      rejectedCount = progress.rejectedCount();
    }

    int loadRecords() {
      file.getInput()
          .readRecords(
              table,
              (record, _) -> {
                if (part.isFull(partDuration)) {
                  addProgress();
                  commitPart();
                }
                addRecordIfMissing(record, readCount++);
              },
              _ -> {});
      file.getInput().requireUnchanged();
      if (nextIndex < content.recordCount()) {
        throw file.getInput().createError("it was truncated during the import");
      }
      addProgress();
      return rejectedCount;
    }

    private void addRecordIfMissing(byte[] record, int index) {
      boolean isRejected = file.isRejected(index);
      if (index == nextIndex && index < content.recordCount()) {
        nextIndex++;
        rejectedCount += isRejected ? 1 : 0;
      } else if (rejectedIndexes.get(index) && !isRejected) {
        rejectedCount--;
      } else {
        return;
      }
      rejectedIndexes.set(index, isRejected);
      hasNewProgress = true;
      part.addRecord(record);
    }

    private void addProgress() {
      if (hasNewProgress) {
        file.getInput().requireUnchanged();
        Progress progress =
            new Progress(
                part.getCommitId(),
                nextIndex,
                rejectedCount,
                Progress.encodeBitmap(rejectedIndexes));
        expectedValue = part.setState(key, expectedValue, new ImportState(content, progress));
        hasNewProgress = false;
      }
    }
  }
}
