package io.loglake.bench.load;

import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps an open loop informative once it has certainly missed its floors. With thousands of scans
 * at once, a cluster may finish none, which shows neither their cost nor their answers. So an
 * excessive backlog is aborted, and from then on only a few scans run at a time. All others count
 * as failed. Thread-safe.
 */
public final class OverloadGuard {
  /** The failure of an aborted or skipped scan. */
  public static final String FAILURE = "overloaded";

  public static final int MAX_BACKLOG_SECONDS = 30;
  public static final int MAX_RUNNING_COUNT = 16;

  private final int partCount;
  private final Set<Admission> admissions = new HashSet<>();
  private boolean isOverloaded;

  /** A query from its arrival to its end. */
  final class Admission implements AutoCloseable {
    private volatile boolean isAborted;
    private volatile Runnable abortAction = () -> {};

    boolean isAborted() {
      return isAborted;
    }

    void setAbortAction(Runnable action) {
      abortAction = action;
    }

    @Override
    public void close() {
      synchronized (OverloadGuard.this) {
        admissions.remove(this);
      }
    }
  }

  OverloadGuard(int partCount) {
    this.partCount = partCount;
  }

  /** Limits only open-loop scans. A backlog of the warm-up or of an event may still drain. */
  synchronized Admission admitQuery(QueryClass queryClass, long startMillis, Schedule schedule) {
    Admission admission = new Admission();
    if (queryClass == QueryClass.LOOKUP || schedule.scansPerSecond() == 0) {
      return admission;
    }
    if (!isOverloaded
        && startMillis >= schedule.measureStartMillis()
        && startMillis < schedule.getNormalEndMillis()
        && admissions.size() > MAX_BACKLOG_SECONDS * schedule.scansPerSecond() / partCount) {
      isOverloaded = true;
      admissions.forEach(earlier -> earlier.isAborted = true);
      admissions.forEach(earlier -> earlier.abortAction.run());
      admissions.clear();
    }
    if (isOverloaded && admissions.size() >= Math.ceilDiv(MAX_RUNNING_COUNT, partCount)) {
      admission.isAborted = true;
    } else {
      admissions.add(admission);
    }
    return admission;
  }
}
