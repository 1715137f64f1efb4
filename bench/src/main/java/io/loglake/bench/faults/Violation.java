package io.loglake.bench.faults;

/** A broken promise. */
record Violation(Kind kind, String detail) {
  enum Kind {
    LOST_RECORD,
    DUPLICATED_RECORD,
    RESURRECTED_RECORD,
    CHANGED_RECORD,
    UNSENT_RECORD,
    PARTIAL_SNAPSHOT,
    STALE_SNAPSHOT,
    WRONG_ANSWER,
    LATE_RECORD,
    UNEXPECTED_ERROR,
    QUERY_OUTAGE,
    NO_RECOVERY
  }
}
