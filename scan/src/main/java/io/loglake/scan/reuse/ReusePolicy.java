package io.loglake.scan.reuse;

/** Which aggregates store and reuse the partial results of file sets. */
public enum ReusePolicy {
  /** Those that repeat, where merging the partial results costs less than scanning their rows. */
  AUTO,
  /** All that can, whatever the cost. */
  ALWAYS,
  NEVER
}
