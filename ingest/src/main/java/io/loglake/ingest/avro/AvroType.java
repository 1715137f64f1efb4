package io.loglake.ingest.avro;

import io.loglake.ingest.json.FieldList;
import io.loglake.ingest.json.PaddedText;
import io.loglake.ingest.json.RecordLimits;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** An Avro schema in the form that {@link AvroReader} reads. It may be recursive. Immutable. */
public final class AvroType {
  enum Kind {
    NULL,
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    STRING,
    BINARY,
    ENUM,
    DECIMAL,
    /** A decimal whose scale is in each value. */
    BIG_DECIMAL,
    UUID,
    DATE,
    TIME,
    TIMESTAMP,
    RECORD,
    ARRAY,
    MAP,
    UNION
  }

  final Kind kind;

  /** The types of a record's fields, a union's branches, or a collection's values. */
  final AvroType[] children;

  final FieldList fields;
  final PaddedText[] symbols;

  /** The length of a {@code fixed} type, or -1. */
  final int fixedLength;

  final int decimalScale;

  /** The resolution of a time or timestamp. */
  final int unitsPerSecond;

  /** Parses the last of {@code texts}, each of which may use the named types of earlier ones. */
  public static AvroType parseSchema(List<String> texts) {
    // Libraries for other languages accept names and defaults that Java's refuses by default.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    texts.subList(0, texts.size() - 1).forEach(parser::parse);
    return new AvroType(parser.parse(texts.getLast()), new IdentityHashMap<>(), 0);
  }

  private AvroType(Schema schema, IdentityHashMap<Schema, AvroType> typesBySchema, int depth) {
    if (depth > RecordLimits.MAX_DEPTH) {
      throw new IllegalArgumentException(
          "types are nested deeper than " + RecordLimits.MAX_DEPTH + " levels");
    }
    typesBySchema.put(schema, this);
    String logicalName = schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
    kind = classifySchema(schema, logicalName);
    fixedLength = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
    decimalScale =
        schema.getLogicalType() instanceof LogicalTypes.Decimal decimal ? decimal.getScale() : 0;
    unitsPerSecond =
        logicalName.endsWith("millis")
            ? 1000
            : logicalName.endsWith("micros") ? 1_000_000 : 1_000_000_000;
    List<Schema.Field> schemaFields = kind == Kind.RECORD ? schema.getFields() : List.of();
    fields = new FieldList(schemaFields.stream().map(Schema.Field::name).toList());
    symbols =
        kind == Kind.ENUM
            ? schema.getEnumSymbols().stream().map(PaddedText::new).toArray(PaddedText[]::new)
            : new PaddedText[0];
    List<Schema> childSchemas =
        switch (kind) {
          case UNION -> schema.getTypes();
          case ARRAY -> List.of(schema.getElementType());
          case MAP -> List.of(schema.getValueType());
          default -> schemaFields.stream().map(Schema.Field::schema).toList();
        };
    children = new AvroType[childSchemas.size()];
    for (int index = 0; index < children.length; index++) {
      Schema child = childSchemas.get(index);
      children[index] =
          typesBySchema.get(child) instanceof AvroType known
              ? known
              : new AvroType(child, typesBySchema, kind == Kind.UNION ? depth : depth + 1);
    }
  }

  private static Kind classifySchema(Schema schema, String logicalName) {
    if (logicalName.contains("timestamp-")) {
      return Kind.TIMESTAMP;
    }
    if (logicalName.startsWith("time-")) {
      return Kind.TIME;
    }
    return switch (schema.getType()) {
      case NULL -> Kind.NULL;
      case BOOLEAN -> Kind.BOOLEAN;
      case INT -> logicalName.equals("date") ? Kind.DATE : Kind.INT;
      case LONG -> Kind.LONG;
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case STRING -> Kind.STRING;
      case BYTES, FIXED ->
          switch (logicalName) {
            case "decimal" -> Kind.DECIMAL;
            case "big-decimal" -> Kind.BIG_DECIMAL;
            case "uuid" -> Kind.UUID;
            default -> Kind.BINARY;
          };
      case ENUM -> Kind.ENUM;
      case RECORD -> Kind.RECORD;
      case ARRAY -> Kind.ARRAY;
      case MAP -> Kind.MAP;
      case UNION -> Kind.UNION;
    };
  }
}
