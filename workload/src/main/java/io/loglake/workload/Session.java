package io.loglake.workload;

import static io.loglake.workload.Randomness.draw;
import static io.loglake.workload.Randomness.drawFraction;
import static io.loglake.workload.Randomness.drawInteger;

import io.loglake.workload.Randomness.Zipf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One session and a cursor over its events in arrival order. Text columns are indexes into the
 * lists of {@link EventSchema}, and a nullable number is {@link #NULL} when it is NULL.
 */
public final class Session {
  public static final int NULL = -1;
  public static final long MAX_DURATION_MILLIS = 900_000;
  public static final int MAX_EVENT_COUNT = 2000;
  static final double MEAN_EVENT_COUNT = 60;

  private static final double EVENT_COUNT_SIGMA = 0.8;
  private static final int MEAN_GAP_MILLIS = 3000;
  private static final int SESSION_INDEX_BITS = 25;
  private static final double[] CUMULATIVE_BOT_SHARES = {0.05, 0.07, 0.085, 0.095, 0.10};
  private static final double NULL_USER_SHARE = 0.02;
  private static final double BUYER_SHARE = 0.3;
  private static final double[] COMMON_TYPE_SHARES = {
    0.40, 0.15, 0.10, 0.08, 0.04, 0.015, 0.005, 0.003
  };
  private static final Zipf CAMPAIGNS = new Zipf(EventSchema.CAMPAIGN_COUNT);
  private static final Zipf PLATFORMS = new Zipf(EventSchema.PLATFORMS.size());
  private static final Zipf APP_VERSIONS = new Zipf(EventSchema.APP_VERSIONS.size());
  private static final Zipf REGIONS = new Zipf(EventSchema.REGIONS.size());
  private static final Zipf PAGES = new Zipf(EventSchema.PAGES.size());
  private static final Zipf ITEMS = new Zipf(EventSchema.ITEM_COUNT);
  private static final Zipf DURATIONS = new Zipf(5000);
  private static final Zipf AMOUNTS = new Zipf(200_000);
  private static final int ADD_TO_CART = 5;
  private static final int PURCHASE = 7;
  private static final int TYPE_TABLE_SIZE = 1 << 16;
  private static final short[] BROWSER_TYPES = createTypeTable(0, 0);
  private static final short[] BUYER_TYPES =
      createTypeTable(1 / BUYER_SHARE, 1 / BUYER_SHARE / 0.9);
  private static final short[] BOT_TYPES = createTypeTable(1, 0);

  private final long sessionIndex;
  private final long sessionSeed;
  private final long userId;
  private final boolean isBot;
  private final long minArrivalMillis;
  private short[] typeTable = BOT_TYPES;
  private int remainingEventCount = -1;
  private int gapBoundMillis;
  private long arrivalMillis;
  private long eventSeed;

  Session(EventGenerator generator, long sessionIndex) {
    this.sessionIndex = sessionIndex;
    sessionSeed = draw(draw(generator.seed(), 0), sessionIndex);
    arrivalMillis = generator.getSessionStartMillis(sessionIndex);
    minArrivalMillis = generator.getMinArrivalMillis(sessionIndex);
    double userClass = generator.hasSkew() ? drawFraction(sessionSeed, 0) : 1;
    int botIndex = 0;
    while (botIndex < CUMULATIVE_BOT_SHARES.length
        && userClass >= CUMULATIVE_BOT_SHARES[botIndex]) {
      botIndex++;
    }
    isBot = botIndex < CUMULATIVE_BOT_SHARES.length;
    long userSeed = draw(generator.seed(), 1);
    if (isBot) {
      long generation =
          generator.botLifetimeMillis() == 0 ? 0 : arrivalMillis / generator.botLifetimeMillis();
      userId = draw(userSeed, -2 - botIndex - generation * CUMULATIVE_BOT_SHARES.length) >>> 1;
    } else if (userClass < CUMULATIVE_BOT_SHARES[botIndex - 1] + NULL_USER_SHARE) {
      userId = NULL;
    } else {
      double activity = drawFraction(sessionSeed, 1);
      userId = draw(userSeed, (long) (activity * activity * generator.userCount())) >>> 1;
    }
  }

  private Session(Session source) {
    sessionIndex = source.sessionIndex;
    sessionSeed = source.sessionSeed;
    userId = source.userId;
    isBot = source.isBot;
    minArrivalMillis = source.minArrivalMillis;
    typeTable = source.typeTable;
    remainingEventCount = source.remainingEventCount;
    gapBoundMillis = source.gapBoundMillis;
    arrivalMillis = source.arrivalMillis;
    eventSeed = source.eventSeed;
  }

  /** Returns an independent cursor at the current event. */
  public Session copyCursor() {
    return new Session(this);
  }

  /** Moves to the next event; returns false after the last one. */
  public boolean advance() {
    if (remainingEventCount < 0) {
      initializeEvents();
    }
    do {
      if (remainingEventCount == 0) {
        return false;
      }
      eventSeed = draw(sessionSeed, 100 + remainingEventCount--);
      arrivalMillis += 1 + drawInteger(eventSeed, 0, gapBoundMillis);
    } while (arrivalMillis < minArrivalMillis);
    return true;
  }

  public long getSessionIndex() {
    return sessionIndex;
  }

  public boolean isBot() {
    return isBot;
  }

  public long getUserId() {
    return userId;
  }

  public long getSessionId() {
    return sessionSeed >>> 1;
  }

  public int getCampaignId() {
    return drawFraction(sessionSeed, 2) < 0.6 ? NULL : 1 + CAMPAIGNS.drawIndex(sessionSeed, 3);
  }

  public int getChannelIndex() {
    return drawInteger(sessionSeed, 4, EventSchema.CHANNELS.size());
  }

  public int getPlatformIndex() {
    return PLATFORMS.drawIndex(sessionSeed, 5);
  }

  public int getAppVersionIndex() {
    return APP_VERSIONS.drawIndex(sessionSeed, 6);
  }

  public int getRegionIndex() {
    return REGIONS.drawIndex(sessionSeed, 7);
  }

  /** Returns when the current event reaches the source. */
  public long getArrivalMillis() {
    return arrivalMillis;
  }

  public long getEventId() {
    return (arrivalMillis << SESSION_INDEX_BITS | sessionIndex & ((1 << SESSION_INDEX_BITS) - 1))
        & Long.MAX_VALUE;
  }

  public long getEventTimeMillis() {
    int latenessClass = drawInteger(eventSeed, 1, 1000);
    if (latenessClass >= 20) {
      return arrivalMillis - drawInteger(sessionSeed, 8, 5000);
    }
    return arrivalMillis
        - 5000
        - drawInteger(eventSeed, 2, latenessClass == 0 ? 3 * 86_400_000 - 5000 : 595_000);
  }

  public int getEventTypeIndex() {
    return typeTable[drawInteger(eventSeed, 3, TYPE_TABLE_SIZE)];
  }

  public int getPageIndex() {
    return PAGES.drawIndex(eventSeed, 4);
  }

  public int getItemId() {
    return drawInteger(eventSeed, 5, 5) == 0 ? NULL : 1 + ITEMS.drawIndex(eventSeed, 6);
  }

  public static int getShopId(int itemId) {
    return itemId == NULL ? NULL : 1 + drawInteger(itemId, 0, EventSchema.SHOP_COUNT);
  }

  public static int getCategoryId(int itemId) {
    return itemId == NULL ? NULL : 1 + drawInteger(itemId, 1, EventSchema.CATEGORY_COUNT);
  }

  public int getDurationMillis() {
    return DURATIONS.drawIndex(eventSeed, 7);
  }

  public long getAmountCents() {
    int typeIndex = getEventTypeIndex();
    return typeIndex < ADD_TO_CART || typeIndex > PURCHASE
        ? NULL
        : 99 + AMOUNTS.drawIndex(eventSeed, 8);
  }

  /** Returns how many of {@link EventSchema#PROPERTY_KEYS}, from the first, the event has. */
  public int getPropertyCount() {
    return drawInteger(eventSeed, 9, EventSchema.PROPERTY_KEYS.size() + 1);
  }

  public int getPropertyValueIndex(int keyIndex) {
    return drawInteger(eventSeed, 10 + keyIndex, EventSchema.PROPERTY_VALUES.size());
  }

  public String getUrl() {
    AsciiBuffer buffer = new AsciiBuffer();
    appendUrl(buffer, getPageIndex(), getItemId());
    return new String(buffer.toBytes(), StandardCharsets.US_ASCII);
  }

  void appendUrl(AsciiBuffer buffer, int pageIndex, int itemId) {
    buffer
        .append("https://shop.example.com/p/")
        .append(pageIndex)
        .append("?item=")
        .append(Math.max(0, itemId))
        .append("&ref=")
        .append(draw(eventSeed, 20) >>> 28);
  }

  private void initializeEvents() {
    double normal =
        StrictMath.sqrt(-2 * StrictMath.log(1 - drawFraction(sessionSeed, 9)))
            * StrictMath.cos(2 * Math.PI * drawFraction(sessionSeed, 10));
    double eventCount =
        MEAN_EVENT_COUNT * StrictMath.exp(EVENT_COUNT_SIGMA * (normal - EVENT_COUNT_SIGMA / 2));
    remainingEventCount = Math.clamp(Math.round(eventCount), 1, MAX_EVENT_COUNT);
    gapBoundMillis =
        (int) Math.min(2 * MEAN_GAP_MILLIS, (MAX_DURATION_MILLIS - 1) / remainingEventCount);
    if (!isBot) {
      typeTable = drawFraction(sessionSeed, 11) < BUYER_SHARE ? BUYER_TYPES : BROWSER_TYPES;
    }
  }

  /** Returns an inverse distribution of event types, with the shares of the buying steps scaled. */
  private static short[] createTypeTable(double cartFactor, double purchaseFactor) {
    short[] table = new short[TYPE_TABLE_SIZE];
    int position = 0;
    for (int type = 0; type < COMMON_TYPE_SHARES.length; type++) {
      double factor = type == PURCHASE ? purchaseFactor : type >= ADD_TO_CART ? cartFactor : 1;
      int end = position + (int) Math.round(COMMON_TYPE_SHARES[type] * factor * TYPE_TABLE_SIZE);
      Arrays.fill(table, position, end, (short) type);
      position = end;
    }
    int rareTypeCount = EventSchema.EVENT_TYPES.size() - COMMON_TYPE_SHARES.length;
    for (int index = position; index < TYPE_TABLE_SIZE; index++) {
      double fraction = (index - position) / (double) (TYPE_TABLE_SIZE - position);
      table[index] =
          (short)
              (COMMON_TYPE_SHARES.length - 1 + (int) StrictMath.pow(rareTypeCount + 1, fraction));
    }
    return table;
  }
}
