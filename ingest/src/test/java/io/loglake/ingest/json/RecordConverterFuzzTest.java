package io.loglake.ingest.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares generated and mutated records with {@link JacksonReference}. */
class RecordConverterFuzzTest {
  private static final int RECORD_COUNT = Integer.getInteger("loglake.fuzz.records", 40_000);
  private static final TableSchema SCHEMA = RecordConverterTest.SCHEMA;
  private static final byte[] MUTATION_BYTES =
      "\"\\{}[],:.-+eE0129 \t\nutfnZT/".getBytes(StandardCharsets.US_ASCII);
  private static final List<String> TEXT_PARTS =
      List.of(
          "a",
          "page_",
          "0123456789abcdef",
          " ",
          "é",
          "日本",
          "😀",
          "\\n",
          "\\\"",
          "\\\\",
          "\\u0000",
          "\\u00e9",
          "\\u65E5",
          "\\ud83d\\ude00",
          "\uD7FF",
          "\uDBFF\uDFFF",
          "\u007f");

  private SplittableRandom random;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void agreesWithJackson(long seed) {
    random = new SplittableRandom(seed);
    int acceptedCount =
        compareRecords(
            () -> {
              byte[] record = generateRecord().getBytes(StandardCharsets.UTF_8);
              while (random.nextInt(3) == 0) {
                record = mutateRecord(record);
              }
              return record;
            });

    assertThat(acceptedCount).isBetween(RECORD_COUNT / 5, RECORD_COUNT * 4 / 5);
  }

  /** Records with one field order and few faults are parsed in groups. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void agreesWithJacksonOnRecordsWithOneFieldOrder(long seed) {
    random = new SplittableRandom(seed);
    String space = seed % 2 == 0 ? " " : "";
    int acceptedCount =
        compareRecords(
            () -> {
              byte[] record;
              do {
                record = generateOrderedRecord(space).getBytes(StandardCharsets.UTF_8);
              } while (JacksonReference.convertRecord(SCHEMA, record) == null
                  && random.nextInt(50) > 0);
              return switch (random.nextInt(60)) {
                case 0 -> generateRecord().getBytes(StandardCharsets.UTF_8);
                case 1, 2, 3, 4 -> mutateRecord(record);
                default -> record;
              };
            });

    assertThat(acceptedCount).isBetween(RECORD_COUNT * 4 / 5, RECORD_COUNT * 49 / 50);
  }

  private String generateOrderedRecord(String space) {
    List<String> fields = new ArrayList<>();
    for (Column column : SCHEMA.columns()) {
      if (fields.isEmpty() || random.nextInt(5) > 0) {
        String value =
            random.nextInt(20) == 0 ? generateValue(1) : generateTypedValue(column.type());
        fields.add('"' + column.name() + "\":" + space + value);
      }
    }
    return '{' + String.join(',' + space, fields) + '}';
  }

  /** Returns the number of records that became rows. */
  private int compareRecords(Supplier<byte[]> generator) {
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    List<byte[]> records = new ArrayList<>();
    int acceptedCount = 0;
    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] record = generator.get();
      converter.addRecord(record, 0, record.length, 0, records.size(), 0);
      records.add(record);
      if (converter.isFull() || random.nextInt(3000) == 0 || index == RECORD_COUNT - 1) {
        acceptedCount += compareBatches(records, converter.takeBatches());
        records.clear();
      }
    }
    return acceptedCount;
  }

  private static int compareBatches(List<byte[]> records, RecordConverter.Batches batches) {
    int userColumnCount = SCHEMA.columns().size() - Column.HIDDEN_COLUMNS.size();
    Map<Object, List<Object>> rowsByOffset = new HashMap<>();
    Vectors.toRows(SCHEMA.columns().stream().map(Column::type).toList(), batches.rows())
        .forEach(
            row -> rowsByOffset.put(row.get(userColumnCount + 1), row.subList(0, userColumnCount)));
    assertThat(rowsByOffset.size() + batches.rejectedRows().rowCount()).isEqualTo(records.size());
    for (int index = 0; index < records.size(); index++) {
      byte[] record = records.get(index);
      assertThat(rowsByOffset.get((long) index))
          .as(() -> new String(record, StandardCharsets.UTF_8))
          .isEqualTo(JacksonReference.convertRecord(SCHEMA, record));
    }
    return rowsByOffset.size();
  }

  private String generateRecord() {
    List<Column> columns = new ArrayList<>(SCHEMA.columns());
    if (random.nextInt(4) == 0) {
      Collections.shuffle(columns, random);
    }
    List<String> fields = new ArrayList<>();
    for (Column column : columns) {
      for (int count = random.nextInt(20) == 0 ? 2 : random.nextInt(2); count > 0; count--) {
        String name =
            random.nextInt(10) == 0
                ? column.name().toUpperCase(Locale.ROOT)
                : random.nextInt(10) == 0 ? generateText() : column.name();
        String value =
            random.nextInt(20) == 0 ? generateValue(2) : generateTypedValue(column.type());
        fields.add(
            generateWhitespace()
                + '"'
                + name
                + '"'
                + generateWhitespace()
                + ':'
                + generateWhitespace()
                + value
                + generateWhitespace());
      }
    }
    return (random.nextInt(50) == 0 ? "\uFEFF" : "")
        + generateWhitespace()
        + '{'
        + String.join(",", fields)
        + '}'
        + generateWhitespace();
  }

  private String generateTypedValue(DataType type) {
    String quote = random.nextInt(5) == 0 ? "\"" : "";
    return switch (type.kind()) {
      case BOOLEAN -> quote + random.nextBoolean() + quote;
      case INTEGER -> quote + (random.nextInt() >> random.nextInt(32)) + quote;
      case BIGINT ->
          quote
              + (random.nextInt(20) == 0
                  ? BigInteger.ONE
                      .shiftLeft(63 + random.nextInt(2))
                      .add(BigInteger.valueOf(random.nextInt(-2, 2)))
                  : random.nextLong() >> random.nextInt(64))
              + quote;
      case DOUBLE ->
          quote
              + BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(-2, 22))
              + quote;
      case DECIMAL ->
          quote
              + BigDecimal.valueOf(
                      random.nextLong(-1_000_000, 1_010_000)
                          * (type.precision() > 6 ? random.nextInt(1000) : 1),
                      type.scale() - (random.nextInt(12) == 0 ? random.nextInt(-1, 3) : 0))
                  .toPlainString()
              + quote;
      case DATE -> '"' + LocalDate.ofEpochDay(random.nextInt(-700_000, 2_900_000)).toString() + '"';
      case TIMESTAMP ->
          random.nextBoolean()
              ? quote + random.nextLong(300_000_000_000L, 7_300_000_000_000L) + quote
              : '"'
                  + Instant.ofEpochSecond(
                          random.nextLong(-5_000_000_000L, 9_000_000_000L),
                          random.nextInt(2) * random.nextInt(1_000_000_000))
                      .toString()
                      .replace("Z", pickElement(List.of("Z", "", "+02", "-0545", "+05:45", " UTC")))
                      .replaceFirst("T", pickElement(List.of("T", " ")))
                  + '"';
      case MAP -> generateObject(random.nextInt(10) == 0 ? 20 : 4, 1);
      default -> '"' + generateText() + '"';
    };
  }

  private String generateValue(int depth) {
    return switch (random.nextInt(depth > 0 ? 6 : 4)) {
      case 0 -> pickElement(List.of("null", "\"\"", "true", "-0", "3.0", "1E2", "0.0e-9"));
      case 1 -> generateTypedValue(DataType.DOUBLE);
      case 2, 3 -> generateTypedValue(DataType.VARCHAR);
      case 4 -> generateObject(3, depth - 1);
      default ->
          Stream.generate(() -> generateWhitespace() + generateValue(depth - 1))
              .limit(random.nextInt(3))
              .collect(Collectors.joining(",", "[", generateWhitespace() + "]"));
    };
  }

  private String generateObject(int sizeBound, int depth) {
    return Stream.generate(
            () ->
                generateWhitespace()
                    + '"'
                    + generateText()
                    + "\":"
                    + generateWhitespace()
                    + generateValue(depth))
        .limit(random.nextInt(sizeBound))
        .collect(Collectors.joining(",", "{", generateWhitespace() + "}"));
  }

  private String generateText() {
    return Stream.generate(() -> pickElement(TEXT_PARTS))
        .limit(random.nextInt(5))
        .collect(Collectors.joining());
  }

  private String generateWhitespace() {
    return random.nextInt(15) == 0 ? pickElement(List.of(" ", "\t", "\r\n  ")) : "";
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Truncates the record, or deletes, replaces or inserts one byte. */
  private byte[] mutateRecord(byte[] record) {
    int position = random.nextInt(record.length + 1);
    int kind = random.nextInt(10);
    byte[] inserted =
        kind < 3
            ? new byte[0]
            : new byte[] {
              random.nextBoolean()
                  ? MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)]
                  : (byte) random.nextInt(256)
            };
    int tailStart =
        kind == 0 ? record.length : Math.min(record.length, kind < 7 ? position + 1 : position);
    return Bytes.concat(
        Arrays.copyOf(record, position),
        inserted,
        Arrays.copyOfRange(record, tailStart, record.length));
  }
}
