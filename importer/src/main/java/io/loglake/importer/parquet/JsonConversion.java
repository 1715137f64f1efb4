package io.loglake.importer.parquet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.collect.Streams;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.ingest.json.RecordConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Converts the values of one field to its columns by the rules for JSON records. Not thread-safe.
 */
final class JsonConversion {
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();

  private static final String FIELD_NAME = "v";

  private final List<Column> columns;
  private final RecordConverter converter;

  /** Writes one JSON value for a row. */
  interface ValueWriter {
    void writeRow(JsonGenerator json, int row) throws IOException;
  }

  /** A vector for each column, which is NULL in the rejected rows. */
  record Result(List<ColumnVector> vectors, Map<Integer, String> reasonsByRow) {}

  /** {@code steps} has the location of each column within a value. */
  JsonConversion(TableDefinition table, List<Column> columns, List<List<FieldPath.Step>> steps) {
    this.columns = columns;
    TableSchema schema =
        new TableSchema(
            Stream.concat(
                    Streams.zip(
                        columns.stream(),
                        steps.stream(),
                        (column, columnSteps) ->
                            column.withPath(FieldPath.formatPath(FIELD_NAME, columnSteps))),
                    Column.HIDDEN_COLUMNS.stream())
                .toList(),
            Column.SOURCE_OFFSET.fieldId(),
            Column.ARRIVAL_TIME.fieldId(),
            List.of());
    converter =
        new RecordConverter(
            new TableDefinition(table.tableId(), table.name(), schema, table.options()));
  }

  /** Throws {@link JsonGenerationException} if a value has no JSON form. */
  static byte[] encodeRow(ValueWriter writer, int row) throws JsonGenerationException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON_FACTORY.createGenerator(output)) {
      writer.writeRow(json, row);
    } catch (JsonGenerationException exception) {
      throw exception;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  Result convertRows(int rowCount, ValueWriter valueWriter) {
    List<VectorBuilder> builders =
        columns.stream().map(column -> new VectorBuilder(column.type())).toList();
    Map<Integer, String> reasonsByRow = new HashMap<>();
    ValueWriter recordWriter =
        (json, row) -> {
          json.writeStartObject();
          json.writeFieldName(FIELD_NAME);
          valueWriter.writeRow(json, row);
          json.writeEndObject();
        };
    for (int row = 0; row < rowCount; row++) {
      try {
        byte[] record = encodeRow(recordWriter, row);
        converter.addRecord(record, 0, record.length, 0, row, 0);
      } catch (JsonGenerationException exception) {
        reasonsByRow.put(row, addColumnName(exception.getOriginalMessage()));
      }
      if (converter.isFull() || row == rowCount - 1) {
        takeBatches(builders, reasonsByRow);
      }
    }
    int[] positions = new int[rowCount];
    for (int row = 0, position = 0; row < rowCount; row++) {
      positions[row] = reasonsByRow.containsKey(row) ? -1 : position++;
    }
    return new Result(
        builders.stream().map(builder -> builder.build().gather(positions, rowCount)).toList(),
        reasonsByRow);
  }

  private void takeBatches(List<VectorBuilder> builders, Map<Integer, String> reasonsByRow) {
    RecordConverter.Batches batches = converter.takeBatches();
    for (int index = 0; index < builders.size(); index++) {
      for (int position = 0; position < batches.rows().rowCount(); position++) {
        builders.get(index).appendFrom(batches.rows().getColumn(index), position);
      }
    }
    Batch rejected = batches.rejectedRows();
    LongVector rows =
        (LongVector)
            rejected.getColumn(
                TableSchema.REJECTED_RECORDS.getColumnIndex(Column.SOURCE_OFFSET.fieldId()));
    for (int position = 0; position < rejected.rowCount(); position++) {
      reasonsByRow.put(
          (int) rows.values()[position],
          addColumnName(((BytesVector) rejected.getColumn(0)).getString(position)));
    }
  }

  private String addColumnName(String reason) {
    return reason.startsWith("Column ")
        ? reason
        : "Column %s: %s".formatted(columns.getFirst().name(), reason);
  }
}
