package io.loglake.workload;

/** Encodes events as the JSON that producers send. Not thread-safe. */
public final class EventJsonEncoder {
  private final AsciiBuffer buffer = new AsciiBuffer();

  /** Returns the current event of {@code event} as one JSON object. */
  public byte[] encodeEvent(Session event) {
    int pageIndex = event.getPageIndex();
    int itemId = event.getItemId();
    buffer.clear();
    buffer
        .append("{\"event_id\":")
        .append(event.getEventId())
        .append(",\"event_time\":")
        .append(event.getEventTimeMillis());
    appendText(",\"event_type\":\"", EventSchema.EVENT_TYPES.get(event.getEventTypeIndex()));
    appendNumber(",\"user_id\":", event.getUserId());
    appendNumber(",\"session_id\":", event.getSessionId());
    appendNumber(",\"campaign_id\":", event.getCampaignId());
    appendText(",\"channel\":\"", EventSchema.CHANNELS.get(event.getChannelIndex()));
    appendText(",\"page\":\"", EventSchema.PAGES.get(pageIndex));
    event.appendUrl(buffer.append(",\"url\":\""), pageIndex, itemId);
    appendNumber("\",\"item_id\":", itemId);
    appendNumber(",\"shop_id\":", Session.getShopId(itemId));
    appendNumber(",\"category_id\":", Session.getCategoryId(itemId));
    appendText(",\"platform\":\"", EventSchema.PLATFORMS.get(event.getPlatformIndex()));
    appendText(",\"app_version\":\"", EventSchema.APP_VERSIONS.get(event.getAppVersionIndex()));
    appendText(",\"region\":\"", EventSchema.REGIONS.get(event.getRegionIndex()));
    appendNumber(",\"duration_ms\":", event.getDurationMillis());
    long amountCents = event.getAmountCents();
    appendNumber(",\"amount\":", amountCents == Session.NULL ? Session.NULL : amountCents / 100);
    if (amountCents != Session.NULL) {
      buffer.append(amountCents % 100 < 10 ? ".0" : ".").append(amountCents % 100);
    }
    buffer.append(",\"properties\":{");
    for (int index = 0, count = event.getPropertyCount(); index < count; index++) {
      buffer.append(index == 0 ? "\"" : ",\"").append(EventSchema.PROPERTY_KEYS.get(index));
      appendText("\":\"", EventSchema.PROPERTY_VALUES.get(event.getPropertyValueIndex(index)));
    }
    return buffer.append("}}").toBytes();
  }

  private void appendText(String prefix, String text) {
    buffer.append(prefix).append(text).append("\"");
  }

  private void appendNumber(String prefix, long number) {
    if (number == Session.NULL) {
      buffer.append(prefix).append("null");
    } else {
      buffer.append(prefix).append(number);
    }
  }
}
