package io.loglake.workload;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reference table and the values of its low-cardinality text columns. */
public final class EventSchema {
  public static final List<String> EVENT_TYPES =
      Stream.concat(
              Stream.of(
                  "impression",
                  "page_view",
                  "item_view",
                  "click",
                  "search",
                  "add_to_cart",
                  "checkout",
                  "purchase"),
              createNames("event_", 492).stream())
          .toList();
  public static final List<String> CHANNELS =
      List.of(
          "organic",
          "direct",
          "paid_search",
          "social",
          "email",
          "push",
          "display",
          "affiliate",
          "video",
          "referral",
          "sms",
          "live_stream");
  public static final List<String> PLATFORMS = List.of("android", "ios", "web", "mini_app");
  public static final List<String> APP_VERSIONS =
      IntStream.range(0, 40)
          .mapToObj(index -> (12 - index / 10) + "." + (9 - index % 10) + ".0")
          .toList();
  public static final List<String> REGIONS = createNames("region_", 300);
  public static final List<String> PAGES = createNames("page_", 2000);
  public static final List<String> PROPERTY_KEYS = List.of("slot", "ab_group", "network", "source");
  public static final List<String> PROPERTY_VALUES = createNames("v", 16);
  public static final int CAMPAIGN_COUNT = 20_000;
  public static final int ITEM_COUNT = 10_000_000;
  public static final int SHOP_COUNT = 200_000;
  public static final int CATEGORY_COUNT = 2000;

  /** The schema that the catalog assigns to {@link #getCreateTableSql}. */
  public static final TableSchema TABLE_SCHEMA = createTableSchema();

  private EventSchema() {}

  /** Returns the DDL of the reference table, which reads the topic {@code tableName}. */
  public static String getCreateTableSql(String tableName, int kafkaPartitionCount) {
    return SchemaBuilder.formatCreateTableSql(TABLE_SCHEMA, tableName, kafkaPartitionCount);
  }

  private static TableSchema createTableSchema() {
    return new SchemaBuilder()
        .addRequiredColumn("event_id", DataType.BIGINT)
        .addRequiredColumn("event_time", DataType.TIMESTAMP)
        .addRequiredColumn("event_type", DataType.VARCHAR)
        .addColumn("user_id", DataType.BIGINT)
        .addColumn("session_id", DataType.BIGINT)
        .addColumn("campaign_id", DataType.INTEGER)
        .addColumn("channel", DataType.VARCHAR)
        .addColumn("page", DataType.VARCHAR)
        .addColumn("url", DataType.VARCHAR)
        .addColumn("item_id", DataType.BIGINT)
        .addColumn("shop_id", DataType.INTEGER)
        .addColumn("category_id", DataType.INTEGER)
        .addColumn("platform", DataType.VARCHAR)
        .addColumn("app_version", DataType.VARCHAR)
        .addColumn("region", DataType.VARCHAR)
        .addColumn("duration_ms", DataType.INTEGER)
        .addColumn("amount", DataType.createDecimal(12, 2))
        .addColumn("properties", DataType.MAP)
        .buildSchema("user_id", "event_time", "event_type");
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
