package io.loglake.bench.oracle;

/** Adds users, one at a time, to the {@link PartialAnswer} of one query. */
interface QueryOracle {
  /** Returns whether the query can select any row of a user. */
  default boolean readsUser(long userId) {
    return true;
  }

  /** Adds the rows among the first {@code candidateCount} events of the current user's session. */
  void addSession(SessionEvents events, int candidateCount);

  /** Ends a user for whom {@link #addSession} was called. */
  void finishUser();
}
