package io.loglake.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The unclosed queries of one session, and the target of its cancel requests. Thread-safe. */
final class OpenQueries {
  private final Set<RunningQuery> queries = new HashSet<>();
  private @Nullable RunningQuery activeQuery;
  private boolean isCancelPending;

  synchronized void discardPendingCancel() {
    activeQuery = null;
    isCancelPending = false;
  }

  /** Defers cancel requests to {@link #checkPendingCancel} until a query is activated. */
  synchronized void deactivateQuery() {
    activeQuery = null;
  }

  synchronized void activateQuery(RunningQuery query) {
    queries.add(query);
    activeQuery = query;
    checkPendingCancel();
  }

  synchronized void removeQuery(RunningQuery query) {
    queries.remove(query);
    if (query.equals(activeQuery)) {
      activeQuery = null;
    }
  }

  synchronized List<RunningQuery> listQueries() {
    return List.copyOf(queries);
  }

  synchronized void checkPendingCancel() {
    if (isCancelPending) {
      isCancelPending = false;
      throw PlanRunner.createCancelError();
    }
  }

  /**
   * The request stays pending until a statement fails. The active query may already have passed its
   * last check, as a commit does, and then the request's next statement must fail.
   */
  void cancelStatement() {
    RunningQuery query;
    synchronized (this) {
      query = activeQuery;
      isCancelPending = true;
    }
    if (query != null) {
      query.abortQuery(PlanRunner.createCancelError());
    }
  }
}
