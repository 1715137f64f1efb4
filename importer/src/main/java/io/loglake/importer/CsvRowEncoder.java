package io.loglake.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.base.Suppliers;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.importer.parquet.JsonText;
import io.loglake.ingest.json.RecordConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes the cells of a CSV row as a JSON record, with a field for each column. */
final class CsvRowEncoder {
  private static final Map<String, String> BOOLEANS =
      Map.of(
          "t", "true", "yes", "true", "y", "true", "1", "true", "f", "false", "no", "false", "n",
          "false", "0", "false");

  private final String nullText;
  private final RecordLayout layout;
  private final RecordConverter converter;
  private final Map<Column, Supplier<PathCellReader>> pathReaders = new HashMap<>();

  CsvRowEncoder(TableDefinition table, RecordLayout layout, String nullText) {
    this.nullText = nullText;
    this.layout = layout;
    converter = layout.createConverter(table);
    for (Column column : table.schema().columns()) {
      if (column.path() instanceof String path
          && !FieldPath.parse(path).getNestedSteps().isEmpty()) {
        pathReaders.put(
            column,
            Suppliers.memoize(
                () -> new PathCellReader(FieldPath.parse(path), column.type().isJson())));
      }
    }
  }

  boolean hasDefaultValue(Column column) {
    return layout.defaultValues().containsKey(column);
  }

  /** {@code cellNormalizer} rewrites each cell that may be a number or a date. */
  byte[] encodeRow(
      CsvHeader header,
      List<@Nullable String> cells,
      BiFunction<Column, String, String> cellNormalizer) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.writeStartObject();
      for (int index = 0; index < Math.min(cells.size(), header.columns().size()); index++) {
        Column column = header.columns().get(index);
        if (column != null && !header.pathIndexes().containsKey(column)) {
          writeCell(generator, column, cells.get(index), cellNormalizer);
        }
      }
      for (Map.Entry<Column, Integer> entry : header.pathIndexes().entrySet()) {
        String cell = cells.get(entry.getValue());
        if (!tryWritePathCell(generator, entry.getKey(), cell, cellNormalizer)
            || isUnreadInvalidObject(header, entry.getValue(), cell)) {
          // The converter rejects the record at the damage, or else at the comma.
          generator.writeFieldName(header.names().get(entry.getValue()));
          generator.writeRawValue(cell + ",");
          break;
        }
      }
      generator.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  private void writeCell(
      JsonGenerator generator,
      Column column,
      @Nullable String cell,
      BiFunction<Column, String, String> cellNormalizer)
      throws IOException {
    TypeKind kind = column.type().getValueType().kind();
    generator.writeFieldName(column.name());
    if (cell == null
        || (!column.type().equals(DataType.VARCHAR) && cell.strip().equals(nullText))) {
      generator.writeNull();
    } else if (column.type().isJson()) {
      JsonText.writeDocument(generator, cell);
    } else if (kind == TypeKind.MAP && isJsonObject(cell)) {
      generator.writeRawValue(cell);
    } else {
      generator.writeString(
          switch (kind) {
            case VARCHAR -> cell;
            case MAP, ARRAY, INTERVAL -> cell.strip();
            case BOOLEAN ->
                BOOLEANS.getOrDefault(cell.strip().toLowerCase(Locale.ROOT), cell.strip());
            default -> cellNormalizer.apply(column, cell.strip());
          });
    }
  }

  /** Returns false if the PATH of {@code column} leads into a cell with invalid JSON. */
  private boolean tryWritePathCell(
      JsonGenerator generator,
      Column column,
      @Nullable String cell,
      BiFunction<Column, String, String> cellNormalizer)
      throws IOException {
    if (!(pathReaders.get(column) instanceof Supplier<PathCellReader> reader)) {
      writeCell(generator, column, cell, cellNormalizer);
      return true;
    }
    PathCellReader.Result result = reader.get().readCell(cell);
    if (result.text() instanceof String text) {
      generator.writeFieldName(column.name());
      if (column.type().isJson() || (column.type().kind() == TypeKind.MAP && isJsonObject(text))) {
        generator.writeRawValue(text);
      } else {
        generator.writeString(text);
      }
    } else if (hasDefaultValue(column)
        && cell != null
        && JsonText.isObjectOrArray(cell)
        && reader.get().hasNullValue(cell)) {
      generator.writeNullField(column.name());
    }
    return result.isValid();
  }

  /**
   * Returns whether the JSON {@code cell} has a value at the nested field of {@code column}'s PATH.
   */
  boolean hasNestedField(Column column, String cell) {
    return pathReaders.get(column) instanceof Supplier<PathCellReader> reader
        && reader.get().readCell(cell).text() != null;
  }

  /** Returns whether {@code cell} starts like an object, is not JSON, and no column stores it. */
  private boolean isUnreadInvalidObject(CsvHeader header, int index, @Nullable String cell) {
    return cell != null
        && cell.stripLeading().startsWith("{")
        && hasOnlyNestedPaths(header, index)
        && !JsonText.isObjectOrArray(cell);
  }

  /** Adds the names of the {@code cells} with plain text that only nested PATHs read. */
  void collectIgnoredNames(CsvHeader header, List<@Nullable String> cells, Set<String> names) {
    for (int index : header.pathIndexes().values()) {
      if (cells.get(index) instanceof String cell
          && !cell.isBlank()
          && "{[".indexOf(cell.stripLeading().charAt(0)) < 0
          && hasOnlyNestedPaths(header, index)) {
        names.add(header.names().get(index));
      }
    }
  }

  private boolean hasOnlyNestedPaths(CsvHeader header, int index) {
    return header.pathIndexes().containsKey(header.columns().get(index))
        && header.pathIndexes().entrySet().stream()
            .allMatch(
                entry -> entry.getValue() != index || pathReaders.containsKey(entry.getKey()));
  }

  /** Returns whether {@code cells} would become a row of the table. */
  boolean isValidRow(CsvHeader header, List<String> cells) {
    if (!header.acceptsCellCount(cells)) {
      return false;
    }
    byte[] record =
        encodeRow(header, new ArrayList<>(cells), (_, text) -> CellNormalizer.findAnyReading(text));
    converter.addRecord(record, 0, record.length, 0, 0, 0);
    return converter.takeBatches().rows().rowCount() == 1;
  }

  private static boolean isJsonObject(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text)
          .isObject();
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}
