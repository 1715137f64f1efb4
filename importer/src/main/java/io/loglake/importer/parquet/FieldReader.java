package io.loglake.importer.parquet;

import com.google.common.base.Suppliers;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  private JsonConversion.Result convertValues(FieldValues source) {
    boolean hasNestedPath = columns.stream().anyMatch(this::hasNestedPath);
    if (!hasNestedPath) {
      List<ColumnVector> vectors =
          columns.stream()
              .flatMap(
                  column ->
                      Stream.ofNullable(DirectConversions.tryConvert(source, column.type()))
                          .filter(
                              vector ->
                                  column.nullable()
                                      || IntStream.range(0, vector.size())
                                          .noneMatch(vector::isNull)))
              .toList();
      if (vectors.size() == columns.size()) {
        return new JsonConversion.Result(vectors, Map.of());
      }
    }
    boolean parsesText =
        hasNestedPath || columns.stream().anyMatch(column -> column.type().kind() == TypeKind.MAP);
    return jsonConversion
        .get()
        .convertRows(source.getRowCount(), (json, row) -> source.writeRow(json, row, parsesText));
  }

  private boolean hasNestedPath(Column column) {
    return column.path() instanceof String path
        && !path.equals(field.getName())
        && FieldPath.parse(path).steps().size() > 1;
  }
}
