package io.loglake.writer;

import io.loglake.ingest.fetch.FetchResult;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whether one partition's committed offset advances, and the writers with which it did not. */
final class PartitionProgress {
  /** An exclusion outlasts the stall by this many times {@code stallNanos}. */
  static final int EXCLUSION_STALL_COUNT = 3;

  private final Set<String> excludedWriterIds = new HashSet<>();
  private long stallNanos;
  private @Nullable String writerId;
  private @Nullable String lastCause;
  private long committedOffset = -1;
  private long sampleNanos;
  private long progressNanos;

  /** Like {@link #progressNanos}, but a change of the writer resets it too. */
  private long writerProgressNanos;

  private long lastStallNanos;

  PartitionProgress(long stallNanos, long nowNanos) {
    this.stallNanos = stallNanos;
    sampleNanos = progressNanos = writerProgressNanos = lastStallNanos = nowNanos;
  }

  /** A change restarts the timeout. */
  void setStallNanos(long nanos) {
    if (nanos != stallNanos) {
      stallNanos = nanos;
      progressNanos = writerProgressNanos = sampleNanos;
    }
  }

  /**
   * @param nextWriterId the writer that is assigned {@code nextOffset}
   * @param isCommitExpected false if the partition is known to have nothing to commit
   */
  void recordSample(
      long nowNanos, long nextOffset, @Nullable String nextWriterId, boolean isCommitExpected) {
    if (nextOffset != committedOffset || !isCommitExpected) {
      progressNanos = writerProgressNanos = nowNanos;
    } else if (!Objects.equals(writerId, nextWriterId)) {
      writerProgressNanos = nowNanos;
    }
    sampleNanos = nowNanos;
    committedOffset = nextOffset;
    writerId = nextWriterId;
    if (isStalled()) {
      lastStallNanos = nowNanos;
    } else if (nowNanos - lastStallNanos > EXCLUSION_STALL_COUNT * stallNanos) {
      excludedWriterIds.clear();
    }
  }

  /**
   * Counts the last sample as progress if {@code cause}, which the writer reports, shows that its
   * search for a marker has advanced. Another writer would have to start that search again.
   */
  void recordStallCause(String cause) {
    if (cause.startsWith(FetchResult.AwaitingMarker.CAUSE_PREFIX) && !cause.equals(lastCause)) {
      progressNanos = writerProgressNanos = sampleNanos;
    }
    lastCause = cause;
  }

  boolean isStalled() {
    return sampleNanos - progressNanos > stallNanos;
  }

  /** Returns the current writer if it has had {@code stallNanos} and committed nothing. */
  @Nullable String findStalledWriter() {
    return sampleNanos - writerProgressNanos > stallNanos ? writerId : null;
  }

  /**
   * Excludes a stalled writer, and returns all excluded ones. They never include all of {@code
   * availableIds}: once each has failed, the search starts again.
   */
  Set<String> updateExcludedWriters(Set<String> availableIds) {
    if (findStalledWriter() instanceof String stalledId) {
      excludedWriterIds.add(stalledId);
      if (excludedWriterIds.containsAll(availableIds)) {
        excludedWriterIds.retainAll(Set.of(stalledId));
      }
    }
    if (excludedWriterIds.containsAll(availableIds)) {
      excludedWriterIds.clear();
    }
    return Set.copyOf(excludedWriterIds);
  }
}
