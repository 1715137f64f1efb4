package io.loglake.importer.parquet;

import java.util.Objects;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a leaf's values, from its logical type or else its converted type.
 *
 * @param scale the digits after the point of a decimal, or of the seconds of a time or timestamp
 */
record ScalarType(Kind kind, int scale) {
  /** Bounds the cost of decimal arithmetic. */
  static final int MAX_DECIMAL_DIGITS = 1000;

  /** The kinds up to TIMESTAMP are decoded as longs, except decimals that are stored as bytes. */
  enum Kind {
    BOOLEAN,
    SIGNED,
    UNSIGNED,
    DECIMAL,
    DATE,
    TIME,
    TIMESTAMP,
    FLOAT,
    DOUBLE,
    INT96,
    FLOAT16,
    UUID,
    INTERVAL,
    JSON,
    /** Also enumerations and bytes without an annotation, which old writers use for text. */
    TEXT
  }

  /** Throws if {@code field} or a descendant has values that no column can hold. */
  static void checkSupported(ParquetField field) {
    checkAnnotation(field);
    field.children().forEach(ScalarType::checkSupported);
  }

  /** As {@link #checkSupported}, without the descendants. */
  static void checkAnnotation(ParquetField field) {
    LogicalType logical = field.element().getLogicalType();
    if (field.element().getConverted_type() == ConvertedType.BSON
        || (logical != null
            && (logical.isSetBSON()
                || logical.isSetVARIANT()
                || logical.isSetGEOMETRY()
                || logical.isSetGEOGRAPHY()))) {
      throw new InvalidParquetException(
          "column %s: the types VARIANT, BSON, GEOMETRY and GEOGRAPHY are not supported; export it as JSON or text"
              .formatted(field.getName()));
    }
  }

  static ScalarType of(SchemaElement element) {
    LogicalType logical = Objects.requireNonNullElseGet(element.getLogicalType(), LogicalType::new);
    ConvertedType converted = element.getConverted_type();
    if (logical.isSetDECIMAL() || converted == ConvertedType.DECIMAL) {
      int scale = logical.isSetDECIMAL() ? logical.getDECIMAL().getScale() : element.getScale();
      if (scale < 0
          || scale > MAX_DECIMAL_DIGITS
          || element.getType() == Type.FLOAT
          || element.getType() == Type.DOUBLE) {
        throw new InvalidParquetException(
            "invalid decimal type: physicalType=%s, scale=%d".formatted(element.getType(), scale));
      }
      return new ScalarType(Kind.DECIMAL, scale);
    }
    return switch (element.getType()) {
      case BOOLEAN -> new ScalarType(Kind.BOOLEAN, 0);
      case FLOAT -> new ScalarType(Kind.FLOAT, 0);
      case DOUBLE -> new ScalarType(Kind.DOUBLE, 0);
      case INT96 -> new ScalarType(Kind.INT96, 0);
      case INT32, INT64 -> classifyInteger(logical, converted);
      case BYTE_ARRAY ->
          new ScalarType(
              logical.isSetJSON() || converted == ConvertedType.JSON ? Kind.JSON : Kind.TEXT, 0);
      case FIXED_LEN_BYTE_ARRAY ->
          new ScalarType(
              switch (element.getType_length()) {
                case 2 -> logical.isSetFLOAT16() ? Kind.FLOAT16 : Kind.TEXT;
                case 12 -> converted == ConvertedType.INTERVAL ? Kind.INTERVAL : Kind.TEXT;
                case 16 -> logical.isSetUUID() ? Kind.UUID : Kind.TEXT;
                default -> Kind.TEXT;
              },
              0);
    };
  }

  private static ScalarType classifyInteger(
      LogicalType logical, @Nullable ConvertedType converted) {
    if (logical.isSetTIMESTAMP()) {
      return new ScalarType(Kind.TIMESTAMP, getScale(logical.getTIMESTAMP().getUnit()));
    }
    if (logical.isSetTIME()) {
      return new ScalarType(Kind.TIME, getScale(logical.getTIME().getUnit()));
    }
    if (logical.isSetINTEGER()) {
      return new ScalarType(logical.getINTEGER().isIsSigned() ? Kind.SIGNED : Kind.UNSIGNED, 0);
    }
    return switch (logical.isSetDATE() ? ConvertedType.DATE : converted) {
      case DATE -> new ScalarType(Kind.DATE, 0);
      case TIME_MILLIS -> new ScalarType(Kind.TIME, 3);
      case TIME_MICROS -> new ScalarType(Kind.TIME, 6);
      case TIMESTAMP_MILLIS -> new ScalarType(Kind.TIMESTAMP, 3);
      case TIMESTAMP_MICROS -> new ScalarType(Kind.TIMESTAMP, 6);
      case UINT_8, UINT_16, UINT_32, UINT_64 -> new ScalarType(Kind.UNSIGNED, 0);
      case null, default -> new ScalarType(Kind.SIGNED, 0);
    };
  }

  private static int getScale(TimeUnit unit) {
    return unit.isSetMILLIS() ? 3 : unit.isSetMICROS() ? 6 : 9;
  }
}
