package io.loglake.ingest.json;

import com.google.common.base.Ascii;
import io.loglake.core.table.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decodes Debezium's change events, with or without Kafka Connect's {@code schema} and {@code
 * payload}. Not thread-safe.
 */
final class DebeziumDecoder implements RecordDecoder {
  private static final int ABSENT = -1;
  private static final int MAX_QUOTED_OPERATION_LENGTH = 20;
  private static final byte[] SCHEMA = encodeName("schema");
  private static final byte[] PAYLOAD = encodeName("payload");
  private static final byte[] BEFORE = encodeName("before");
  private static final byte[] AFTER = encodeName("after");
  private static final byte[] OPERATION = encodeName("op");

  private final RecordDecoder headerDecoder;
  private final TableSchema table;
  private final JsonScanner scanner = new JsonScanner();
  private final IntUnaryOperator outerFieldReader = this::readOuterField;
  private final IntUnaryOperator eventFieldReader = this::readEventField;

  /** Every record repeats its schema, so the last one is kept with its text. */
  private byte[] schemaText = encodeName("null");

  private ConnectSchema schema = ConnectSchema.EMPTY;

  private boolean hasSchema;
  private boolean hasNullPayload;
  private @Nullable String operation;
  private int beforeStart;
  private int beforeEnd;
  private int afterStart;
  private int afterEnd;

  /** {@code headerDecoder} finds the JSON text in a record. */
  DebeziumDecoder(RecordDecoder headerDecoder, TableSchema table) {
    this.headerDecoder = headerDecoder;
    this.table = table;
  }

  @Override
  public void decodeRecord(byte[] bytes, int start, int end, RecordPayload payload) {
    headerDecoder.decodeRecord(bytes, start, end, payload);
    int textStart = payload.start;
    readEnvelope(bytes, textStart, payload.end - textStart);
    if (hasNullPayload && operation == null) {
      payload.action = RecordPayload.Action.IGNORE;
      return;
    }
    boolean isDeletion = isDeletion();
    int rowStart = isDeletion ? beforeStart : afterStart;
    if (rowStart == ABSENT || scanner.bytes[rowStart] != '{') {
      throw new InvalidRecordException(
          "A change event with op \"%s\" needs an object in its field %s"
              .formatted(operation, isDeletion ? "before, with the primary key" : "after"));
    }
    if (hasSchema && schema.hasEncodedFields()) {
      payload.setConvertedJson(schema.convertRow(scanner, rowStart));
    } else {
      payload.setJson(textStart + rowStart, textStart + (isDeletion ? beforeEnd : afterEnd));
    }
    payload.action = isDeletion ? RecordPayload.Action.DELETE : RecordPayload.Action.STORE;
  }

  private boolean isDeletion() {
    return switch (operation) {
      case "c", "r", "u" -> false;
      case "d" -> true;
      case null ->
          throw new InvalidRecordException(
              "Record is no change event: format = 'debezium-json' requires a text field op");
      default ->
          throw new InvalidRecordException(
              "A change event with op \"%s\" is not supported; the values are c, r, u and d"
                  .formatted(Ascii.truncate(operation, MAX_QUOTED_OPERATION_LENGTH, "...")));
    };
  }

  private void readEnvelope(byte[] bytes, int start, int length) {
    scanner.loadText(bytes, start, length);
    hasSchema = false;
    hasNullPayload = false;
    operation = null;
    beforeStart = ABSENT;
    afterStart = ABSENT;
    int end = scanner.skipWhitespace(readPayload(scanner.skipWhitespace(0), outerFieldReader));
    if (end != length) {
      throw scanner.createError(end, "text after the object");
    }
  }

  private int readPayload(int start, IntUnaryOperator fieldReader) {
    if (scanner.bytes[start] == 'n') {
      hasNullPayload = true;
      return scanner.skipScalar(start);
    }
    return scanner.scanObject(start, fieldReader);
  }

  private int readOuterField(int start) {
    if (hasName(SCHEMA)) {
      return readSchema(start);
    }
    return hasName(PAYLOAD) ? readPayload(start, eventFieldReader) : readEventField(start);
  }

  private int readEventField(int start) {
    if (hasName(BEFORE)) {
      beforeStart = start;
      beforeEnd = scanner.skipValue(start);
      return beforeEnd;
    }
    if (hasName(AFTER)) {
      afterStart = start;
      afterEnd = scanner.skipValue(start);
      return afterEnd;
    }
    boolean isOperation = hasName(OPERATION) && scanner.bytes[start] == '"';
    int end = scanner.skipValue(start);
    if (isOperation) {
      operation = scanner.getString();
    }
    return end;
  }

  private int readSchema(int start) {
    hasSchema = scanner.bytes[start] == '{';
    if (!hasSchema) {
      return scanner.skipValue(start);
    }
    if (!scanner.hasText(start, schemaText)) {
      byte[] text = Arrays.copyOfRange(scanner.bytes, start, scanner.skipValue(start));
      schema = ConnectSchema.parseEnvelope(text, table);
      schemaText = text;
    }
    return start + schemaText.length;
  }

  private boolean hasName(byte[] name) {
    int start = scanner.stringStart;
    return Arrays.equals(
        scanner.stringBytes, start, start + scanner.stringLength, name, 0, name.length);
  }

  private static byte[] encodeName(String name) {
    return name.getBytes(StandardCharsets.US_ASCII);
  }
}
