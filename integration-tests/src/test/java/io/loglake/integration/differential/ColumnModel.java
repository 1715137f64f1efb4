package io.loglake.integration.differential;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A generated column: its SQL type and the distribution of its values. */
record ColumnModel(String name, Kind kind, int cardinality, double nullFraction, Scope scope) {
  private static final List<String> TEXT_PREFIXES =
      List.of("a", "Ab", "é", "日本", "😀", "\uFFFD", "x_y", "it's ", "50%", "/shop/item?id=", " ");

  /** SPARSE values span all 64 bits, so queries do no arithmetic on them. */
  enum Kind {
    BOOLEAN("BOOLEAN"),
    INTEGER("INTEGER"),
    BIGINT("BIGINT"),
    SPARSE("BIGINT"),
    DOUBLE("DOUBLE PRECISION"),
    DECIMAL("DECIMAL(12, 2)"),
    TEXT("VARCHAR"),
    DATE("DATE"),
    TIMESTAMP("TIMESTAMP(3)"),
    MAP("MAP<VARCHAR, VARCHAR>");
    final String sqlType;

    Kind(String sqlType) {
      this.sqlType = sqlType;
    }
  }

  /** How often the value changes. */
  enum Scope {
    ROW,
    SESSION
  }

  String getReferenceType() {
    return kind == Kind.MAP
        ? "MAP(VARCHAR, VARCHAR)"
        : kind == Kind.TIMESTAMP ? "TIMESTAMP" : kind.sqlType;
  }

  /** Draws a JSON value; low ranks are far more frequent than high ones. */
  Object generateValue(Random random) {
    return random.nextDouble() < nullFraction
        ? null
        : getValue((int) Math.pow(cardinality + 1, random.nextDouble()) - 1);
  }

  Object getValue(int rank) {
    long signed = rank % 5 == 4 ? -rank : rank;
    return switch (kind) {
      case BOOLEAN -> rank % 2 == 0;
      case INTEGER -> signed;
      case BIGINT -> signed * 100_003;
      case SPARSE ->
          rank == 3 ? Long.MAX_VALUE : rank == 4 ? Long.MIN_VALUE : rank * 0x9E3779B97F4A7C15L;
      case DOUBLE -> signed / 4.0;
      case DECIMAL -> BigDecimal.valueOf(signed * 137, 2);
      case TEXT ->
          rank == 5
              ? ""
              : TEXT_PREFIXES.get(rank % TEXT_PREFIXES.size()) + Integer.toString(rank / 3, 36);
      case DATE -> LocalDate.of(2024, 2, 27).plusDays(signed).toString();
      case TIMESTAMP -> formatTime(1_700_000_000_000L + signed * 3_600_017);
      case MAP -> {
        Map<String, String> entries = new LinkedHashMap<>();
        IntStream.range(0, rank % 4)
            .forEach(
                index ->
                    entries.put(
                        "k" + (rank / 4 + index) % 5,
                        rank % 11 == 10 ? null : TEXT_PREFIXES.get((rank + index) % 7)));
        yield entries;
      }
    };
  }

  String formatLiteral(Object value) {
    return switch (kind) {
      case TEXT -> "'" + value.toString().replace("'", "''") + "'";
      case DATE, TIMESTAMP -> kind + " '" + value + "'";
      default -> value.toString().startsWith("-") ? "(" + value + ")" : value.toString();
    };
  }

  static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString().replace('T', ' ').replace("Z", "");
  }
}
