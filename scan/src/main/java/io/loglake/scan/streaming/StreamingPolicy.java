package io.loglake.scan.streaming;

/** Which scans bypass the cache. Lookups never do. */
public enum StreamingPolicy {
  AUTO,
  ALWAYS,
  NEVER
}
