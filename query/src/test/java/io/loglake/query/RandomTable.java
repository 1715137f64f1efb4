package io.loglake.query;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** A seeded table definition, and rows with skew, NULLs and boundary values. */
final class RandomTable {
  static final List<String> KINDS = List.of("view", "open", "save", "", "日本", "fail", "é%_");
  static final List<String> TOKENS =
      List.of(
          "GET", "get", "/a/b", "error", "err", "naïve", "日本語", "😀", "", "50%", "a_b", "aaa", "İ",
          "K", "x=1,", "\\");
  static final List<Long> EXTREME_INTEGERS =
      List.of(
          Long.MIN_VALUE,
          Long.MIN_VALUE + 1,
          Long.MAX_VALUE,
          Long.MAX_VALUE - 1,
          -1L,
          0L,
          1L,
          65_535L,
          65_536L,
          1L << 31,
          -(1L << 31),
          1L << 32,
          1L << 62);
  static final List<Double> SPECIAL_DOUBLES =
      List.of(Double.NaN, -0.0, 0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  private static final List<Long> OUTLIER_MILLIS =
      List.of(-60_000_000_000_000L, 0L, 250_000_000_000_000L);
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** How an identifier column represents the identifier with a given index. */
  enum IdFormat {
    DENSE_INTEGER("INTEGER"),
    SPARSE_INTEGER("INTEGER"),
    BIGINT("BIGINT"),
    UUID_TEXT("TEXT"),
    MIXED_TEXT("TEXT");

    private final String sqlType;

    IdFormat(String sqlType) {
      this.sqlType = sqlType;
    }

    Object createValue(long index) {
      long hash = index * HASH_MULTIPLIER;
      return switch (this) {
        case DENSE_INTEGER -> index - 20;
        case SPARSE_INTEGER -> (long) (index == 1 ? Integer.MIN_VALUE : (int) hash);
        case BIGINT -> index < EXTREME_INTEGERS.size() ? EXTREME_INTEGERS.get((int) index) : hash;
        case UUID_TEXT -> new UUID(hash, index).toString();
        case MIXED_TEXT ->
            index == 1
                ? ""
                : List.of("", "0", "ü-", "A").get((int) (index % 4)) + Long.toHexString(index / 4);
      };
    }
  }

  final String name;
  final IdFormat actorFormat;
  final IdFormat sessionFormat;
  final IdFormat itemFormat;
  final IdFormat requestFormat;
  final long startMillis;
  final long spanMillis;
  final int actorCount;
  final int itemCount;

  private final Random random;
  private final String createTableSql;
  private final double hotKeyShare;
  private final double nullKeyShare;
  private final double nullTimeShare;
  private final double nullShare;
  private final double specialShare;
  private final int maxSessionRowCount;
  private final int maxGapMillis;
  private final int timeStepMillis;
  private final int paddingLength;
  private final double outlierTimeShare;
  private long rowIndex;
  private long sessionIndex;

  RandomTable(long seed) {
    random = new Random(seed * HASH_MULTIPLIER);
    name = "table_" + seed;
    List<IdFormat> formats = List.of(IdFormat.values());
    actorFormat = pickElement(formats);
    sessionFormat = pickElement(formats);
    itemFormat = pickElement(formats);
    requestFormat = pickElement(formats);
    spanMillis = pickElement(List.of(600_000L, 86_400_000L, 400 * 86_400_000L));
    startMillis = pickElement(List.of(1_699_120_000_000L, 1_699_120_000_000L, -spanMillis / 2));
    actorCount = pickElement(List.of(30, 2000, 1_000_000));
    itemCount = pickElement(List.of(300, 30_000, 5_000_000));
    hotKeyShare = pickElement(List.of(0.0, 0.5));
    nullKeyShare = pickElement(List.of(0.0, 0.02, 0.4));
    nullTimeShare = pickElement(List.of(0.0, 0.03));
    nullShare = pickElement(List.of(0.0, 0.01, 0.3));
    specialShare = pickElement(List.of(0.0, 0.0005, 0.2));
    maxSessionRowCount = pickElement(List.of(2, 30, 100, 600));
    maxGapMillis = pickElement(List.of(3, 2000, 200_000));
    timeStepMillis = pickElement(List.of(1, 1000));
    List<String> options = new ArrayList<>();
    options.add(
        pickElement(
            List.of("format = 'json'", "partition_by = 'kind'", "partition_by = 'status,kind'")));
    if (random.nextInt(6) > 0) {
      options.add("time_column = 'logged_at'");
    }
    if (random.nextInt(6) > 0) {
      options.add("bucket_by = 'actor'");
    }
    paddingLength = pickElement(List.of(0, 0, 0, 600));
    outlierTimeShare = pickElement(List.of(0.0, 0.01));
    createTableSql =
        """
        CREATE TABLE %s (kind TEXT, actor %s, logged_at %s, session_id %s, item %s, request_id %s,
          device TEXT, status INTEGER, size BIGINT, score DOUBLE PRECISION, price DECIMAL(18, 2),
          is_cached BOOLEAN, due_date DATE, message TEXT, path TEXT, tags MAP<VARCHAR, VARCHAR>) WITH (%s)
        """
            .formatted(
                name,
                actorFormat.sqlType + (nullKeyShare == 0 ? " NOT NULL" : ""),
                pickElement(List.of("TIMESTAMP(3)", "TIMESTAMPTZ(3)"))
                    + (nullTimeShare == 0 ? " NOT NULL" : ""),
                sessionFormat.sqlType,
                itemFormat.sqlType,
                requestFormat.sqlType,
                String.join(", ", options));
  }

  String getCreateTableSql() {
    return createTableSql;
  }

  /** Returns an index below {@code limit} whose logarithm is uniform. */
  static int drawSkewedIndex(Random source, int limit) {
    return (int) Math.pow(limit + 1, source.nextDouble()) - 1;
  }

  Batch createRows(TableSchema schema, int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      sessionIndex++;
      Object actor =
          drawBoolean(nullKeyShare)
              ? null
              : actorFormat.createValue(drawBoolean(hotKeyShare) ? 0 : random.nextInt(actorCount));
      long timeMillis =
          (drawBoolean(outlierTimeShare) ? pickElement(OUTLIER_MILLIS) : startMillis)
              + random.nextLong(spanMillis);
      int endRow = Math.min(rowCount, rows.size() + 1 + random.nextInt(maxSessionRowCount));
      for (; rows.size() < endRow; rowIndex++) {
        timeMillis += random.nextInt(maxGapMillis);
        List<Object> row = new ArrayList<>();
        for (Column column : schema.columns()) {
          row.add(
              switch (column.name()) {
                case "actor" -> actor;
                case "logged_at" ->
                    drawBoolean(nullTimeShare) ? null : timeMillis - timeMillis % timeStepMillis;
                case "session_id" ->
                    sessionIndex % 50 == 49 ? null : sessionFormat.createValue(sessionIndex);
                case "device" ->
                    sessionIndex % 11 == 0 ? null : "d" + sessionIndex * sessionIndex % 37;
                case "_source_partition" -> 0L;
                case "_source_offset" -> rowIndex;
                case "_arrival_time" -> 1_700_000_000_000L + rowIndex * 5;
                default -> drawBoolean(nullShare) ? null : createValue(column.name());
              });
        }
        rows.add(row);
      }
    }
    return Vectors.createBatch(schema.columns().stream().map(Column::type).toList(), rows);
  }

  private Object createValue(String columnName) {
    boolean isSpecial = drawBoolean(specialShare);
    return switch (columnName) {
      case "kind" ->
          drawBoolean(0.002)
              ? KINDS.getLast()
              : KINDS.get(Math.min(5, (int) random.nextExponential()));
      case "item" ->
          itemFormat.createValue(
              random.nextBoolean()
                  ? drawSkewedIndex(random, itemCount)
                  : random.nextInt(itemCount));
      case "request_id" -> requestFormat.createValue(rowIndex);
      case "status" -> drawSkewedIndex(random, 600) - 3L;
      case "size" -> isSpecial ? pickElement(EXTREME_INTEGERS) : random.nextLong(-1000, 100_000);
      case "score" -> isSpecial ? pickElement(SPECIAL_DOUBLES) : random.nextInt(-40, 400) / 4.0;
      case "price" ->
          isSpecial
              ? (Object) 999_999_999_999_999_999L
              : drawBoolean(0.05) ? random.nextLong(-5000, 20_000) : null;
      case "is_cached" -> random.nextLong(2);
      case "due_date" -> random.nextLong(-30, 60);
      case "message" -> createMessage();
      case "path" ->
          createPath(random)
              + pickElement(List.of("", "?", "#"))
              + (drawBoolean(0.9) ? rowIndex : "")
              + "-".repeat(drawBoolean(0.5) ? paddingLength : 0);
      case "tags" -> createTags();
      case "added" -> random.nextLong(-2, 9);
      default -> throw new IllegalArgumentException("Unknown columnName: " + columnName);
    };
  }

  static String createPath(Random source) {
    List<String> parts =
        List.of(
            "/", "/", "?", "&", "#", "a", "ab", "k", "I", "İ", "K", "ß", "Σ", "日", "😀", "=", "1");
    StringBuilder path = new StringBuilder();
    for (int count = source.nextInt(source.nextInt(50) == 0 ? 80 : 12); count > 0; count--) {
      path.append(parts.get(source.nextInt(parts.size())));
    }
    return path.toString();
  }

  private String createMessage() {
    List<String> tokens = new ArrayList<>();
    for (int count = random.nextInt(drawBoolean(0.02) ? 30 : 7); count > 0; count--) {
      tokens.add(drawBoolean(0.1) ? "id" + random.nextInt(5000) : pickElement(TOKENS));
    }
    return String.join(" ", tokens);
  }

  private Map<String, String> createTags() {
    Map<String, String> tags = new LinkedHashMap<>();
    if (random.nextBoolean()) {
      tags.put("label", drawBoolean(nullShare) ? null : pickElement(KINDS));
    }
    if (random.nextBoolean()) {
      tags.put("count", drawBoolean(specialShare) ? "none" : String.valueOf(random.nextInt(50)));
    }
    return tags;
  }

  private boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
