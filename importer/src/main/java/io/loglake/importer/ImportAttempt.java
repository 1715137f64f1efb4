package io.loglake.importer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CompactionBacklog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableDefinition;
import io.loglake.importer.ImportState.Progress;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the records that {@link ImportState}s lack, as a sequence of {@link ImportPart}s. After any
 * exception, a new attempt must read the states again.
 */
final class ImportAttempt implements AutoCloseable {
  private final Catalog catalog;
  private final ObjectStore store;
  private final TableDefinition table;
  private final Consumer<DefinitionBatch> precondition;
  private final Duration partDuration;
  private final SavedRowCounter savedRows;
  private final ImportReporter reporter;
  private ImportPart part;

  ImportAttempt(
      Catalog catalog,
      ObjectStore store,
      TableDefinition table,
      Consumer<DefinitionBatch> precondition,
      Duration partDuration,
      SavedRowCounter savedRows,
      ImportReporter reporter) {
    this.reporter = reporter;
    this.catalog = catalog;
    this.store = store;
    this.table = table;
    this.precondition = precondition;
    this.partDuration = partDuration;
    this.savedRows = savedRows;
    part = new ImportPart(catalog, store, table, FileImporter.RESOURCES);
  }

  /**
   * Returns the number of rejected records of {@code entry}. The last records are committed by the
   * next {@link #commitPart}.
   */
  int loadRecords(ImportFile file, ImportHistory.Entry entry) {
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
    part.close();
    part = new ImportPart(catalog, store, table, FileImporter.RESOURCES);
  }

  @Override
  public void close() {
    part.close();
  }

  /** One pass over a file, and the progress of one of its states. */
  private final class StateLoader implements ImportFile.Sink {
    private final ImportFile file;
    private final String key;
    private final ImportState.Content content;
    private final BitSet rejectedIndexes;
    private @Nullable String expectedValue;
    private int nextIndex;
    private int rejectedCount;

    private boolean hasNewProgress;

    StateLoader(ImportFile file, ImportHistory.Entry entry) {
      this.file = file;
      key = entry.key();
      expectedValue = entry.value();
      ImportState.Content storedContent = entry.state().content();
      // The key of an earlier version's state without records ends with the digest of a text file.
      content =
          storedContent.digest() != null || entry.state().hasEarlierVersionRecords()
              ? storedContent
              : storedContent.withDigest(key.substring(key.lastIndexOf('/') + 1));
      Progress progress = entry.state().committed();
      rejectedIndexes = progress.decodeRejectedIndexes();
      nextIndex = progress.nextIndex();
      rejectedCount = progress.rejectedCount();
    }

    int loadRecords() {
      file.loadRecords(table, this);
      file.getInput().requireUnchanged();
      if (nextIndex < content.recordCount()) {
        throw file.getInput().createError("it was truncated during the import");
      }
      addProgress();
      return rejectedCount;
    }

    @Override
    public boolean mayAcceptRecords(int startIndex, int endIndex) {
      return endIndex > nextIndex || !rejectedIndexes.get(startIndex, endIndex).isEmpty();
    }

    @Override
    public ImportPart openPart() {
      if (part.isFull(partDuration)) {
        addProgress();
        commitPart();
        double slowdownFactor = CompactionBacklog.getSlowdownFactor(catalog, table.tableId());
        if (slowdownFactor > 1) {
          reporter.reportOnce("Slowing down while compaction is behind");
          Uninterruptibles.sleepUninterruptibly(
              Duration.ofMillis((long) ((slowdownFactor - 1) * partDuration.toMillis())));
        }
      }
      return part;
    }

    @Override
    public boolean acceptRecord(int index) {
      boolean isRejected = file.isRejected(index);
      if (index == nextIndex && index < content.recordCount()) {
        nextIndex++;
        rejectedCount += isRejected ? 1 : 0;
      } else if (rejectedIndexes.get(index) && !isRejected) {
        rejectedCount--;
      } else {
        return false;
      }
      rejectedIndexes.set(index, isRejected);
      hasNewProgress = true;
      return true;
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
