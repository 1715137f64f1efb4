package io.loglake.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import io.loglake.ingest.json.RecordConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Encodes the cells of a CSV row as a JSON record. */
final class CsvRowEncoder {
  private static final Map<String, String> BOOLEANS =
      Map.of(
          "t", "true", "yes", "true", "y", "true", "1", "true", "f", "false", "no", "false", "n",
          "false", "0", "false");

  private final String nullText;
  private final RecordConverter converter;

  CsvRowEncoder(TableDefinition table, String nullText) {
    this.nullText = nullText;
    converter = new RecordConverter(table);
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
        if (column == null) {
          continue;
        }
        String cell = cells.get(index);
        TypeKind kind = column.type().kind();
        generator.writeFieldName(Objects.requireNonNullElse(column.path(), column.name()));
        if (cell == null || (kind != TypeKind.VARCHAR && cell.strip().equals(nullText))) {
          generator.writeNull();
        } else if (kind == TypeKind.MAP && isJsonObject(cell)) {
          generator.writeRawValue(cell);
        } else {
          generator.writeString(
              switch (kind) {
                case VARCHAR -> cell;
                case MAP -> cell.strip();
                case BOOLEAN ->
                    BOOLEANS.getOrDefault(cell.strip().toLowerCase(Locale.ROOT), cell.strip());
                default -> cellNormalizer.apply(column, cell.strip());
              });
        }
      }
      generator.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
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
