package io.loglake.engine.memory;

/** Decides when the operators of a task move rows to disk, and creates their files. */
public interface Spiller {
  /** Returns whether a structure of {@code heldBytes} should be spilled or split now. */
  default boolean shouldSpill(long heldBytes) {
    return shouldSpill(heldBytes, 0);
  }

  /**
   * Like {@link #shouldSpill(long)}, for a caller that would otherwise reserve {@code addedBytes}.
   */
  boolean shouldSpill(long heldBytes, long addedBytes);

  /** The file is closed with the task at the latest. */
  SpillFile createSpillFile();
}
