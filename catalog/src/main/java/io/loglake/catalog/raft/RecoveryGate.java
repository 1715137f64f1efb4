package io.loglake.catalog.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be empty or rolled back from breaking the promises it made before.
 *
 * <p>The gate is closed until it has a lower bound: a term and a log position at least as high as
 * any that the member may have acknowledged. After that, the member follows no leader below the
 * bound's term, and supports no candidate, itself included, whose log is behind the bound.
 *
 * <p>If a majority cannot prove its disks, the bound itself may be too low. Each member of that
 * majority then reports a {@link Warning} until a leader has recorded it. Thread-safe.
 */
final class RecoveryGate {
  private final int memberCount;
  private volatile @Nullable Progress lowerBound;
  private volatile @Nullable LogPosition lostEntry;
  private volatile @Nullable Warning warning;

  /**
   * A member's answer to a probe. If {@code hasLowerBound}, {@code progress} includes its bound.
   *
   * @param lostEntry the last entry of a witness that is ahead of the member's disk
   */
  record Status(
      Progress progress,
      boolean hasLowerBound,
      @Nullable LogPosition lostEntry,
      @Nullable Warning warning) {}

  /** Committed entries after {@code lastEntry} may be missing. */
  record Warning(LogIntegrity integrity, LogPosition lastEntry) {}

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
      Progress bound = peers.stream().map(Status::progress).reduce(local, Progress::computeMaximum);
      warning =
          findWarning(
              Stream.concat(peers.stream(), Stream.of(createStatus(local))).toList(), bound);
      lowerBound = bound;
    }
    return isOpen();
  }

  private @Nullable Warning findWarning(List<Status> members, Progress bound) {
    Optional<Warning> reported =
        members.stream()
            .map(Status::warning)
            .filter(Objects::nonNull)
            .max(Comparator.comparing(Warning::integrity));
    if (reported.isPresent()) {
      return reported.get();
    }
    // Members whose directories are all empty form a new catalog.
    if (members.stream().filter(Status::hasLowerBound).count() > memberCount / 2
        || bound.equals(Progress.EMPTY)) {
      return null;
    }
    if (memberCount == 1) {
      return new Warning(
          lostEntry == null ? LogIntegrity.UNVERIFIED : LogIntegrity.TRUNCATED, bound.lastEntry());
    }
    boolean hasLostEntry =
        members.stream()
            .map(Status::lostEntry)
            .anyMatch(entry -> entry != null && entry.compareTo(bound.lastEntry()) > 0);
    // An entry that only a minority has lost, and nobody else holds, was never committed.
    long possibleHolderCount =
        members.stream()
            .filter(
                member ->
                    member.lostEntry() == null
                        ? member.progress().equals(Progress.EMPTY)
                        : member.lostEntry().compareTo(bound.lastEntry()) > 0)
            .count();
    return new Warning(
        hasLostEntry && possibleHolderCount > memberCount / 2
            ? LogIntegrity.TRUNCATED
            : LogIntegrity.UNVERIFIED,
        bound.lastEntry());
  }

  void recordLostEntry(LogPosition entry) {
    lostEntry = entry;
  }

  /** A leader's first entry records the warning, so any entry after the warning ends it. */
  void recordAppliedEntry(LogPosition entry) {
    Warning current = warning;
    if (current != null && entry.compareTo(current.lastEntry()) > 0) {
      warning = null;
    }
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
    return bound != null && warning == null && local.isAtLeast(bound);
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
    return bound == null
        ? new Status(local, false, lostEntry, null)
        : new Status(local.computeMaximum(bound), true, null, warning);
  }
}
