package io.loglake.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The events of a generator in arrival order, to within one tick. The order depends only on the
 * generator, the start time and the filter, never on how calls divide the time line.
 */
public final class EventStream {
  public static final int TICK_MILLIS = 50;

  /** Covers the longest gap between two events of a session. */
  private static final int SLOT_COUNT = 256;

  private final EventGenerator generator;
  private final Predicate<Session> sessionFilter;
  private final List<List<Session>> sessionsBySlot =
      Stream.<List<Session>>generate(ArrayList::new).limit(SLOT_COUNT).toList();
  private final long startMillis;
  private long nextSessionIndex;
  private long nextTick;

  /** Starts with the first event that arrives at or after {@code startMillis}, at the full rate. */
  public EventStream(EventGenerator generator, long startMillis, Predicate<Session> sessionFilter) {
    this.generator = generator;
    this.sessionFilter = sessionFilter;
    this.startMillis = startMillis;
    nextSessionIndex = generator.findSessionIndex(startMillis - Session.MAX_DURATION_MILLIS);
  }

  /**
   * Passes the events of all remaining ticks that end at or before {@code endMillis} to {@code
   * consumer}.
   */
  public void advanceTo(long endMillis, Consumer<Session> consumer) {
    for (; getTickEndMillis() <= endMillis; nextTick++) {
      long tickEndMillis = getTickEndMillis();
      for (long endIndex = generator.findSessionIndex(tickEndMillis);
          nextSessionIndex < endIndex;
          nextSessionIndex++) {
        Session session = generator.openSession(nextSessionIndex);
        if (sessionFilter.test(session)) {
          scheduleFrom(session, startMillis, _ -> {});
        }
      }
      List<Session> sessions = sessionsBySlot.get((int) (nextTick % SLOT_COUNT));
      for (Session session : sessions) {
        consumer.accept(session);
        scheduleFrom(session, tickEndMillis, consumer);
      }
      sessions.clear();
    }
  }

  /** Passes events before {@code boundMillis} to {@code consumer} and schedules the next one. */
  private void scheduleFrom(Session session, long boundMillis, Consumer<Session> consumer) {
    while (session.advance()) {
      if (session.getArrivalMillis() >= boundMillis) {
        sessionsBySlot
            .get((int) ((session.getArrivalMillis() - startMillis) / TICK_MILLIS % SLOT_COUNT))
            .add(session);
        return;
      }
      consumer.accept(session);
    }
  }

  private long getTickEndMillis() {
    return startMillis + (nextTick + 1) * TICK_MILLIS;
  }
}
