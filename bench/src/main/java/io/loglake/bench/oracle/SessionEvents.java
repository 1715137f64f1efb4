package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * The events of one session that reached the table, in arrival order. They are generated on first
 * use, once for all samples. An instance is reused for session after session.
 */
final class SessionEvents {
  private static final int ATTRIBUTE_COUNT = Attribute.values().length;

  private final Dataset dataset;
  private final long[] orders = new long[Session.MAX_EVENT_COUNT];
  private final long[] times = new long[Session.MAX_EVENT_COUNT];
  private final long[] amounts = new long[Session.MAX_EVENT_COUNT];
  private final int[] types = new int[Session.MAX_EVENT_COUNT];
  private final int[][] eventsByType =
      new int[EventSchema.EVENT_TYPES.size()][Session.MAX_EVENT_COUNT];
  private final int[] countsByType = new int[EventSchema.EVENT_TYPES.size()];
  private final int[][] valuesByAttribute = new int[ATTRIBUTE_COUNT][Session.MAX_EVENT_COUNT];
  private final int[] sessionValues = new int[ATTRIBUTE_COUNT];
  private final Set<Attribute> knownValues = EnumSet.noneOf(Attribute.class);
  private final Set<Attribute> knownSessionValues = EnumSet.noneOf(Attribute.class);
  private Session session;
  private int eventCount;
  private boolean isGenerated;

  SessionEvents(Dataset dataset) {
    this.dataset = dataset;
    session = dataset.generator().openSession(0);
  }

  void moveTo(long sessionIndex) {
    session = dataset.generator().openSession(sessionIndex);
    for (int event = 0; event < eventCount; event++) {
      countsByType[types[event]] = 0;
    }
    eventCount = 0;
    isGenerated = false;
    knownValues.clear();
    knownSessionValues.clear();
  }

  /** Returns the session, of which only the values that are the same for all events may be read. */
  Session getSession() {
    return session;
  }

  /** Returns the value of an attribute that is fixed in a session. */
  int getSessionValue(Attribute attribute) {
    if (knownSessionValues.add(attribute)) {
      sessionValues[attribute.ordinal()] = attribute.getValue(session);
    }
    return sessionValues[attribute.ordinal()];
  }

  /** Returns the number of leading events in {@code snapshot}. Call it before reading any event. */
  int countEvents(SnapshotCuts.Cut snapshot) {
    if (!isGenerated) {
      generateEvents();
    }
    if (eventCount == 0 || orders[eventCount - 1] <= snapshot.minLastOrder()) {
      return eventCount;
    }
    int index =
        Arrays.binarySearch(
            orders, 0, eventCount, snapshot.lastOrders()[dataset.getPartition(session)]);
    return index < 0 ? -index - 1 : index + 1;
  }

  long getTimeMillis(int event) {
    return times[event];
  }

  long getArrivalMillis(int event) {
    return dataset.getArrivalMillis(orders[event]);
  }

  long getAmountCents(int event) {
    return amounts[event];
  }

  /** Returns an array that starts with the {@link #countEventsOfType} events of {@code type}. */
  int[] getEventsOfType(int type) {
    return eventsByType[type];
  }

  int countEventsOfType(int type) {
    return countsByType[type];
  }

  /** Returns the value of {@code attribute} for each event. */
  int[] getValues(Attribute attribute) {
    int[] values = valuesByAttribute[attribute.ordinal()];
    if (knownValues.add(attribute)) {
      if (attribute.isFixedInSession()) {
        Arrays.fill(values, 0, eventCount, getSessionValue(attribute));
      } else {
        forEachEvent(eventCount, (event, index) -> values[index] = attribute.getValue(event));
      }
    }
    return values;
  }

  /** Generates the first {@code count} events again, and passes each with its index. */
  void forEachEvent(int count, ObjIntConsumer<Session> consumer) {
    Session event = dataset.generator().openSession(session.getSessionIndex());
    for (int index = 0; index < count && event.advance(); ) {
      if (event.getArrivalMillis() >= dataset.getStartMillis()) {
        consumer.accept(event, index++);
      }
    }
  }

  private void generateEvents() {
    isGenerated = true;
    Session event = session;
    long startMillis = dataset.getStartMillis();
    int count = 0;
    while (event.advance()) {
      if (event.getArrivalMillis() >= startMillis) {
        int type = event.getEventTypeIndex();
        long timeMillis = event.getEventTimeMillis();
        orders[count] = dataset.getProduceOrder(event);
        times[count] = timeMillis;
        amounts[count] = event.getAmountCents();
        types[count] = type;
        // Keeping each type in time order saves most sorting of a user's times.
        int[] events = eventsByType[type];
        int position = countsByType[type]++;
        for (; position > 0 && times[events[position - 1]] > timeMillis; position--) {
          events[position] = events[position - 1];
        }
        events[position] = count++;
      }
    }
    eventCount = count;
  }
}
