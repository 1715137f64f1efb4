package io.loglake.importer.parquet;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.ColumnVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one top-level field of a row group, and converts it to its columns. Not thread-safe. */
final class FieldReader {
  private final ParquetFile file;
  private final int rowGroupIndex;
  private final ParquetField field;
  private final List<Column> columns;
  private final List<FieldConversion> conversions;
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
    // The columns that read one JSON text share its parsing.
    Map<Object, List<Column>> groups = new LinkedHashMap<>();
    mapped
        .sources()
        .forEach(
            (column, source) ->
                groups
                    .computeIfAbsent(
                        source.textSteps().isEmpty() || source.acceptsPlainText()
                            ? column
                            : source.fieldSteps(),
                        _ -> new ArrayList<>())
                    .add(column));
    conversions =
        groups.values().stream()
            .map(group -> new FieldConversion(table, group, mapped.sources()))
            .toList();
    columns = groups.values().stream().flatMap(List::stream).toList();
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
    List<ColumnVector> vectors = new ArrayList<>();
    Map<Integer, String> reasonsByRow = new HashMap<>();
    for (FieldConversion conversion : conversions) {
      JsonConversion.Result result = conversion.convertValues(source);
      vectors.addAll(result.vectors());
      result.reasonsByRow().forEach(reasonsByRow::putIfAbsent);
    }
    return new JsonConversion.Result(vectors, reasonsByRow);
  }
}
