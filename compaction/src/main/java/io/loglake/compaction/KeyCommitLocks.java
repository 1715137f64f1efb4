package io.loglake.compaction;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.loglake.catalog.CommitResult;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets the planner's jobs on a table with a primary key take turns from reading its deletion
 * vectors until their commits, and has statements wait meanwhile. It only avoids wasted work; see
 * {@link KeyChange#baseVersion}. Thread-safe.
 */
final class KeyCommitLocks {
  /** Covers the poll interval of a waiting statement, and its commit. */
  private static final Duration STATEMENT_TURN = Duration.ofMillis(300);

  private final LoadingCache<Long, Lock> locksByTableId =
      Caffeine.newBuilder().weakValues().build(_ -> new ReentrantLock(true));
  private final FileReservations reservations;

  KeyCommitLocks(FileReservations reservations) {
    this.reservations = reservations;
  }

  /** Returns what a statement reserves in place of the table's files. */
  static String getReservedPath(long tableId) {
    return "keys/" + tableId;
  }

  CommitResult runExclusively(long tableId, Supplier<CommitResult> action)
      throws InterruptedException {
    String path = getReservedPath(tableId);
    Lock lock = locksByTableId.get(tableId);
    lock.lockInterruptibly();
    try {
      if (reservations.isGranted(path)) {
        Thread.sleep(STATEMENT_TURN);
      }
      reservations.addJobInput(path);
      return action.get();
    } finally {
      reservations.removeJobInput(path);
      lock.unlock();
    }
  }
}
