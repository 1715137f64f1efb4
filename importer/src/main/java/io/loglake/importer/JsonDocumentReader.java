package io.loglake.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.loglake.core.Json;
import io.loglake.ingest.json.RecordConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;

/** Streams the records of JSON arrays and of indented objects. */
final class JsonDocumentReader {
  private JsonDocumentReader() {}

  /**
   * Passes each record and its first line's number to {@code consumer}. An object on one line keeps
   * its source text, as in JSON lines, unless that exceeds the size limit of a record.
   */
  static void readRecords(Reader reader, InputFile.RecordConsumer consumer) throws IOException {
    RecordingReader source = new RecordingReader(reader);
    try (JsonParser parser = Json.MAPPER.createParser(source)) {
      boolean isInArray = false;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
          isInArray = !isInArray;
        } else {
          JsonLocation start = parser.currentTokenLocation();
          byte[] compactRecord = copyValue(parser);
          JsonLocation end = parser.currentTokenLocation();
          byte[] record =
              token == JsonToken.START_OBJECT
                      && start.getLineNr() == end.getLineNr()
                      && end.getCharOffset() - start.getCharOffset()
                          < RecordConverter.MAX_RECORD_BYTES
                  ? source.encodeRange(start.getCharOffset(), end.getCharOffset() + 1)
                  : compactRecord;
          consumer.acceptRecord(
              record.length <= RecordConverter.MAX_RECORD_BYTES ? record : compactRecord,
              compactRecord,
              start.getLineNr());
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

  /** Retains the most recent characters of {@code input}. */
  private static final class RecordingReader extends Reader {
    /** Covers the longest record and the parser's read-ahead. */
    private static final int RETAINED_CHAR_COUNT = 2 * RecordConverter.MAX_RECORD_BYTES;

    private final Reader input;
    private final StringBuilder text = new StringBuilder();
    private long discardedCharCount;

    RecordingReader(Reader input) {
      this.input = input;
    }

    /** Returns the characters between two offsets of the input as UTF-8. */
    byte[] encodeRange(long startOffset, long endOffset) throws CharacterCodingException {
      return InputFile.encodeUtf8(
          text.substring(
              Math.toIntExact(startOffset - discardedCharCount),
              Math.toIntExact(endOffset - discardedCharCount)));
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (text.length() >= 2 * RETAINED_CHAR_COUNT) {
        text.delete(0, RETAINED_CHAR_COUNT);
        discardedCharCount += RETAINED_CHAR_COUNT;
      }
      int charCount = input.read(buffer, offset, length);
      text.append(buffer, offset, Math.max(0, charCount));
      return charCount;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
