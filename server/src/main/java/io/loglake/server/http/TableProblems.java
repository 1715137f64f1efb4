package io.loglake.server.http;

import io.loglake.blob.BlobObjectStore;
import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestAdmin.PartitionStatus;
import io.loglake.sql.RejectionReasons;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the field {@code problem} for the tables of one status response. */
final class TableProblems {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final String UNKNOWN_REASON = "the reason could not be read";
  private static final String REPLAY_PROBLEM =
      "writers have not yet read the records since the restored backup again";

  private static final String REJECTION_PROBLEM =
      "all recent records were rejected (see system.rejected_records)";

  private final RejectionReasons reasons;
  private final Optional<String> storageProblem;
  private final long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();

  /** {@code rejectionReason} continues {@code description}, and can quote a rejected record. */
  record Problem(@Nullable String description, @Nullable String rejectionReason) {}

  TableProblems(ObjectStore store, RejectionReasons reasons) {
    this.reasons = reasons;
    storageProblem =
        store instanceof BlobObjectStore blobStore
            ? Futures.await(blobStore.findProblem())
            : Optional.empty();
  }

  boolean hasStorageProblem() {
    return storageProblem.isPresent();
  }

  /** {@code commits} are the unexpired commits of {@code table}, oldest first. */
  Problem findProblem(
      TableSnapshot table,
      boolean isReplaying,
      List<PartitionStatus> partitions,
      List<SnapshotSummary> commits) {
    Optional<DataFile> rejectedFile =
        table.getRejectedFiles().stream()
            .max(Comparator.comparingLong(file -> file.times().maxMillis()))
            .filter(
                file -> rejectsAllRecords(table.getRowCount(), commits, file.times().maxMillis()));
    return new Problem(
        Stream.of(
                storageProblem,
                isReplaying ? Optional.of(REPLAY_PROBLEM) : Optional.<String>empty(),
                findPartitionProblem(partitions),
                rejectedFile.map(_ -> REJECTION_PROBLEM))
            .flatMap(Optional::stream)
            .reduce((first, second) -> first + "; " + second)
            .orElse(null),
        rejectedFile.map(this::readReason).orElse(null));
  }

  private static Optional<String> findPartitionProblem(List<PartitionStatus> partitions) {
    return partitions.stream()
        .filter(partition -> partition.error() != null)
        .findFirst()
        .map(
            partition ->
                "partition %d is %s: %s"
                    .formatted(partition.partition(), partition.state(), partition.error()));
  }

  /**
   * Returns whether a table that has rejected records saved no row with or after the last one.
   *
   * @param rejectedAtMillis the arrival time of the last rejected record
   */
  static boolean rejectsAllRecords(
      long rowCount, List<SnapshotSummary> commits, long rejectedAtMillis) {
    boolean hasEmptyCheckpoint = false;
    for (int index = commits.size() - 1; index > 0; index--) {
      SnapshotSummary commit = commits.get(index);
      if (commit.operation() == TableChange.Operation.APPEND) {
        if (commit.rowCount() > commits.get(index - 1).rowCount()) {
          // A checkpoint without rows can also cover only transaction markers or aborted records.
          return hasEmptyCheckpoint && rejectedAtMillis > commit.committedAtMillis();
        }
        hasEmptyCheckpoint = true;
      }
    }
    return rowCount == 0
        || (hasEmptyCheckpoint && rejectedAtMillis > commits.getFirst().committedAtMillis());
  }

  private String readReason(DataFile file) {
    return reasons
        .readReason(file)
        .exceptionally(_ -> UNKNOWN_REASON)
        .completeOnTimeout(UNKNOWN_REASON, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }
}
