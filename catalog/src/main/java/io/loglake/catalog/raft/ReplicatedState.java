package io.loglake.catalog.raft;

import org.jspecify.annotations.Nullable;

/** The deterministic state that a {@link RaftMember} replicates. One thread calls it at a time. */
public interface ReplicatedState {
  /** Applies a committed entry and returns the reply to its proposer. */
  byte[] applyEntry(byte[] entry);

  /** Returns the whole state, with a checksum that {@link #loadImage} verifies. */
  byte[] createImage();

  void loadImage(byte[] image);

  /** Returns to the state before the first entry. */
  void clear();

  /**
   * Returns the id that tells this log from one that the members had before they were emptied, or
   * null until an applied entry has set it. Any thread may call it.
   */
  default @Nullable Long findLogId() {
    return null;
  }
}
