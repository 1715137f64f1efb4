package io.loglake.core.type;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. {@code precision} and {@code scale} apply to DECIMAL, {@code elementType} to ARRAY.
 *
 * <p>A TIMESTAMP is an instant if {@code withTimeZone}, and otherwise a local time. Its {@code
 * scale} counts the digits below a millisecond: 0 for a stored column, 3 for most computed values.
 */
public record DataType(
    TypeKind kind,
    int precision,
    int scale,
    @Nullable DataType elementType,
  public static final int MAX_DECIMAL_PRECISION = 18;
  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);
  public static final DataType VARCHAR = of(TypeKind.VARCHAR);
  public static final DataType BINARY = of(TypeKind.BINARY);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = getTimestamp(false, false);
  public static final DataType TIMESTAMPTZ = getTimestamp(true, false);
  public static final DataType TIMESTAMP_MICROS = getTimestamp(false, true);
  public static final DataType TIMESTAMPTZ_MICROS = getTimestamp(true, true);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);
  public static final DataType MAP = of(TypeKind.MAP);

  private static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, null);
  }

  public static DataType createDecimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "DECIMAL needs 1 <= precision <= 18 and 0 <= scale <= precision: precision=%d, scale=%d"
              .formatted(precision, scale));
    }
    return new DataType(TypeKind.DECIMAL, precision, scale, null);
  }

  public static DataType createArray(DataType elementType) {
  }

  /** Returns this type with its timestamps, if it has any, in microseconds. */
  public DataType widenToMicros() {
    return elementType != null
        ? createArray(elementType.widenToMicros())
        : kind == TypeKind.TIMESTAMP ? getTimestamp(withTimeZone, true) : this;
  }

  /** Returns whether values of this type are stored in a LongVector. */
  public boolean isLongBacked() {
    return switch (kind) {
      case BOOLEAN, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP -> true;
      case DOUBLE, NUMERIC, INTERVAL, VARCHAR, BINARY, MAP, ARRAY -> false;
    };
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(%d, %d)".formatted(precision, scale);
      case DOUBLE -> "DOUBLE PRECISION";
      case TIMESTAMP -> (withTimeZone ? "TIMESTAMPTZ" : "TIMESTAMP") + (scale == 0 ? "(3)" : "");
      case MAP -> "MAP<VARCHAR, VARCHAR>";
      case BINARY -> "BYTEA";
      case ARRAY -> elementType + "[]";
      default -> kind.name();
    };
  }
}
