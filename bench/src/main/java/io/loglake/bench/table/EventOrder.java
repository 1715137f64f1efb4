package io.loglake.bench.table;

import io.loglake.core.table.Buckets;
import io.loglake.workload.Session;

/** The order of events in the files of the benchmark table. */
public final class EventOrder {
  private EventOrder() {}

  /** User ids are not negative, so {@link Session#NULL} is the first. */
  public static int compareEvents(Session left, Session right) {
    if (left.getUserId() == right.getUserId()) {
      return Long.compare(left.getEventTimeMillis(), right.getEventTimeMillis());
    }
    int order = Integer.compare(computeBucket(left), computeBucket(right));
    return order != 0 ? order : Long.compare(left.getUserId(), right.getUserId());
  }

  public static int computeBucket(Session session) {
    return session.getUserId() == Session.NULL
        ? Buckets.NULL_KEY_BUCKET
        : Buckets.computeBucket(session.getUserId());
  }
}
