package io.loglake.format.encoding;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** Maps table columns to Parquet's schema. */
public final class ParquetSchema {
  private static final int MAX_INT32_PRECISION = 9;
  private static final String MAP_ENTRY_NAME = "key_value";

  /** A primitive column of a file. A map has two, its keys and its values. */
  public record Leaf(int fieldId, List<String> path, DataType type, int maxDefinitionLevel) {
    public boolean isRepeated() {
      return path.size() > 1;
    }
  }

  private ParquetSchema() {}

  public static List<Leaf> getLeaves(Column column) {
    int level = column.nullable() ? 1 : 0;
    if (column.type().kind() != TypeKind.MAP) {
      return List.of(new Leaf(column.fieldId(), List.of(column.name()), column.type(), level));
    }
    return List.of(
        new Leaf(
            column.fieldId() + 1,
            List.of(column.name(), MAP_ENTRY_NAME, "key"),
            DataType.VARCHAR,
            level + 1),
        new Leaf(
            column.fieldId() + 2,
            List.of(column.name(), MAP_ENTRY_NAME, "value"),
            DataType.VARCHAR,
            level + 2));
  }

  /** Returns the bit width of levels up to {@code maxLevel}. */
  public static int getLevelBits(int maxLevel) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
  }

  public static Type getPhysicalType(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Type.BOOLEAN;
      case INTEGER, DATE -> Type.INT32;
      case BIGINT, TIMESTAMP -> Type.INT64;
      case DECIMAL -> type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64;
      case DOUBLE -> Type.DOUBLE;
      case VARCHAR, BINARY -> Type.BYTE_ARRAY;
      case MAP, NUMERIC, INTERVAL, ARRAY ->
          throw new IllegalArgumentException("Type has no Parquet primitive: type=" + type);
    };
  }

  public static List<SchemaElement> createElements(List<Column> columns) {
    List<SchemaElement> elements = new ArrayList<>();
    elements.add(new SchemaElement("table").setNum_children(columns.size()));
    for (Column column : columns) {
      elements.add(createElement(column));
      if (column.type().kind() == TypeKind.MAP) {
        elements.add(
            new SchemaElement(MAP_ENTRY_NAME)
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(2));
        elements.add(
            createElement(new Column(column.fieldId() + 1, "key", DataType.VARCHAR, false)));
        elements.add(
            createElement(new Column(column.fieldId() + 2, "value", DataType.VARCHAR, true)));
      }
    }
    return elements;
  }

  private static SchemaElement createElement(Column column) {
    DataType type = column.type();
    SchemaElement element =
        new SchemaElement(column.name())
            .setField_id(column.fieldId())
            .setRepetition_type(
                column.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    if (type.kind() == TypeKind.MAP) {
      return element
          .setNum_children(1)
          .setConverted_type(ConvertedType.MAP)
          .setLogicalType(LogicalType.MAP(new MapType()));
    }
    element.setType(getPhysicalType(type));
    return switch (type.kind()) {
      case VARCHAR ->
          element
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case DATE ->
          element
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP ->
          element.setLogicalType(
              LogicalType.TIMESTAMP(new TimestampType(false, TimeUnit.MILLIS(new MilliSeconds()))));
      case DECIMAL ->
          element
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(type.precision())
              .setScale(type.scale())
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
      default -> element;
    };
  }
}
