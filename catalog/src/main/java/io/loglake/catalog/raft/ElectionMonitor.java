package io.loglake.catalog.raft;

/**
 * Detects an election timeout that is too short for the disks, the network or the load. A round can
 * fail in its pre-vote, which changes no term, in its vote, or in the new leader's first append.
 * Thread-safe.
 */
final class ElectionMonitor {
  private static final int MAX_FAILED_ELECTION_COUNT = 4;

  private final int peerCount;
  private long lastTerm = Long.MAX_VALUE;
  private long lastCommitIndex = Long.MAX_VALUE;
  private int termCount;
  private int latePreVoteCount;

  ElectionMonitor(int memberCount) {
    this.peerCount = Math.max(1, memberCount - 1);
  }

  synchronized void recordSample(long term, long commitIndex) {
    if (commitIndex > lastCommitIndex) {
      termCount = 0;
      latePreVoteCount = 0;
    } else if (term > lastTerm) {
      termCount++;
    }
    lastTerm = term;
    lastCommitIndex = commitIndex;
  }

  synchronized void recordLatePreVote() {
    latePreVoteCount++;
  }

  synchronized boolean isTimeoutTooShort() {
    return termCount + latePreVoteCount / peerCount > MAX_FAILED_ELECTION_COUNT;
  }
}
