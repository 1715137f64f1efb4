package io.loglake.workload.profile;

import static io.loglake.workload.Randomness.draw;
import static io.loglake.workload.Randomness.drawFraction;
import static io.loglake.workload.Randomness.drawInteger;
import static io.loglake.workload.profile.ColumnRoles.createNullableNumber;
import static io.loglake.workload.profile.ColumnRoles.createNullableText;
import static io.loglake.workload.profile.ColumnRoles.createNumber;
import static io.loglake.workload.profile.ColumnRoles.createText;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Randomness.Zipf;
import io.loglake.workload.SchemaBuilder;
import io.loglake.workload.sql.SqlExpression.MapValue;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of one visitor of the {@code visitors} profile. */
final class VisitorCursor implements RowCursor {
  static final long MAX_SEQUENCE_MILLIS = Duration.ofDays(7).toMillis();
  static final TableSchema SCHEMA =
      new SchemaBuilder()
          .addRequiredColumn("hit_id", DataType.BIGINT)
          .addRequiredColumn("occurred_at", DataType.TIMESTAMP)
          .addRequiredColumn("event_name", DataType.VARCHAR)
          .addRequiredColumn("visitor_id", DataType.VARCHAR)
          .addColumn("visit_id", DataType.VARCHAR)
          .addColumn("utm_campaign", DataType.VARCHAR)
          .addColumn("utm_source", DataType.VARCHAR)
          .addColumn("page_location", DataType.VARCHAR)
          .addColumn("sku", DataType.VARCHAR)
          .addColumn("order_number", DataType.VARCHAR)
          .addColumn("engagement_ms", DataType.INTEGER)
          .addColumn("revenue", DataType.DOUBLE)
          .addColumn("context", DataType.MAP)
          .buildSchema("visitor_id", "occurred_at", "event_name");
  static final ColumnRoles ROLES =
      new ColumnRoles(
          createNumber("hit_id"),
          createNumber("occurred_at"),
          createText("event_name"),
          List.of("page_view", "view_item", "add_to_cart", "begin_checkout", "purchase"),
          createText("visitor_id"),
          createText("visit_id"),
          createNullableText("order_number"),
          createNullableText("sku"),
          createNullableText("utm_campaign"),
          createText("page_location"),
          Pattern.compile("/[a-z]+/\\d{1,2}"),
          createNullableNumber("revenue"),
          createNumber("engagement_ms"),
          new MapValue("context", "geo"),
          List.of(
              new MapValue("context", "device"),
              createText("utm_source"),
              new MapValue("context", "browser")),
          List.of(
              new MapValue("context", "experiment"),
              new MapValue("context", "locale"),
              new MapValue("context", "widget")));

  private static final int PAGE_VIEW = 0;
  private static final int VIEW_ITEM = 1;
  private static final int ADD_TO_CART = 2;
  private static final int PURCHASE = 4;

  /** By step, the probability that the next row is the next step. */
  private static final double[] CONVERSION_RATES = {0.4, 0.3, 0.5, 0.6, 0};

  private static final double LOYAL_VISITOR_SHARE = 0.15;
  private static final double NEW_VISIT_PROBABILITY = 0.1;
  private static final List<String> DEVICES = List.of("mobile", "desktop", "tablet");
  private static final List<String> SECTIONS =
      List.of("home", "blog", "sale", "collections", "guides", "brands", "help", "pricing");
  private static final Zipf DEVICE_INDEXES = new Zipf(DEVICES.size());
  private static final Zipf SECTION_INDEXES = new Zipf(SECTIONS.size());
  private static final Zipf CASUAL_ROW_COUNTS = new Zipf(5);
  private static final Zipf LOYAL_ROW_COUNTS = new Zipf(60);
  private static final Zipf CAMPAIGNS = new Zipf(400_000);
  private static final Zipf SOURCES = new Zipf(30);
  private static final Zipf BROWSERS = new Zipf(12);
  private static final Zipf LOCALES = new Zipf(40);
  private static final Zipf REGIONS = new Zipf(EventSchema.REGIONS.size());
  private static final Zipf PAGES = new Zipf(20_000);
  private static final Zipf SKUS = new Zipf(3_000_000);
  private static final Zipf ENGAGEMENT_MILLIS = new Zipf(60_000);
  private static final Zipf PRICE_CENTS = new Zipf(100_000);

  private final long seed;
  private final long endMillis;
  private long timeMillis;
  private long visitSeed;
  private long itemSeed;
  private long rowSeed;
  private int remainingRowCount;
  private int step = -1;

  VisitorCursor(long seed, long startMillis) {
    this.seed = seed;
    timeMillis = startMillis;
    endMillis = startMillis + MAX_SEQUENCE_MILLIS;
    visitSeed = draw(seed, 0);
    remainingRowCount =
        drawFraction(seed, 1) < LOYAL_VISITOR_SHARE
            ? 6 + LOYAL_ROW_COUNTS.drawIndex(seed, 2)
            : 1 + CASUAL_ROW_COUNTS.drawIndex(seed, 2);
  }

  @Override
  public boolean advance() {
    if (remainingRowCount == 0) {
      return false;
    }
    rowSeed = draw(seed, 100 + remainingRowCount--);
    if (step < 0) {
      step = PAGE_VIEW;
      return true;
    }
    if (drawFraction(rowSeed, 0) < NEW_VISIT_PROBABILITY) {
      visitSeed = draw(rowSeed, 1);
      timeMillis += 1_800_000 + drawInteger(rowSeed, 2, 2 * 86_400_000);
    } else {
      timeMillis += 500 + drawInteger(rowSeed, 2, 90_000);
    }
    step = drawFraction(rowSeed, 3) < CONVERSION_RATES[step] ? step + 1 : PAGE_VIEW;
    if (step == VIEW_ITEM) {
      itemSeed = draw(rowSeed, 4);
    }
    return timeMillis < endMillis;
  }

  @Override
  public long getArrivalMillis() {
    return timeMillis;
  }

  @Override
  public @Nullable Object getValue(String column) {
    return switch (column) {
      case "hit_id" -> rowSeed >>> 1;
      case "occurred_at" -> Instant.ofEpochMilli(timeMillis);
      case "event_name" -> ROLES.steps().get(step);
      case "visitor_id" -> new UUID(seed, draw(seed, 3)).toString();
      case "visit_id" -> HexFormat.of().toHexDigits(visitSeed);
      case "utm_campaign" -> getCampaign();
      case "utm_source" -> "source_" + SOURCES.drawIndex(visitSeed, 2);
      case "page_location" -> createUrl();
      case "sku" -> step == PAGE_VIEW ? null : "SKU-" + getSkuNumber();
      case "order_number" -> step == PURCHASE ? "ORD-" + (draw(rowSeed, 5) >>> 20) : null;
      case "engagement_ms" -> (long) ENGAGEMENT_MILLIS.drawIndex(rowSeed, 6);
      case "revenue" ->
          step >= ADD_TO_CART
              ? (Object) ((299 + PRICE_CENTS.drawIndex(getSkuNumber(), 0)) / 100.0)
              : null;
      case "context" -> createContext();
      default -> throw new IllegalArgumentException("Unknown column: " + column);
    };
  }

  private int getSkuNumber() {
    return 1 + SKUS.drawIndex(itemSeed, 0);
  }

  private @Nullable String getCampaign() {
    int index = CAMPAIGNS.drawIndex(visitSeed, 0);
    return drawInteger(visitSeed, 1, 10) < 3
        ? null
        : SECTIONS.get(index % SECTIONS.size()) + "-promo-" + index;
  }

  private String createUrl() {
    String path =
        step == PAGE_VIEW
            ? SECTIONS.get(SECTION_INDEXES.drawIndex(rowSeed, 7))
                + "/"
                + PAGES.drawIndex(rowSeed, 8)
            : "products/" + getSkuNumber();
    String campaign = getCampaign();
    return "https://www.example.com/"
        + path
        + (campaign == null ? "" : "?utm_campaign=" + campaign);
  }

  private Map<String, String> createContext() {
    Map<String, String> context = new LinkedHashMap<>();
    context.put("device", DEVICES.get(DEVICE_INDEXES.drawIndex(seed, 4)));
    context.put("browser", "browser_" + BROWSERS.drawIndex(seed, 5));
    context.put("geo", EventSchema.REGIONS.get(REGIONS.drawIndex(seed, 6)));
    if (drawInteger(seed, 7, 2) == 0) {
      context.put("experiment", "variant_" + drawInteger(seed, 8, 6));
    }
    if (drawInteger(seed, 9, 10) > 0) {
      context.put("locale", "locale_" + LOCALES.drawIndex(seed, 10));
    }
    if (drawInteger(rowSeed, 9, 3) == 0) {
      context.put("widget", "widget_" + drawInteger(rowSeed, 10, 10));
    }
    return context;
  }
}
