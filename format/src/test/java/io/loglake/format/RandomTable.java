package io.loglake.format;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.Vectors;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A seeded table with a random schema, value distributions and batch boundaries. */
final class RandomTable {
  static final long FIRST_CLUSTERED_SEED = 1_000_000;

  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.createDecimal(7, 2),
          DataType.createDecimal(18, 4),
          DataType.VARCHAR,
          DataType.BINARY,
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.MAP);
  private static final List<String> PREFIXES =
      List.of("", "é", "https://example.test/a/long/common/prefix/", "日本語のとても長い共通の接頭辞です", "\u007f");
  final TableSchema schema;
  final List<DataType> types;
  final List<Batch> batches = new ArrayList<>();

  /** All rows in the table's order, sorted independently of {@link RowSorter}. */
  final List<List<Object>> sortedRows = new ArrayList<>();

  /**
   * Whether one key fills whole pages, other keys have short runs of rows, some columns are
   * constant for each key, and all text of a column has one prefix.
   */
  final boolean isClustered;

  private final Random random;

  RandomTable(long seed, int rowCount) {
    isClustered = seed >= FIRST_CLUSTERED_SEED;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Column> columns = new ArrayList<>();
    columns.add(
        new Column(
            10,
            "key",
            List.of(DataType.BIGINT, DataType.VARCHAR, DataType.INTEGER).get((int) (seed % 3)),
            true));
    columns.add(new Column(13, "time", DataType.TIMESTAMP, random.nextBoolean()));
    for (DataType type : TYPES) {
      columns.add(
          new Column(
              10 + 3 * columns.size(), "column_" + columns.size(), type, random.nextInt(4) > 0));
    }
    columns.addAll(Column.HIDDEN_COLUMNS);
    schema = new TableSchema(columns, 10, 13, List.of(columns.get(seed % 4 < 2 ? 8 : 4).fieldId()));
    types = columns.stream().map(Column::type).toList();
    List<Supplier<Object>> generators = columns.stream().map(this::createGenerator).toList();
    for (long row = 0; row < rowCount; row++) {
      List<Object> values = new ArrayList<>();
      generators.forEach(generator -> values.add(generator.get()));
      if (isClustered) {
        clusterRow(values, rowCount, seed);
      }
      values.set(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()), rowCount - row);
      sortedRows.add(values);
    }
    for (int start = 0, end; start < rowCount; start = end) {
      end = Math.min(rowCount, start + 1 + random.nextInt(rowCount));
      Batch batch = Vectors.createBatch(types, sortedRows.subList(start, end));
      batches.add(
          random.nextBoolean()
              ? batch
              : new Batch(
                  IntStream.range(0, types.size())
                      .mapToObj(
                          index ->
                              types.get(index).equals(DataType.VARCHAR)
                                  ? toDictionary((BytesVector) batch.getColumn(index))
                                  : batch.getColumn(index))
                      .toList(),
                  batch.rowCount()));
    }
    Comparator<Object> keyOrder =
        (left, right) ->
            left instanceof Long number
                ? number.compareTo((Long) right)
                : Arrays.compareUnsigned(toBytes(left), toBytes(right));
    sortedRows.sort(
        Comparator.<List<Object>>comparingInt(RandomTable::computeBucket)
            .thenComparing(row -> row.get(0), Comparator.nullsFirst(keyOrder))
            .thenComparingLong(RandomTable::getTime)
            .thenComparingLong(row -> (Long) row.get(row.size() - 3))
            .thenComparingLong(row -> (Long) row.get(row.size() - 2)));
  }

  /** Copies the key, and the values of every other column, from one of the first rows. */
  private void clusterRow(List<Object> values, int rowCount, long seed) {
    int keyCount = rowCount / 12;
    if (sortedRows.size() > keyCount) {
      List<Object> source = sortedRows.get(random.nextBoolean() ? 0 : random.nextInt(keyCount));
      values.set(0, source.getFirst());
      for (int index = 2 + (int) (seed % 2); index < 2 + TYPES.size(); index += 2) {
        values.set(index, source.get(index));
      }
    }
  }

  static long getTime(List<Object> row) {
    return row.get(1) == null ? Long.MIN_VALUE : (Long) row.get(1);
  }

  static int computeBucket(List<Object> row) {
    return switch (row.get(0)) {
      case null -> Buckets.NULL_KEY_BUCKET;
      case Long key -> Buckets.computeBucket(key);
      default -> Buckets.computeBucket(toBytes(row.get(0)), 0, toBytes(row.get(0)).length);
    };
  }

  /** Returns rows as text, which also compares byte arrays by content and maps by order. */
  static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(row -> Arrays.deepToString(row.toArray())).toList();
  }

  private static byte[] toBytes(Object text) {
    return ((String) text).getBytes(StandardCharsets.UTF_8);
  }

  private static DictionaryVector toDictionary(BytesVector text) {
    int[] codes = IntStream.range(0, text.size()).map(row -> text.isNull(row) ? -1 : row).toArray();
    return new DictionaryVector(
        codes, new BytesVector(text.bytes(), text.offsets(), null, text.size()), text.size());
  }

  private Supplier<Object> createGenerator(Column column) {
    double nullShare =
        column.nullable()
            ? List.of(0.0, 0.01, 0.5, 0.999, 1.0)
                .get(random.nextInt(column.fieldId() == 10 ? 3 : 5))
            : 0;
    LongSupplier numbers = createNumberGenerator();
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    Supplier<String> text =
        () -> {
          long number = numbers.getAsLong();
          return number % 7 == 3 && !isClustered ? "" : prefix + number;
        };
    return () ->
        random.nextDouble() < nullShare
            ? null
            : switch (column.type().kind()) {
              case BOOLEAN -> numbers.getAsLong() & 1;
              case INTEGER -> (long) (int) numbers.getAsLong();
              case DATE -> numbers.getAsLong() % 50_000;
              case TIMESTAMP -> numbers.getAsLong() % 4_000_000_000_000L;
              case DECIMAL ->
                  numbers.getAsLong() % BigInteger.TEN.pow(column.type().precision()).longValue();
              case DOUBLE ->
                  random.nextInt(5000) == 0
                      ? List.of(Double.NaN, -0.0, Double.NEGATIVE_INFINITY).get(random.nextInt(3))
                      : numbers.getAsLong() / 8.0;
              case VARCHAR -> text.get();
              case BINARY -> BigInteger.valueOf(numbers.getAsLong()).toByteArray();
              case MAP -> createMap(text);
              default -> numbers.getAsLong();
            };
  }

  private Map<String, String> createMap(Supplier<String> text) {
    Map<String, String> map = new LinkedHashMap<>();
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      map.put(text.get(), random.nextInt(5) == 0 ? null : text.get());
    }
    return map;
  }

  private LongSupplier createNumberGenerator() {
    long[] previous = {random.nextLong()};
    int shift = random.nextInt(Long.SIZE);
    long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, 0, -1};
    return switch (random.nextInt(6)) {
      case 0 -> () -> random.nextLong() >> shift;
      case 1 -> () -> previous[0] += random.nextInt(20);
      case 2 -> () -> random.nextInt(300) == 0 ? previous[0] = random.nextLong() : previous[0];
      case 3 -> () -> extremes[random.nextInt(extremes.length)];
      case 4 -> () -> random.nextInt(1000);
      default -> () -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }
}
