package io.loglake.workload.profile;

import static io.loglake.workload.profile.ColumnRoles.createNullableNumber;
import static io.loglake.workload.profile.ColumnRoles.createNumber;
import static io.loglake.workload.profile.ColumnRoles.createText;

import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import io.loglake.workload.sql.SqlExpression.MapValue;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of one session of the reference profile. */
public record ReferenceCursor(Session session) implements RowCursor {
  static final ColumnRoles ROLES =
      new ColumnRoles(
          createNumber("event_id"),
          createNumber("event_time"),
          createText("event_type"),
          List.of(
              "page_view", "search", "click", "item_view", "add_to_cart", "checkout", "purchase"),
          createNullableNumber("user_id"),
          createNumber("session_id"),
          createNumber("event_id"),
          createNullableNumber("item_id"),
          createNullableNumber("campaign_id"),
          createText("url"),
          Pattern.compile("/p/\\d{1,3}"),
          createNullableNumber("amount"),
          createNumber("duration_ms"),
          createText("region"),
          List.of(createText("platform"), createText("channel"), createText("app_version")),
          List.of(
              new MapValue("properties", "slot"),
              new MapValue("properties", "ab_group"),
              new MapValue("properties", "network")));

  @Override
  public boolean isBot() {
    return session.isBot();
  }

  @Override
  public boolean advance() {
    return session.advance();
  }

  @Override
  public long getArrivalMillis() {
    return session.getArrivalMillis();
  }

  @Override
  public @Nullable Object getValue(String column) {
    return switch (column) {
      case "event_id" -> session.getEventId();
      case "event_time" -> Instant.ofEpochMilli(session.getEventTimeMillis());
      case "event_type" -> EventSchema.EVENT_TYPES.get(session.getEventTypeIndex());
      case "user_id" -> boxNumber(session.getUserId());
      case "session_id" -> session.getSessionId();
      case "campaign_id" -> boxNumber(session.getCampaignId());
      case "channel" -> EventSchema.CHANNELS.get(session.getChannelIndex());
      case "page" -> EventSchema.PAGES.get(session.getPageIndex());
      case "url" -> session.getUrl();
      case "item_id" -> boxNumber(session.getItemId());
      case "shop_id" -> boxNumber(Session.getShopId(session.getItemId()));
      case "category_id" -> boxNumber(Session.getCategoryId(session.getItemId()));
      case "platform" -> EventSchema.PLATFORMS.get(session.getPlatformIndex());
      case "app_version" -> EventSchema.APP_VERSIONS.get(session.getAppVersionIndex());
      case "region" -> EventSchema.REGIONS.get(session.getRegionIndex());
      case "duration_ms" -> boxNumber(session.getDurationMillis());
      case "amount" ->
          session.getAmountCents() == Session.NULL
              ? null
              : BigDecimal.valueOf(session.getAmountCents(), 2);
      case "properties" -> createProperties();
      default -> throw new IllegalArgumentException("Unknown column: " + column);
    };
  }

  private Map<String, String> createProperties() {
    Map<String, String> properties = new LinkedHashMap<>();
    for (int index = 0; index < session.getPropertyCount(); index++) {
      properties.put(
          EventSchema.PROPERTY_KEYS.get(index),
          EventSchema.PROPERTY_VALUES.get(session.getPropertyValueIndex(index)));
    }
    return properties;
  }

  private static @Nullable Long boxNumber(long value) {
    return value == Session.NULL ? null : value;
  }
}
