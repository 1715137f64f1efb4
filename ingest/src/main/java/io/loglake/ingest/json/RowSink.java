package io.loglake.ingest.json;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Fills one row from each record of a {@link RecordDecoder}. */
final class RowSink extends ValueSink {
  private final RecordDecoder decoder;
  private final SinkContext context;
  private final FieldNames fieldNames;
  private final String unmatchedRecordReason;
  private final ObjectSink objectSink = new ObjectSink(this::matchNames);
  private boolean isObject;

  RowSink(
      RecordDecoder decoder,
      SinkContext context,
      FieldNames fieldNames,
      String unmatchedRecordReason) {
    this.decoder = decoder;
    this.context = context;
    this.fieldNames = fieldNames;
    this.unmatchedRecordReason = unmatchedRecordReason;
  }

  /** Returns the bytes of text that the row may hold beyond the record's own. */
  int readRecord(byte[] bytes, int start, int length, int row) {
    context.row = row;
    context.limits.reset();
    isObject = false;
    int paddedEnd = start + length + JsonScanner.PADDING_BYTES;
    try {
      if (paddedEnd <= bytes.length) {
        decoder.decodeRecord(bytes, start, start + length, this, context.limits);
      } else {
        decoder.decodeRecord(
            Arrays.copyOfRange(bytes, start, paddedEnd), 0, length, this, context.limits);
      }
    } catch (IOException exception) {
      context.discardGeneratedText();
      throw new InvalidRecordException(
          "Record does not match its schema: "
              + (exception instanceof EOFException
                  ? "unexpected end of the record"
                  : exception.getMessage()));
    } catch (InvalidRecordException exception) {
      context.discardGeneratedText();
      throw exception;
    }
    if (!isObject) {
      throw new InvalidRecordException("Record value is not a record or message with fields");
    }
    return context.limits.getTextBytes();
  }

  @Override
  public ContainerSink startObject(FieldList fields) {
    isObject = true;
    return objectSink.bindFields(fields);
  }

  private ValueSink[] matchNames(List<String> names) {
    Map<Integer, ColumnBuffer> columnsByIndex = fieldNames.matchColumns(names);
    ValueSink[] sinks = new ValueSink[names.size()];
    for (int index = 0; index < sinks.length; index++) {
      sinks[index] =
          PathSink.createSink(
              context, columnsByIndex.get(index), fieldNames.findPaths(names.get(index)));
    }
    if (sinks.length > 0 && Arrays.stream(sinks).allMatch(DISCARDING::equals)) {
      throw new InvalidRecordException(unmatchedRecordReason);
    }
    return sinks;
  }
}
