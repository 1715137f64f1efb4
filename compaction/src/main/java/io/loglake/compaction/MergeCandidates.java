package io.loglake.compaction;

import io.loglake.compaction.CompactionPolicy.Candidate;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The planner's view of the data files or the rejected-record files of a table. It holds only merge
 * candidates, so its size does not grow with the table.
 */
final class MergeCandidates {
  private final Predicate<DataFile> isCandidate;
  private final Map<String, Entry> entries = new HashMap<>();
  private final FileReservations reservations;
  private final Map<String, Long> retryMillisByPath = new HashMap<>();
  private final Set<String> unreadablePaths = new HashSet<>();

  /** For each file, the times at which its jobs failed to reach the store or a writer. */
  private final Map<String, LongSummaryStatistics> outageMillisByPath = new HashMap<>();

  private long unreadableRetryMillis;
  private Set<String> expiringPaths = Set.of();
  private boolean areJobsFailing;
  private long version = -1;
  private long lastArrivalMillis;
  private boolean hasOutgrownOneFile;

  /** Identifies the data files or the rejected-record files of a table. */
  record Key(long tableId, boolean isRejected) {
    TableSchema getSchema(TableSnapshot table) {
      return isRejected ? TableSchema.REJECTED_RECORDS : table.getDefinition().schema();
    }

    List<DataFile> findFiles(TableSnapshot table, TimeRange times) {
      return isRejected ? table.getRejectedFiles() : table.findFiles(BucketRange.ALL, times);
    }
  }

  private record Entry(DataFile file, long firstSeenMillis) {}

  MergeCandidates(Predicate<DataFile> isCandidate, FileReservations reservations, long nowMillis) {
    this.reservations = reservations;
    this.isCandidate = isCandidate;
    lastArrivalMillis = nowMillis;
  }

  /** Returns the table version that this set reflects, or -1 if it must be reloaded. */
  long getVersion() {
    return version;
  }

  void invalidate() {
    version = -1;
  }

  void reloadFiles(List<DataFile> files, long newVersion, long nowMillis) {
    List<DataFile> candidates = files.stream().filter(isCandidate).toList();
    entries.keySet().retainAll(candidates.stream().map(DataFile::path).collect(Collectors.toSet()));
    addFiles(candidates, nowMillis);
    hasOutgrownOneFile |= candidates.size() < files.size();
    version = newVersion;
  }

  void applyChange(TableChange change, long nowMillis) {
    if (change.operation() == TableChange.Operation.ALTER
        || change.operation() == TableChange.Operation.TRUNCATE) {
      // The catalog also reports commits that its replica missed as one ALTER.
      invalidate();
    } else if (version >= 0 && change.snapshotId() >= version) {
      change.removedFiles().forEach(file -> entries.remove(file.path()));
      addFiles(change.addedFiles().stream().filter(isCandidate).toList(), nowMillis);
      // The new rows of a table with a primary key arrive at level 1.
      if (change.operation() == TableChange.Operation.APPEND && !change.addedFiles().isEmpty()) {
        lastArrivalMillis = nowMillis;
      }
    }
  }

  private void addFiles(List<DataFile> files, long nowMillis) {
    for (DataFile file : files) {
      if (entries.putIfAbsent(file.path(), new Entry(file, nowMillis)) == null
          && file.level() == 0) {
        lastArrivalMillis = nowMillis;
      }
    }
  }

  /**
   * Returns whether all files together have had at most {@code maxBytes} at every call. A rewrite
   * changes their size, so the current size alone could alternate between a split and a merge.
   */
  boolean hasStayedWithin(long maxBytes) {
    hasOutgrownOneFile =
        hasOutgrownOneFile
            || entries.values().stream().mapToLong(entry -> entry.file.sizeBytes()).sum()
                > maxBytes;
    return !hasOutgrownOneFile;
  }

  long getIdleMillis(long nowMillis) {
    return nowMillis - lastArrivalMillis;
  }

  List<DataFile> listLevel0Files() {
    return entries.values().stream().map(Entry::file).filter(file -> file.level() == 0).toList();
  }

  boolean isBusy(DataFile file) {
    return reservations.isJobInput(file);
  }

  boolean isSuspended(DataFile file, long nowMillis) {
    return isRetryDelayed(file, nowMillis) || reservations.isReserved(file);
  }

  boolean isRetryDelayed(DataFile file, long nowMillis) {
    return retryMillisByPath.getOrDefault(file.path(), nowMillis) > nowMillis;
  }

  boolean isUnreadable(DataFile file, long nowMillis) {
    return nowMillis < unreadableRetryMillis && unreadablePaths.contains(file.path());
  }

  /**
   * Keeps jobs from reading {@code file} and the other unreadable files until {@code retryMillis}.
   * With a delay for each, there could always be one among the inputs.
   */
  void markUnreadable(DataFile file, long retryMillis) {
    unreadablePaths.add(file.path());
    unreadableRetryMillis = retryMillis;
  }

  void recordOutage(List<DataFile> files, long nowMillis) {
    for (DataFile file : files) {
      outageMillisByPath
          .computeIfAbsent(file.path(), _ -> new LongSummaryStatistics())
          .accept(nowMillis);
    }
  }

  void clearOutage(List<DataFile> files) {
    files.forEach(file -> outageMillisByPath.remove(file.path()));
  }

  /** Returns the longest time between the first and the last recorded outage of one file. */
  long computeMaxOutageMillis() {
    return outageMillisByPath.values().stream()
        .mapToLong(times -> times.getMax() - times.getMin())
        .max()
        .orElse(0);
  }

  /** Keeps merges from using {@code files}, until the next call. */
  void reserveForRetention(List<DataFile> files) {
    expiringPaths = files.stream().map(DataFile::path).collect(Collectors.toSet());
  }

  boolean areJobsFailing() {
    return areJobsFailing;
  }

  void setJobsFailing(boolean areFailing) {
    areJobsFailing = areFailing;
  }

  /** Returns the candidates that a new job may use. */
  List<Candidate> listCandidates(long nowMillis) {
    retryMillisByPath.values().removeIf(retryMillis -> retryMillis <= nowMillis);
    if (unreadableRetryMillis <= nowMillis) {
      unreadablePaths.clear();
    }
    return entries.values().stream()
        .filter(entry -> isAvailable(entry.file, nowMillis))
        .map(entry -> new Candidate(entry.file, nowMillis - entry.firstSeenMillis))
        .toList();
  }

  /** Returns whether a new merge may use {@code file}. */
  boolean isAvailable(DataFile file, long nowMillis) {
    return !isBusy(file)
        && !isSuspended(file, nowMillis)
        && !isUnreadable(file, nowMillis)
        && !expiringPaths.contains(file.path());
  }

  void acquireFiles(List<DataFile> files) {
    files.forEach(file -> reservations.addJobInput(file.path()));
  }

  /** Frees {@code file} for jobs that start at {@code retryMillis} or later. */
  void releaseFile(DataFile file, long retryMillis) {
    reservations.removeJobInput(file.path());
    retryMillisByPath.put(file.path(), retryMillis);
  }
}
