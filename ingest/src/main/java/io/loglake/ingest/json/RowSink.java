package io.loglake.ingest.json;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Fills one row from each record of a {@link SchemaReader}. */
final class RowSink extends ValueSink {
  private final SinkContext context;
  private final FieldNames fieldNames;
  private final String unmatchedRecordReason;
  private final ObjectSink objectSink = new ObjectSink(this::matchNames);
  private boolean isObject;

  RowSink(SinkContext context, FieldNames fieldNames, String unmatchedRecordReason) {
    this.context = context;
    this.fieldNames = fieldNames;
    this.unmatchedRecordReason = unmatchedRecordReason;
  }

  /** Returns the bytes of text that the row may hold beyond the record's own. */
  int readRecord(SchemaReader reader, byte[] bytes, int start, int end, int row) {
    context.row = row;
    context.recordNumber++;
    context.limits.reset();
    isObject = false;
    int paddedEnd = end + JsonScanner.PADDING_BYTES;
    try {
      if (paddedEnd <= bytes.length) {
        reader.readRecord(bytes, start, end, this, context.limits);
      } else {
        reader.readRecord(
            Arrays.copyOfRange(bytes, start, paddedEnd), 0, end - start, this, context.limits);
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
    List<FieldNames.Field> fields = names.stream().map(fieldNames::matchName).toList();
    Multiset<ColumnBuffer> columns = HashMultiset.create();
    fields.stream().flatMap(field -> Stream.ofNullable(field.column)).forEach(columns::add);
    ValueSink[] sinks =
        fields.stream()
            .map(
                field ->
                    field.column != null && columns.count(field.column) > 1
                        ? new CompetingSink(context, field.column, field)
                        : PathSink.createSink(context, field.column, field.paths))
            .toArray(ValueSink[]::new);
    if (sinks.length > 0 && Arrays.stream(sinks).allMatch(DISCARDING::equals)) {
      throw new InvalidRecordException(unmatchedRecordReason);
    }
    return sinks;
  }
}
