package io.loglake.importer.parquet;

import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.loglake.core.Json;
import io.loglake.core.vector.Batch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;

/** Consecutive rows of a Parquet file, converted for a table. Not thread-safe. */
public final class ParquetRows {
  private final int startIndex;
  private final Batch batch;
  private final SortedMap<Integer, String> reasonsByRow;
  private final List<FieldValues> sources;

  ParquetRows(
      int startIndex,
      Batch batch,
      SortedMap<Integer, String> reasonsByRow,
      List<FieldValues> sources) {
    this.startIndex = startIndex;
    this.batch = batch;
    this.reasonsByRow = reasonsByRow;
    this.sources = sources;
  }

  /** Returns the index of the first row in its file. */
  public int getStartIndex() {
    return startIndex;
  }

  /** Returns every column of the table. The values of rejected rows are unspecified. */
  public Batch getBatch() {
    return batch;
  }

  /** Returns the reasons of the rejected rows, by their position in the batch. */
  public SortedMap<Integer, String> getReasonsByRow() {
    return reasonsByRow;
  }

  /**
   * Returns the fields of {@code row} that fill columns as a JSON object, without those that have
   * no JSON form.
   */
  public byte[] encodePayload(int row) {
    ObjectNode record = Json.MAPPER.createObjectNode();
    for (FieldValues source : sources) {
      try {
        byte[] value =
            JsonConversion.encodeRow((json, _) -> source.writeRow(json, row, false), row);
        record.putRawValue(
            source.getField().getName(), new RawValue(new String(value, StandardCharsets.UTF_8)));
      } catch (JsonGenerationException _) {
        // The reason of the rejection names the file and the row that have the value.
      }
    }
    return Json.encode(record);
  }
}
