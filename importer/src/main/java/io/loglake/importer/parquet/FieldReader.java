package io.loglake.importer.parquet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one top-level field of a row group, and converts it to its columns. Not thread-safe. */
final class FieldReader {
  private final ParquetFile file;
  private final int rowGroupIndex;
  private final ParquetField field;
  private final List<Column> columns;
  private final Supplier<JsonConversion> jsonConversion;
  private final List<LeafReader> readers = new ArrayList<>();

  /** The last rows that each leaf has decoded. */
  private final @Nullable LeafValues[] decodedRows;

  /** How many of each leaf's decoded rows are taken. */
  private final int[] takenRowCounts;

  /** The source of some rows, and the result of their conversion. */
  record Rows(FieldValues source, JsonConversion.Result result) {}

  FieldReader(
      ParquetFile file,
      int rowGroupIndex,
      TableDefinition table,
      ColumnMapping.MappedField mapped) {
    this.file = file;
    this.rowGroupIndex = rowGroupIndex;
    field = mapped.field();
    columns = mapped.columns();
    jsonConversion =
        Suppliers.memoize(
            () -> new JsonConversion(table, mapped.field().getName(), mapped.columns()));
    decodedRows = new LeafValues[field.listLeaves().size()];
    takenRowCounts = new int[decodedRows.length];
  }

  String getFieldName() {
    return field.getName();
  }

  List<Column> getColumns() {
    return columns;
  }

  int getLeafCount() {
    return decodedRows.length;
  }

  /** Decodes more of each leaf that has no rows left, and returns how many rows can be taken. */
  int decodeRows(int maxRowCount, long maxLeafBytes) {
    if (readers.isEmpty()) {
      field.listLeaves().forEach(leaf -> readers.add(new LeafReader(file, rowGroupIndex, leaf)));
    }
    int rowCount = maxRowCount;
    for (int leaf = 0; leaf < decodedRows.length; leaf++) {
      LeafValues rows = decodedRows[leaf];
      if (rows == null || takenRowCounts[leaf] == rows.getRowCount()) {
        rows = readers.get(leaf).readRows(maxRowCount, maxLeafBytes);
        decodedRows[leaf] = rows;
        takenRowCounts[leaf] = 0;
      }
      rowCount = Math.min(rowCount, rows.getRowCount() - takenRowCounts[leaf]);
    }
    return rowCount;
  }

  Rows takeRows(int rowCount, boolean endsRowGroup) {
    if (endsRowGroup && readers.stream().anyMatch(LeafReader::hasRemainingValues)) {
      throw new InvalidParquetException("the column chunk has more rows than its row group");
    }
    List<LeafValues> leaves = new ArrayList<>();
    for (int leaf = 0; leaf < decodedRows.length; leaf++) {
      leaves.add(
          Objects.requireNonNull(decodedRows[leaf])
              .sliceRows(takenRowCounts[leaf], takenRowCounts[leaf] + rowCount));
      takenRowCounts[leaf] += rowCount;
    }
    FieldValues source = new FieldValues(field, leaves);
    return new Rows(source, convertValues(source));
  }

  /** A direct conversion takes precedence, because JSON keeps neither NaN nor outer whitespace. */
  private JsonConversion.Result convertValues(FieldValues source) {
    Map<Column, ColumnVector> vectorsByColumn = new HashMap<>();
    for (Column column : columns) {
      if (!hasNestedPath(column)
          && DirectConversions.tryConvert(source, column.type()) instanceof ColumnVector vector) {
        vectorsByColumn.put(column, vector);
      }
    }
    if (vectorsByColumn.size() == columns.size()) {
      List<ColumnVector> vectors = columns.stream().map(vectorsByColumn::get).toList();
      return new JsonConversion.Result(vectors, findNullViolations(vectors.getFirst()));
    }
    boolean parsesText =
        columns.stream()
            .anyMatch(column -> hasNestedPath(column) || column.type().kind() == TypeKind.MAP);
    JsonConversion.Result result =
        jsonConversion
            .get()
            .convertRows(
                source.getRowCount(), (json, row) -> source.writeRow(json, row, parsesText));
    return new JsonConversion.Result(
        Streams.zip(columns.stream(), result.vectors().stream(), vectorsByColumn::getOrDefault)
            .toList(),
        result.reasonsByRow());
  }

  /** Returns the reason for each row in which {@code values} violates a NOT NULL constraint. */
  private Map<Integer, String> findNullViolations(ColumnVector values) {
    if (columns.stream().allMatch(Column::nullable)
        || IntStream.range(0, values.size()).noneMatch(values::isNull)) {
      return Map.of();
    }
    JsonConversion.Result nullResult =
        jsonConversion.get().convertRows(1, (json, _) -> json.writeNull());
    String reason = Objects.requireNonNull(nullResult.reasonsByRow().get(0));
    return IntStream.range(0, values.size())
        .filter(values::isNull)
        .boxed()
        .collect(Collectors.toMap(row -> row, _ -> reason));
  }

  private boolean hasNestedPath(Column column) {
    return column.path() instanceof String path
        && !path.equals(field.getName())
        && FieldPath.parse(path).steps().size() > 1;
  }
}
