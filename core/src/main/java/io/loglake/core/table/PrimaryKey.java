package io.loglake.core.table;

import com.google.common.base.Splitter;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The primary key of a table, resolved from its validated options.
 *
 * @param columns NOT NULL columns in the order of the declaration, with any {@code bucket_by} one
 * @param sequenceColumn a column of a {@link DataType#isLongBacked} type, outside the key
 */
public record PrimaryKey(
    List<Column> columns, MergeEngine mergeEngine, @Nullable Column sequenceColumn) {
  /** The table option that lists the column names, with commas between them. */
  public static final String COLUMNS_OPTION = "primary_key";

  public static final String MERGE_ENGINE_OPTION = "merge_engine";
  public static final String SEQUENCE_COLUMN_OPTION = "sequence_column";

  /** What a record from Kafka, HTTP or an import does to an existing row with its key. */
  public enum MergeEngine {
    /** The record replaces the row, unless the row has a larger sequence value. */
    DEDUPLICATE,
    /** The row stays. */
    FIRST_ROW
  }

  public static Optional<PrimaryKey> findKey(TableDefinition table) {
    Map<String, String> options = table.options();
    if (!options.containsKey(COLUMNS_OPTION)) {
      return Optional.empty();
    }
    return Optional.of(
        new PrimaryKey(
            listColumnNames(options).stream().map(name -> getColumn(table, name)).toList(),
            MergeEngine.FIRST_ROW.name().equalsIgnoreCase(options.get(MERGE_ENGINE_OPTION))
                ? MergeEngine.FIRST_ROW
                : MergeEngine.DEDUPLICATE,
            options.get(SEQUENCE_COLUMN_OPTION) instanceof String name
                ? getColumn(table, name)
                : null));
  }

  /**
   * Returns the key of a table that has a {@link KeyState}: one with {@code bucket_by}, whose equal
   * keys have equal stored longs or bytes. Only statements fill a table with another key.
   */
  public static Optional<PrimaryKey> findCanonicalKey(TableDefinition table) {
    return findKey(table)
        .filter(
            key -> key.columns.contains(table.schema().getColumn(table.schema().bucketFieldId())))
        .filter(
            key -> key.columns.stream().map(Column::type).allMatch(PrimaryKey::isCanonicalType));
  }

  /** Returns no name for a table without a key. */
  public static List<String> listColumnNames(Map<String, String> options) {
    return options.get(COLUMNS_OPTION) instanceof String names
        ? Splitter.on(',').splitToList(names)
        : List.of();
  }

  /** The values 0.0 and -0.0, or 1.0 and 1.00, are equal but stored differently. */
  public static boolean isCanonicalType(DataType type) {
    return type.isLongBacked()
        || (type.getValueType().kind() == TypeKind.VARCHAR && !type.isJson())
        || (type.getValueType().kind() == TypeKind.NUMERIC && type.precision() > 0);
  }

  private static Column getColumn(TableDefinition table, String name) {
    return table.schema().columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the schema of the records that delete a key of a table with {@code schema}: the key
   * columns, the sequence column, which may be NULL, and the hidden columns.
   */
  public TableSchema createTombstoneSchema(TableSchema schema) {
    return new TableSchema(
        Stream.of(
                columns.stream(),
                Stream.ofNullable(sequenceColumn).map(Column::withoutNotNull),
                Column.HIDDEN_COLUMNS.stream())
            .flatMap(Function.identity())
            .distinct()
            .toList(),
        schema.bucketFieldId(),
        containsTimeColumn(schema) ? schema.timeFieldId() : Column.ARRIVAL_TIME.fieldId(),
        List.of());
  }

  /** Returns whether all versions of a key have the same time. */
  public boolean containsTimeColumn(TableSchema schema) {
    return columns.contains(schema.getColumn(schema.timeFieldId()));
  }
}
