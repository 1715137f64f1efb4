package io.loglake.workload.profile;

import static io.loglake.workload.Randomness.draw;
import static io.loglake.workload.Randomness.drawFraction;
import static io.loglake.workload.Randomness.drawInteger;
import static io.loglake.workload.profile.ColumnRoles.createNullableNumber;
import static io.loglake.workload.profile.ColumnRoles.createNumber;
import static io.loglake.workload.profile.ColumnRoles.createText;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Randomness.Zipf;
import io.loglake.workload.SchemaBuilder;
import io.loglake.workload.sql.SqlExpression.MapValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of the {@code no-sessions} profile for one user's interest in one item. */
final class NoSessionsCursor implements RowCursor {
  static final long MAX_SEQUENCE_MILLIS = Duration.ofDays(3).toMillis();
  static final TableSchema SCHEMA =
      new SchemaBuilder()
          .addRequiredColumn("log_id", DataType.BIGINT)
          .addRequiredColumn("action_time", DataType.TIMESTAMP)
          .addRequiredColumn("behavior", DataType.VARCHAR)
          .addRequiredColumn("buyer_id", DataType.BIGINT)
          .addColumn("product_id", DataType.BIGINT)
          .addColumn("category_id", DataType.INTEGER)
          .addColumn("promotion_id", DataType.INTEGER)
          .addColumn("order_id", DataType.BIGINT)
          .addColumn("device", DataType.VARCHAR)
          .addColumn("entry_point", DataType.VARCHAR)
          .addColumn("member_level", DataType.INTEGER)
          .addColumn("city", DataType.VARCHAR)
          .addColumn("page_url", DataType.VARCHAR)
          .addColumn("dwell_seconds", DataType.INTEGER)
          .addColumn("price", DataType.createDecimal(10, 2))
          .addColumn("tags", DataType.MAP)
          .buildSchema("buyer_id", "action_time", "behavior");
  static final ColumnRoles ROLES =
      new ColumnRoles(
          createNumber("log_id"),
          createNumber("action_time"),
          createText("behavior"),
          List.of("view", "favorite", "cart", "buy"),
          createNumber("buyer_id"),
          null,
          createNullableNumber("order_id"),
          createNumber("product_id"),
          createNullableNumber("promotion_id"),
          createText("page_url"),
          Pattern.compile("/c/\\d{1,2}"),
          createNullableNumber("price"),
          createNumber("dwell_seconds"),
          createText("city"),
          List.of(createText("device"), createText("entry_point"), createNumber("member_level")),
          List.of(
              new MapValue("tags", "ranker"),
              new MapValue("tags", "placement"),
              new MapValue("tags", "coupon")));

  private static final int VIEW = 0;
  private static final int CART = 2;
  private static final int BUY = 3;

  /** By behavior, the cumulative probabilities of the next one. The remainder ends the sequence. */
  private static final double[][] TRANSITIONS = {
    {0.30, 0.34, 0.40, 0.405},
    {0.20, 0.20, 0.45, 0.50},
    {0.15, 0.15, 0.15, 0.45},
    {0.05, 0.05, 0.05, 0.08}
  };

  private static final int MAX_ROW_COUNT = 64;

  /** Consecutive sequences share a user, who so looks at several items within minutes. */
  private static final int SEQUENCES_PER_BURST = 3;

  private static final int BURST_SECONDS = 600;
  private static final List<String> DEVICES = List.of("android", "iphone", "desktop", "tablet");
  private static final List<String> ENTRY_POINTS =
      List.of("feed", "search", "shop", "live", "message", "banner", "share", "history");
  private static final Zipf DEVICE_INDEXES = new Zipf(DEVICES.size());
  private static final Zipf ENTRY_POINT_INDEXES = new Zipf(ENTRY_POINTS.size());
  private static final Zipf CITIES = new Zipf(EventSchema.REGIONS.size());
  private static final Zipf PROMOTIONS = new Zipf(5000);
  private static final Zipf CATEGORIES = new Zipf(9000);
  private static final Zipf GAP_SECONDS = new Zipf(2 * 86_400);
  private static final Zipf DWELL_SECONDS = new Zipf(1800);
  private static final Zipf PRICE_CENTS = new Zipf(500_000);
  private static final int PRODUCT_COUNT = 5_000_000;

  private final long seed;
  private final long index;
  private final long endMillis;
  private final long userId;
  private final long productId;
  private long timeMillis;
  private long rowSeed;
  private int rowCount;
  private int behavior = VIEW;

  NoSessionsCursor(long seed, long index, long startMillis, long userCount) {
    this.seed = seed;
    this.index = index;
    endMillis = startMillis + MAX_SEQUENCE_MILLIS;
    timeMillis = (Math.ceilDiv(startMillis, 1000) + drawInteger(seed, 0, BURST_SECONDS)) * 1000;
    double activity = drawFraction(userCount, index / SEQUENCES_PER_BURST);
    userId = 1 + (long) (activity * activity * userCount);
    double popularity = drawFraction(seed, 1);
    productId =
        1
            + drawInteger(
                0,
                (long) (popularity * popularity * popularity * PRODUCT_COUNT),
                10 * PRODUCT_COUNT);
  }

  @Override
  public boolean advance() {
    rowSeed = draw(seed, 100 + rowCount);
    if (rowCount++ == 0) {
      return true;
    }
    double[] thresholds = TRANSITIONS[behavior];
    double fraction = drawFraction(rowSeed, 0);
    if (fraction >= thresholds[BUY] || rowCount == MAX_ROW_COUNT) {
      return false;
    }
    behavior = VIEW;
    while (fraction >= thresholds[behavior]) {
      behavior++;
    }
    timeMillis += 1000L * GAP_SECONDS.drawIndex(rowSeed, 1);
    return timeMillis < endMillis;
  }

  @Override
  public long getArrivalMillis() {
    return timeMillis;
  }

  @Override
  public @Nullable Object getValue(String column) {
    return switch (column) {
      case "log_id" -> index * MAX_ROW_COUNT + rowCount;
      case "action_time" -> Instant.ofEpochMilli(timeMillis);
      case "behavior" -> ROLES.steps().get(behavior);
      case "buyer_id" -> userId;
      case "product_id" -> productId;
      case "category_id" -> getCategoryId();
      case "promotion_id" ->
          drawInteger(seed, 2, 4) == 0 ? (Object) (1L + PROMOTIONS.drawIndex(seed, 3)) : null;
      case "order_id" -> behavior == BUY ? (Object) (rowSeed >>> 8) : null;
      // One sequence in five is not on the user's usual device.
      case "device" ->
          DEVICES.get(DEVICE_INDEXES.drawIndex(drawInteger(seed, 4, 5) == 0 ? seed : userId, 5));
      case "entry_point" -> getEntryPoint();
      case "member_level" -> 1L + drawInteger(userId, 0, 6);
      case "city" -> EventSchema.REGIONS.get(CITIES.drawIndex(userId, 1));
      case "page_url" ->
          "https://m.example.com/c/"
              + getCategoryId()
              + "?id="
              + productId
              + "&from="
              + getEntryPoint();
      case "dwell_seconds" -> (long) DWELL_SECONDS.drawIndex(rowSeed, 2);
      case "price" ->
          behavior >= CART
              ? BigDecimal.valueOf(199L + PRICE_CENTS.drawIndex(productId, 2), 2)
              : null;
      case "tags" -> createTags();
      default -> throw new IllegalArgumentException("Unknown column: " + column);
    };
  }

  private long getCategoryId() {
    return 1L + CATEGORIES.drawIndex(productId, 3);
  }

  private String getEntryPoint() {
    return ENTRY_POINTS.get(ENTRY_POINT_INDEXES.drawIndex(seed, 6));
  }

  private Map<String, String> createTags() {
    Map<String, String> tags = new LinkedHashMap<>();
    tags.put("ranker", "model_" + drawInteger(userId, 4, 8));
    if (drawInteger(rowSeed, 3, 3) > 0) {
      tags.put("placement", "p" + drawInteger(rowSeed, 4, 20));
    }
    if (drawInteger(seed, 7, 5) == 0) {
      tags.put("coupon", "save_" + drawInteger(seed, 8, 30));
    }
    return tags;
  }
}
