package io.loglake.catalog.raft;

/** What the members know about their log after a restart, from best to worst. */
public enum LogIntegrity {
  /** The log holds every committed entry. */
  COMPLETE,

  /** A majority restarted without a witness, so all of their disks may have been rolled back. */
  UNVERIFIED,

  /** A majority may have acknowledged an entry that is known to be on no disk. */
  TRUNCATED
}
