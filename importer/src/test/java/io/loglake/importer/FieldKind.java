package io.loglake.importer;

import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Locale;

/** What the top-level fields of a record hold. Each value stands for a number. */
enum FieldKind {
  /** A number, for the column types that files store natively. */
  INTEGER,
  /** A number, for NUMERIC, REAL and JSONB columns. */
  NUMBER,
  UUID,
  INTERVAL,
  ARRAY;

  static final DataType NARROW_DECIMAL = DataType.createDecimal(9, 2);

  /** Returns the kind of the nested fields, which always hold numbers. */
  FieldKind getNestedKind() {
    return this == INTEGER ? INTEGER : NUMBER;
  }

  List<DataType> listColumnTypes() {
    return switch (this) {
      case INTEGER ->
          List.of(
              DataType.BIGINT,
              DataType.INTEGER,
              DataType.VARCHAR,
              DataType.DOUBLE,
              DataType.createDecimal(12, 2),
              NARROW_DECIMAL);
      case NUMBER ->
          List.of(
              DataType.INTEGER,
              DataType.REAL,
              DataType.JSONB,
              DataType.NUMERIC.toColumnType(),
              DataType.createTextColumn(DataType.NUMERIC, 38, 2));
      case UUID -> List.of(DataType.UUID);
      case INTERVAL -> List.of(DataType.INTERVAL.toColumnType());
      case ARRAY ->
          List.of(
              DataType.createArray(DataType.BIGINT).toColumnType(),
              DataType.createArray(DataType.VARCHAR).toColumnType(),
              DataType.createArray(DataType.NUMERIC).toColumnType());
    };
  }

  /** Returns the field's value. {@code isText} selects the second of its two forms. */
  Object encodeValue(long number, boolean isText) {
    return switch (this) {
      case INTEGER, NUMBER -> isText ? Long.toString(number) : (Object) number;
      case UUID ->
          isText
              ? formatUuid(number).replace("-", "").toUpperCase(Locale.ROOT)
              : formatUuid(number);
      case INTERVAL -> (isText ? "PT%dH" : "%d hours").formatted(number % 1000);
      case ARRAY -> isText ? "{%d,7}".formatted(number) : List.of(number, 7L);
    };
  }

  /** Returns the stored value. {@code isJsonString} tells whether JSONB keeps it as a string. */
  Object convertValue(long number, DataType type, boolean isJsonString) {
    return switch (this) {
      case INTEGER, NUMBER ->
          switch (type.kind()) {
            case VARCHAR ->
                type.isJson() && isJsonString
                    ? "\"" + number + "\""
                    : number + (type.scale() > 0 ? ".00" : "");
            case DOUBLE -> type.equals(DataType.REAL) ? (double) (float) number : (double) number;
            case DECIMAL -> 100L * number;
            default -> number;
          };
      case UUID -> formatUuid(number);
      case INTERVAL -> "%02d:00:00".formatted(number % 1000);
      case ARRAY -> "{%d,7}".formatted(number);
    };
  }

  private static String formatUuid(long number) {
    return "abcdef00-0000-4000-8000-%012x".formatted(number);
  }
}
