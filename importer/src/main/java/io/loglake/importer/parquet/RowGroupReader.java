package io.loglake.importer.parquet;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.RowTextLimit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Converts one row group to batches of a table, its fields in parallel. Not thread-safe. */
public final class RowGroupReader {
  private static final int MAX_BATCH_ROWS = 16_384;
  private static final long MAX_BATCH_BYTES = 32 << 20;

  private final ColumnMapping mapping;
  private final List<FieldReader> fields;
  private final long maxLeafBytes;
  private final int startIndex;
  private final int endIndex;
  private int nextIndex;

  public RowGroupReader(ParquetFile file, int rowGroupIndex, ColumnMapping mapping) {
    this.mapping = mapping;
    fields =
        mapping.getFields().stream()
            .map(field -> new FieldReader(file, rowGroupIndex, mapping.getTable(), field))
            .toList();
    maxLeafBytes =
        Math.ceilDiv(MAX_BATCH_BYTES, fields.stream().mapToInt(FieldReader::getLeafCount).sum());
    startIndex = file.getRowGroupStart(rowGroupIndex);
    endIndex = file.getRowGroupStart(rowGroupIndex + 1);
    nextIndex = startIndex;
  }

  public boolean hasRows() {
    return nextIndex < endIndex;
  }

  public ParquetRows readRows() {
    // All leaves stop at the same multiples, so a leaf that stops earlier misaligns only one batch.
    int maxRowCount =
        Math.min(endIndex - nextIndex, MAX_BATCH_ROWS - (nextIndex - startIndex) % MAX_BATCH_ROWS);
    int rowCount =
        Collections.min(
            mapFields(maxRowCount, field -> field.decodeRows(maxRowCount, maxLeafBytes)));
    List<FieldReader.Rows> results =
        mapFields(rowCount, field -> field.takeRows(rowCount, nextIndex + rowCount == endIndex));
    Map<Column, ColumnVector> vectorsByColumn = new HashMap<>();
    SortedMap<Integer, String> reasonsByRow = new TreeMap<>();
    for (int index = 0; index < fields.size(); index++) {
      JsonConversion.Result result = results.get(index).result();
      Streams.forEachPair(
          fields.get(index).getColumns().stream(), result.vectors().stream(), vectorsByColumn::put);
      result.reasonsByRow().forEach(reasonsByRow::putIfAbsent);
    }
    long arrivalMillis = System.currentTimeMillis();
    Batch batch =
        new Batch(
            mapping.getTable().schema().columns().stream()
                .map(
                    column ->
                        Objects.requireNonNullElseGet(
                            vectorsByColumn.get(column),
                            () -> mapping.createConstantVector(column, rowCount, arrivalMillis)))
                .toList(),
            rowCount);
    long[] textBytes = RowTextLimit.measureRows(batch);
    for (int row = 0; row < rowCount; row++) {
      if (textBytes[row] > RowTextLimit.MAX_TEXT_BYTES) {
        reasonsByRow.putIfAbsent(
            row,
            "Column %s: %s"
                .formatted(
                    findLargestColumn(batch, row).name(),
                    RowTextLimit.describeViolation(textBytes[row])));
      }
    }
    nextIndex += rowCount;
    return new ParquetRows(
        nextIndex - rowCount,
        batch,
        reasonsByRow,
        Lists.transform(results, FieldReader.Rows::source));
  }

  private Column findLargestColumn(Batch batch, int row) {
    List<Long> sizes =
        batch.gather(new int[] {row}, 1).columns().stream()
            .map(value -> RowTextLimit.measureRows(new Batch(List.of(value), 1))[0])
            .toList();
    return mapping.getTable().schema().columns().get(sizes.indexOf(Collections.max(sizes)));
  }

  /** Applies {@code step} to the next {@code rowCount} rows of each field. */
  private <T> List<T> mapFields(int rowCount, Function<FieldReader, T> step) {
    return fields.parallelStream()
        .map(
            field -> {
              try {
                return step.apply(field);
              } catch (RuntimeException | OutOfMemoryError failure) {
                // The decoders trust the lengths in a page, so a corrupt one can cause any
                // exception.
                String problem =
                    switch (failure) {
                      case InvalidParquetException _ -> failure.getMessage();
                      case OutOfMemoryError _ ->
                          "a page is corrupt, or needs a larger heap (-Xmx in LOGLAKE_JAVA_OPTS)";
                      default -> "a page is unreadable: " + Throwables.getRootCause(failure);
                    };
                throw new InvalidParquetException(
                    "rows %d to %d, column %s: %s"
                        .formatted(
                            nextIndex + 1, nextIndex + rowCount, field.getFieldName(), problem),
                    failure);
              }
            })
        .toList();
  }
}
