package io.loglake.bench.oracle;

import io.loglake.bench.query.Answers;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery.Lookup;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes lookups. A group's counter is the number of records of one event type. */
final class LookupOracle implements QueryOracle {
  private final Lookup query;
  private final SnapshotFilter filter;
  private final PartialAnswer answer;

  LookupOracle(Lookup query, SnapshotFilter filter, PartialAnswer answer) {
    this.filter = filter;
    this.query = query;
    this.answer = answer;
  }

  @Override
  public boolean readsUser(long userId) {
    return userId == query.userId();
  }

  @Override
  public void addSession(SessionEvents events, int candidateCount) {
    events.forEachEvent(
        candidateCount,
        (event, index) -> {
          if (!filter.isRow(events, index)) {
            return;
          }
          if (query.isCountByType()) {
            answer.getCounts(event.getEventTypeIndex(), 1)[0]++;
          } else {
            answer.records().add(formatRecord(event));
          }
        });
  }

  @Override
  public void finishUser() {
    Comparator<List<String>> byTimeAndId =
        Comparator.<List<String>>comparingLong(row -> Long.parseLong(row.get(1)))
            .thenComparingLong(row -> Long.parseLong(row.getFirst()));
    answer.records().sort(byTimeAndId.reversed());
    answer
        .records()
        .subList(Math.min(Lookup.RECORD_LIMIT, answer.records().size()), answer.records().size())
        .clear();
  }

  static List<List<String>> formatRows(Lookup query, PartialAnswer answer) {
    return query.isCountByType()
        ? Oracle.sortGroups(answer, Attribute.EVENT_TYPE).stream()
            .map(
                type ->
                    List.of(
                        Attribute.EVENT_TYPE.formatValue(type),
                        Long.toString(answer.getCounts(type, 0)[0])))
            .toList()
        : answer.records();
  }

  private static List<String> formatRecord(Session event) {
    Map<String, String> properties = new TreeMap<>();
    for (int index = 0; index < event.getPropertyCount(); index++) {
      properties.put(
          EventSchema.PROPERTY_KEYS.get(index),
          EventSchema.PROPERTY_VALUES.get(event.getPropertyValueIndex(index)));
    }
    return List.of(
        formatNumber(event.getEventId()),
        formatNumber(event.getEventTimeMillis()),
        formatText(Attribute.EVENT_TYPE, event),
        formatNumber(event.getUserId()),
        formatNumber(event.getSessionId()),
        formatNumber(event.getCampaignId()),
        formatText(Attribute.CHANNEL, event),
        formatText(Attribute.PAGE, event),
        event.getUrl(),
        formatNumber(event.getItemId()),
        formatNumber(Session.getShopId(event.getItemId())),
        formatNumber(Session.getCategoryId(event.getItemId())),
        formatText(Attribute.PLATFORM, event),
        formatText(Attribute.APP_VERSION, event),
        formatText(Attribute.REGION, event),
        formatNumber(event.getDurationMillis()),
        event.getAmountCents() == Session.NULL
            ? Answers.NULL
            : BigDecimal.valueOf(event.getAmountCents(), 2).toPlainString(),
        properties.toString());
  }

  private static String formatText(Attribute attribute, Session event) {
    return attribute.formatValue(attribute.getValue(event));
  }

  private static String formatNumber(long number) {
    return number == Session.NULL ? Answers.NULL : Long.toString(number);
  }
}
