package io.loglake.importer;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.importer.parquet.JsonText;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the text at a column's nested PATH from the cell of that path's first name. */
final class PathCellReader {
  private final List<FieldPath.Step> steps;
  private final RecordConverter converter;

  /** With {@code keepsJson}, the text is the value's JSON, in which a string has its quotes. */
  PathCellReader(FieldPath path, boolean keepsJson) {
    steps = path.getNestedSteps();
    Column text =
        new Column(
                Column.FIRST_USER_FIELD_ID,
                "text",
                keepsJson ? DataType.JSON : DataType.VARCHAR,
                true)
            .withPath(FieldPath.formatPath("v", steps));
    converter =
        new RecordConverter(
            new TableSchema(
                Stream.concat(Stream.of(text), Column.HIDDEN_COLUMNS.stream()).toList(),
                Column.SOURCE_OFFSET.fieldId(),
                Column.ARRIVAL_TIME.fieldId(),
                List.of()),
            EpochUnit.MS);
  }

  /** {@code text} is null if the cell has no such location. */
  record Result(boolean isValid, @Nullable String text) {}

  /** Returns whether the valid JSON {@code cell} has a null at the path. */
  boolean hasNullValue(String cell) throws IOException {
    JsonNode node = Json.MAPPER.readTree(cell);
    for (FieldPath.Step step : steps) {
      node =
          switch (step) {
            case FieldPath.Key key -> node.path(key.name());
            case FieldPath.Element element -> node.path(element.index());
          };
    }
    return node.isNull();
  }

  Result readCell(@Nullable String cell) {
    if (cell == null || !JsonText.isObjectOrArray(cell)) {
      return new Result(cell == null || !JsonText.startsLikeParentOf(cell, steps.getFirst()), null);
    }
    byte[] record = ("{\"v\":" + cell + "}").getBytes(StandardCharsets.UTF_8);
    converter.addRecord(record, 0, record.length, 0, 0, 0);
    Batch rows = converter.takeBatches().rows();
    return rows.rowCount() == 0
        ? new Result(false, null)
        : new Result(true, (String) Vectors.getValue(rows.getColumn(0), DataType.VARCHAR, 0));
  }
}
