package io.loglake.bench.query;

import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import java.util.List;

/**
 * A column or expression that the reference queries filter or group by. Its values are numbered.
 */
public enum Attribute {
  MINUTE("date_trunc('minute', event_time)", List.of(), false),
  PAGE("page", EventSchema.PAGES, false),
  EVENT_TYPE("event_type", EventSchema.EVENT_TYPES, false),
  CATEGORY("category_id", List.of(), false),
  REGION("region", EventSchema.REGIONS, true),
  PLATFORM("platform", EventSchema.PLATFORMS, true),
  CHANNEL("channel", EventSchema.CHANNELS, true),
  APP_VERSION("app_version", EventSchema.APP_VERSIONS, true),
  CAMPAIGN("campaign_id", List.of(), true);

  private static final int MINUTE_MILLIS = 60_000;

  private final String sql;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> names;

  private final boolean isFixedInSession;

  Attribute(String sql, List<String> names, boolean isFixedInSession) {
    this.sql = sql;
    this.names = names;
    this.isFixedInSession = isFixedInSession;
  }

  public String getSql() {
    return sql;
  }

  public boolean isFixedInSession() {
    return isFixedInSession;
  }

  public boolean isText() {
    return !names.isEmpty();
  }

  /** Returns the value number of the current event, or {@link Session#NULL}. */
  public int getValue(Session event) {
    return switch (this) {
      case MINUTE -> (int) (event.getEventTimeMillis() / MINUTE_MILLIS);
      case PAGE -> event.getPageIndex();
      case EVENT_TYPE -> event.getEventTypeIndex();
      case CATEGORY -> Session.getCategoryId(event.getItemId());
      case REGION -> event.getRegionIndex();
      case PLATFORM -> event.getPlatformIndex();
      case CHANNEL -> event.getChannelIndex();
      case APP_VERSION -> event.getAppVersionIndex();
      case CAMPAIGN -> event.getCampaignId();
    };
  }

  /** Returns a value as {@link Answers} spells it. */
  public String formatValue(int value) {
    return isText()
        ? names.get(value)
        : Long.toString(this == MINUTE ? (long) value * MINUTE_MILLIS : value);
  }

  public String formatLiteral(int value) {
    return isText() ? "'" + names.get(value) + "'" : Integer.toString(value);
  }
}
