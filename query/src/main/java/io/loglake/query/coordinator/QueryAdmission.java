package io.loglake.query.coordinator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the concurrent queries of a coordinator, with max-min fairness among users. Running
 * queries cannot be preempted, so a user below its share may exceed the limit, up to twice in all.
 * Thread-safe.
 */
final class QueryAdmission {
  private final int maxQueryCount;
  private final Multiset<String> runningUsers = HashMultiset.create();
  private final SetMultimap<String, CompletableFuture<Boolean>> requestsByUser =
      LinkedHashMultimap.create();

  QueryAdmission(int maxQueryCount) {
    this.maxQueryCount = maxQueryCount;
  }

  /**
   * Returns a future that completes with true once a query of {@code userName} may run. The caller
   * withdraws the request by completing it with false.
   */
  synchronized CompletableFuture<Boolean> requestPermit(String userName) {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    requestsByUser.put(userName, request);
    var _ = request.thenRun(() -> removeRequest(userName, request));
    grantPermits();
    return request;
  }

  synchronized void releasePermit(String userName) {
    runningUsers.remove(userName);
    grantPermits();
  }

  synchronized int getRunningQueryCount() {
    return runningUsers.size();
  }

  private synchronized void removeRequest(String userName, CompletableFuture<Boolean> request) {
    requestsByUser.remove(userName, request);
  }

  private void grantPermits() {
    while (!requestsByUser.isEmpty()) {
      String userName =
          Collections.min(requestsByUser.keySet(), Comparator.comparingInt(runningUsers::count));
      if (!canAdmit(userName)) {
        return;
      }
      CompletableFuture<Boolean> request = requestsByUser.get(userName).iterator().next();
      removeRequest(userName, request);
      if (request.complete(true)) {
        runningUsers.add(userName);
      }
    }
  }

  /** Returns whether a permit would be free if no user had more than {@code userName} asks for. */
  private boolean canAdmit(String userName) {
    if (runningUsers.size() < maxQueryCount) {
      return true;
    }
    int requestedCount = runningUsers.count(userName) + 1;
    return runningUsers.size() < 2L * maxQueryCount
        && runningUsers.entrySet().stream()
                .mapToInt(user -> Math.min(user.getCount(), requestedCount))
                .sum()
            < maxQueryCount;
  }
}
