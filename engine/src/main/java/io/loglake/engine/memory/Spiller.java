package io.loglake.engine.memory;

/** Decides when the operators of a task move rows to disk, and creates their files. */
public interface Spiller {
  /** Returns whether a structure of {@code heldBytes} should be spilled or split now. */
  boolean shouldSpill(long heldBytes);

  /** The file is closed with the task at the latest. */
  SpillFile createSpillFile();
}
