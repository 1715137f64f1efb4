package io.loglake.bench.oracle;

import com.google.common.primitives.Ints;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.Session;
import org.jspecify.annotations.Nullable;

/** Selects the rows of one snapshot that lie in a time range and satisfy a condition. */
final class SnapshotFilter {
  private final SnapshotCuts.Cut snapshot;
  private final long startMillis;
  private final long endMillis;
  private final @Nullable Attribute sessionAttribute;
  private final @Nullable Attribute eventAttribute;
  private final int[] conditionValues;
  private final long firstSessionIndex;
  private final long endSessionIndex;

  SnapshotFilter(
      Dataset dataset, SnapshotCuts.Cut snapshot, Range range, @Nullable Condition condition) {
    this.snapshot = snapshot;
    startMillis = range.startMillis();
    endMillis = range.endMillis();
    Attribute attribute = condition == null ? null : condition.attribute();
    sessionAttribute = attribute != null && attribute.isFixedInSession() ? attribute : null;
    eventAttribute = sessionAttribute == null ? attribute : null;
    conditionValues = condition == null ? new int[0] : Ints.toArray(condition.values());
    firstSessionIndex = findFirstSessionIndex(dataset, range);
    endSessionIndex = dataset.generator().findSessionIndex(snapshot.lastArrivalMillis() + 1);
  }

  /** An event never arrives before its time, but it may arrive days after. */
  static long findFirstSessionIndex(Dataset dataset, Range range) {
    return dataset
        .generator()
        .findSessionIndex(
            Math.max(range.startMillis(), dataset.getStartMillis()) - Session.MAX_DURATION_MILLIS);
  }

  /** Returns a time after those of all selected rows. */
  long getEndMillis() {
    return Math.min(endMillis, snapshot.lastArrivalMillis() + 1);
  }

  long getFirstSessionIndex() {
    return firstSessionIndex;
  }

  /**
   * Returns how many leading events of a session to test with {@link #isRow}; no other is a row.
   */
  int countCandidates(SessionEvents events) {
    return events.getSession().getSessionIndex() >= endSessionIndex
            || (sessionAttribute != null && !isAccepted(events.getSessionValue(sessionAttribute)))
        ? 0
        : events.countEvents(snapshot);
  }

  boolean isRow(SessionEvents events, int event) {
    long timeMillis = events.getTimeMillis(event);
    return timeMillis >= startMillis
        && timeMillis < endMillis
        && !snapshot.missingRows().containsRow(timeMillis, events.getArrivalMillis(event))
        && (eventAttribute == null || isAccepted(events.getValues(eventAttribute)[event]));
  }

  private boolean isAccepted(int value) {
    return conditionValues.length == 0
        ? value != Session.NULL
        : Ints.contains(conditionValues, value);
  }
}
