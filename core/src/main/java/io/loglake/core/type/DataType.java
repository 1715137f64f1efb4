package io.loglake.core.type;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. {@code precision} and {@code scale} apply to DECIMAL, {@code elementType} to ARRAY.
 */
public record DataType(TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
  public static final int MAX_DECIMAL_PRECISION = 18;
  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);
  public static final DataType VARCHAR = of(TypeKind.VARCHAR);
  public static final DataType BINARY = of(TypeKind.BINARY);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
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
    return new DataType(TypeKind.ARRAY, 0, 0, elementType);
  }

  /** Returns whether values of this type are stored in a LongVector. */
  public boolean isLongBacked() {
    return switch (kind) {
      case BOOLEAN, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP, INTERVAL -> true;
      case DOUBLE, NUMERIC, VARCHAR, BINARY, MAP, ARRAY -> false;
    };
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(%d, %d)".formatted(precision, scale);
      case DOUBLE -> "DOUBLE PRECISION";
      case TIMESTAMP -> "TIMESTAMP(3)";
      case MAP -> "MAP<VARCHAR, VARCHAR>";
      case BINARY -> "BYTEA";
      case ARRAY -> elementType + "[]";
      default -> kind.name();
    };
  }
}
