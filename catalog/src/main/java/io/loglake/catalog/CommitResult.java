package io.loglake.catalog;

/** A known outcome of a commit. An unknown outcome is an {@code UNAVAILABLE} exception. */
public sealed interface CommitResult {
  /** The change is part of {@code snapshotId}, through this call or an earlier identical one. */
  record Committed(long snapshotId) implements CommitResult {}

  /** This call changed nothing. */
  record Conflict(String reason) implements CommitResult {}
}
