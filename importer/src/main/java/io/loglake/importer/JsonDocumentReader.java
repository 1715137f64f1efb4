package io.loglake.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.loglake.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.util.function.ObjLongConsumer;

/** Streams the records of JSON arrays and of indented objects. */
final class JsonDocumentReader {
  private JsonDocumentReader() {}

  /** Passes each record and its first line's number to {@code consumer}. */
  static void readRecords(Reader reader, ObjLongConsumer<byte[]> consumer) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(reader)) {
      boolean isInArray = false;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
          isInArray = !isInArray;
        } else {
          long lineNumber = parser.currentTokenLocation().getLineNr();
          consumer.accept(copyValue(parser), lineNumber);
        }
      }
    }
  }

  /** Unlike Jackson's own copy, this keeps the text of numbers. */
  private static byte[] copyValue(JsonParser parser) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator =
        Json.MAPPER
            .writer()
            .with(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .createGenerator(output)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return output.toByteArray();
  }
}
