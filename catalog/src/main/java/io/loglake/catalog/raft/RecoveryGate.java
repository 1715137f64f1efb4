package io.loglake.catalog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be empty or rolled back from breaking the promises it made before.
 *
 * <p>The gate is closed until it has a lower bound: a term and a log position at least as high as
 * any that the member may have acknowledged. After that, the member follows no leader below the
 * bound's term, and supports no candidate, itself included, whose log is behind the bound.
 * Thread-safe.
 */
final class RecoveryGate {
  private final int memberCount;
  private volatile @Nullable Progress lowerBound;

  /**
   * A member's answer to a probe. If {@code hasLowerBound}, {@code progress} includes its bound.
   */
  record Status(Progress progress, boolean hasLowerBound) {}

  RecoveryGate(int memberCount) {
    this.memberCount = memberCount;
  }

  /** Opens the gate for a disk that is known to hold everything that the member acknowledged. */
  void trustLocalState(Progress local) {
    lowerBound = new Progress(local.term(), LogPosition.EMPTY);
  }

  /**
   * Opens the gate if {@code peers} includes an intact member of every majority that this member
   * may have been part of: either enough members with a bound of their own, or all members.
   */
  boolean tryOpen(Progress local, List<Status> peers) {
    if (areSufficient(peers)) {
      lowerBound = peers.stream().map(Status::progress).reduce(local, Progress::computeMaximum);
    }
    return isOpen();
  }

  boolean areSufficient(List<Status> peers) {
    return peers.size() == memberCount - 1
        || peers.stream().filter(Status::hasLowerBound).count() > memberCount / 2;
  }

  boolean isOpen() {
    return lowerBound != null;
  }

  boolean isCaughtUp(Progress local) {
    Progress bound = lowerBound;
    return bound != null && local.isAtLeast(bound);
  }

  boolean allowsLeader(long leaderTerm) {
    Progress bound = lowerBound;
    return bound != null && leaderTerm >= bound.term();
  }

  /** A real vote needs a term above the bound, because the member may have voted in that term. */
  boolean allowsCandidate(Progress candidate, boolean isPreVote) {
    Progress bound = lowerBound;
    return bound != null
        && candidate.lastEntry().compareTo(bound.lastEntry()) >= 0
        && (isPreVote || candidate.term() > bound.term());
  }

  Status createStatus(Progress local) {
    Progress bound = lowerBound;
    return bound == null ? new Status(local, false) : new Status(local.computeMaximum(bound), true);
  }
}
