package io.loglake.workload;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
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
    String columns =
        TABLE_SCHEMA.columns().stream()
            .filter(column -> !column.isHidden())
            .map(
                column ->
                    column.name() + " " + column.type() + (column.nullable() ? "" : " NOT NULL"))
            .collect(Collectors.joining(", "));
    return ("CREATE TABLE %s (%s) WITH (time_column = 'event_time', partition_by = 'event_type', bucket_by = 'user_id', kafka_topic = '%s', kafka_partitions = '%d')")
        .formatted(tableName, columns, tableName, kafkaPartitionCount);
  }

  private static TableSchema createTableSchema() {
    List<Column> columns = new ArrayList<>();
    addColumn(columns, "event_id", DataType.BIGINT, false);
    int timeFieldId = addColumn(columns, "event_time", DataType.TIMESTAMP, false);
    int typeFieldId = addColumn(columns, "event_type", DataType.VARCHAR, false);
    int userFieldId = addColumn(columns, "user_id", DataType.BIGINT, true);
    addColumn(columns, "session_id", DataType.BIGINT, true);
    addColumn(columns, "campaign_id", DataType.INTEGER, true);
    addColumn(columns, "channel", DataType.VARCHAR, true);
    addColumn(columns, "page", DataType.VARCHAR, true);
    addColumn(columns, "url", DataType.VARCHAR, true);
    addColumn(columns, "item_id", DataType.BIGINT, true);
    addColumn(columns, "shop_id", DataType.INTEGER, true);
    addColumn(columns, "category_id", DataType.INTEGER, true);
    addColumn(columns, "platform", DataType.VARCHAR, true);
    addColumn(columns, "app_version", DataType.VARCHAR, true);
    addColumn(columns, "region", DataType.VARCHAR, true);
    addColumn(columns, "duration_ms", DataType.INTEGER, true);
    addColumn(columns, "amount", DataType.createDecimal(12, 2), true);
    addColumn(columns, "properties", DataType.MAP, true);
    columns.addAll(Column.HIDDEN_COLUMNS);
    return new TableSchema(List.copyOf(columns), userFieldId, timeFieldId, List.of(typeFieldId));
  }

  private static int addColumn(List<Column> columns, String name, DataType type, boolean nullable) {
    int fieldId = Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP * columns.size();
    columns.add(new Column(fieldId, name, type, nullable));
    return fieldId;
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
