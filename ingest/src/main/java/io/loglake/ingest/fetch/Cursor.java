package io.loglake.ingest.fetch;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The state of one partition in a {@link BatchFetcher}. */
final class Cursor {
  private static final Duration MAX_EPOCH_MISMATCH = Duration.ofSeconds(60);

  final TopicPartition partition;
  final HeaderConfirmation confirmation = new HeaderConfirmation();
  long offset;
  int lastEpoch;
  boolean isInFlight;
  long retryNanos = System.nanoTime();
  long nextFollowerConnectionNanos = System.nanoTime();
  @Nullable Long epochMismatchNanos;
  boolean isAtBatchStart;
  boolean hasReportedSuccess;

  /** The epoch of the last leader whose log lacked {@link #offset}, or -1. */
  int missingOffsetEpoch = -1;

  /** What that leader reported. Later appends can hide it from the next fetch. */
  FetchResult.@Nullable Diverged divergence;

  /** The leader epoch of the last fetch request, or -1. */
  int requestEpoch = -1;

  /** Replaces {@link #offset} and {@link #lastEpoch} in the next fetch. */
  @Nullable HeaderProbe pendingProbe;

  /** The probes that succeeded at {@link #offset}, each with its broker's id. */
  final Set<Map.Entry<Integer, HeaderProbe>> completedProbes = new HashSet<>();

  /** Consecutive responses that had room for the next batch and did not hold it. */
  int emptyResponseCount;

  /**
   * The failures and unconfirmed responses at {@link #offset}. Each moves the next fetch to another
   * replica.
   */
  int failureCount;

  /**
   * The follower that confirmed the last batches, or -1. It changes only when {@link #failureCount}
   * is reset, so that the rotation omits no replica.
   */
  int preferredFollowerId = -1;

  Cursor(TopicPartition partition, long offset, int lastEpoch) {
    this.partition = partition;
    this.offset = offset;
    this.lastEpoch = lastEpoch;
  }

  /** Records a mismatch of leader epochs, and returns whether there was no success for long. */
  boolean hasEpochMismatchPersisted() {
    epochMismatchNanos = Objects.requireNonNullElse(epochMismatchNanos, System.nanoTime());
    return System.nanoTime() - epochMismatchNanos > MAX_EPOCH_MISMATCH.toNanos();
  }
}
