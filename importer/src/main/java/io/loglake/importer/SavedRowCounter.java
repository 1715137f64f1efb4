package io.loglake.importer;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the rows of one import's commits, including those whose response was lost. */
final class SavedRowCounter {
  private final ImportReporter reporter;
  private final Map<String, Long> rowCountsByUnconfirmedCommitId = new HashMap<>();
  private long rowCount;
  private long commitCount;
  private long expectedRowCount;

  SavedRowCounter(ImportReporter reporter) {
    this.reporter = reporter;
  }

  /** Sets the number of records that no import has committed yet. */
  void setRemainingCount(long recordCount) {
    expectedRowCount = rowCount + recordCount;
  }

  void expectCommit(String commitId, long commitRowCount) {
    rowCountsByUnconfirmedCommitId.put(commitId, commitRowCount);
  }

  /** Ignores a commit of another import, and one that is already counted. */
  void confirmCommit(@Nullable String commitId) {
    if (rowCountsByUnconfirmedCommitId.remove(commitId) instanceof Long commitRowCount) {
      rowCount += commitRowCount;
      commitCount++;
      if (commitRowCount > 0) {
        reporter.reportProgress(
            () ->
                "Committed %,d records (%d%%)"
                    .formatted(rowCount, 100 * rowCount / Math.max(rowCount, expectedRowCount)));
      }
    }
  }

  boolean hasStartedCommit() {
    return commitCount > 0 || !rowCountsByUnconfirmedCommitId.isEmpty();
  }

  long getRowCount() {
    return rowCount;
  }

  long getCommitCount() {
    return commitCount;
  }
}
