package io.loglake.ingest.protobuf;

import static io.loglake.ingest.protobuf.FieldSlots.getFirstOccurrence;
import static io.loglake.ingest.protobuf.FieldSlots.getLength;
import static io.loglake.ingest.protobuf.FieldSlots.getStart;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor.Type;
import com.google.protobuf.WireFormat;
import io.loglake.ingest.json.ByteCursor;
import io.loglake.ingest.json.ContainerSink;
import io.loglake.ingest.json.PaddedText;
import io.loglake.ingest.json.RecordLimits;
import io.loglake.ingest.json.SchemaReader;
import io.loglake.ingest.json.ValueSink;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Objects;

/** Decodes the message indexes and the message of one schema's records. Not thread-safe. */
public final class ProtobufReader implements SchemaReader {
  private static final int MAX_YEAR = 9999;
  private static final int TEXT_KEY_TAG = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int TEXT_VALUE_TAG = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private final ProtobufSchema schema;
  private final FieldSlots slots = new FieldSlots();
  private final ByteCursor input = new ByteCursor();
  private byte[] bytes = {};
  private RecordLimits limits = new RecordLimits();

  public ProtobufReader(ProtobufSchema schema) {
    this.schema = schema;
  }

  @Override
  public void readRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException {
    this.bytes = bytes;
    this.limits = limits;
    input.reset(bytes, start, end);
    MessageType type = MessageSelector.selectType(schema, input, bytes, end, limits);
    int messageStart = input.getPosition();
    try {
      readMessage(type, FieldSlots.createRange(messageStart, end - messageStart), row, 1);
    } finally {
      slots.clear();
    }
  }

  private int pushFrame(MessageType type, int depth) {
    limits.addValues(type.slotCount, depth);
    return slots.pushFrame(type);
  }

  private void readMessage(MessageType type, long range, ValueSink sink, int depth)
      throws IOException {
    int frame = pushFrame(type, depth);
    slots.scanFields(type, frame, bytes, range);
    emitMessage(type, frame, sink, depth);
    slots.popFrame(frame);
  }

  private void emitMessage(MessageType type, int frame, ValueSink sink, int depth)
      throws IOException {
    if (type.kind != MessageType.Kind.OBJECT && tryEmitWellKnownType(type, frame, sink, depth)) {
      return;
    }
    ContainerSink members = sink.startObject(type.fieldList);
    MessageField[] fields = type.fields;
    for (int index = 0; index < fields.length; index++) {
      MessageField field = fields[index];
      if (slots.isSet(frame + index) || !field.hasPresence) {
        emitField(field, slots.getValue(frame + index), members.selectIndex(index), depth + 1);
      }
    }
    members.finishContainer();
  }

  /** Returns false for an invalid time or a partial date, which then is an ordinary object. */
  private boolean tryEmitWellKnownType(MessageType type, int frame, ValueSink sink, int depth)
      throws IOException {
    switch (type.kind) {
      case WRAPPER -> emitField(type.fields[0], slots.getValue(frame), sink, depth + 1);
      case VARIANT -> emitVariant(type, frame, sink, depth);
      case TIMESTAMP -> {
        long seconds = slots.getValue(frame);
        int nanos = (int) slots.getValue(frame + 1);
        if (seconds < Instant.MIN.getEpochSecond()
            || seconds > Instant.MAX.getEpochSecond()
            || nanos < 0
            || nanos > Instant.MAX.getNano()) {
          return false;
        }
        sink.acceptTimestamp(seconds, nanos);
      }
      case DATE -> {
        int year = (int) slots.getValue(frame);
        int month = (int) slots.getValue(frame + 1);
        int day = (int) slots.getValue(frame + 2);
        if (year < 1
            || year > MAX_YEAR
            || month < 1
            || month > 12
            || !YearMonth.of(year, month).isValidDay(day)) {
          return false;
        }
        sink.acceptDate((int) LocalDate.of(year, month, day).toEpochDay());
      }
      case DECIMAL -> {
        long range = slots.getValue(frame);
        sink.acceptDecimal(
            bytes, getStart(range), getLength(range), (int) slots.getValue(frame + 2));
      }
      case OBJECT -> {
        return false;
      }
    }
    return true;
  }

  private void emitVariant(MessageType type, int frame, ValueSink sink, int depth)
      throws IOException {
    // The first field is null_value.
    for (int index = 1; index < type.fields.length; index++) {
      if (slots.isSet(frame + index)) {
        emitField(type.fields[index], slots.getValue(frame + index), sink, depth + 1);
        return;
      }
    }
    sink.acceptNull();
  }

  /** {@code value} is the content of the field's slot. */
  private void emitField(MessageField field, long value, ValueSink sink, int depth)
      throws IOException {
    if (!field.isMerged) {
      emitScalar(field, value, sink);
    } else if (field.isMap) {
      emitMap(Objects.requireNonNull(field.messageType), value, sink.startMap(), depth);
    } else if (field.isRepeated) {
      emitArray(field, value, sink.startArray(), depth);
    } else {
      emitMergedMessage(Objects.requireNonNull(field.messageType), value, sink, depth);
    }
  }

  private void emitMergedMessage(MessageType type, long list, ValueSink sink, int depth)
      throws IOException {
    int frame = pushFrame(type, depth);
    for (int next = getFirstOccurrence(list); next != 0; next = slots.getNextOccurrence(next)) {
      slots.scanFields(type, frame, bytes, slots.getRange(next));
    }
    emitMessage(type, frame, sink, depth);
    slots.popFrame(frame);
  }

  private void emitMap(MessageType entryType, long list, ContainerSink entries, int depth)
      throws IOException {
    Type keyType = entryType.fields[0].type;
    boolean hasTextEntries = keyType == Type.STRING && entryType.fields[1].type == Type.STRING;
    for (int next = getFirstOccurrence(list); next != 0; next = slots.getNextOccurrence(next)) {
      if (hasTextEntries && tryEmitTextEntry(slots.getRange(next), entries)) {
        continue;
      }
      int frame = pushFrame(entryType, depth);
      slots.scanFields(entryType, frame, bytes, slots.getRange(next));
      long key = slots.getValue(frame);
      ValueSink sink;
      if (keyType == Type.STRING) {
        PaddedText.validateUtf8(bytes, getStart(key), getLength(key));
        sink = entries.selectKey(bytes, getStart(key), getLength(key));
      } else {
        String text = formatKey(keyType, key);
        limits.addTextBytes(text.length());
        sink = entries.selectKey(text);
      }
      emitField(entryType.fields[1], slots.getValue(frame + 1), sink, depth + 1);
      slots.popFrame(frame);
    }
    entries.finishContainer();
  }

  /** Handles the usual encoding: the key, then the value, each with a one-byte length. */
  private boolean tryEmitTextEntry(long range, ContainerSink entries) throws IOException {
    int start = getStart(range);
    int keyLength = bytes[start + 1];
    int valueStart = start + keyLength + 4;
    int valueLength = FieldSlots.getEnd(range) - valueStart;
    if ((keyLength | valueLength) < 0
        || bytes[start] != TEXT_KEY_TAG
        || bytes[valueStart - 2] != TEXT_VALUE_TAG
        || bytes[valueStart - 1] != valueLength) {
      return false;
    }
    // The tags and lengths are ASCII, so this validates both strings.
    PaddedText.validateUtf8(bytes, start, getLength(range));
    entries.selectKey(bytes, start + 2, keyLength).acceptText(bytes, valueStart, valueLength);
    return true;
  }

  private void emitArray(MessageField field, long list, ContainerSink elements, int depth)
      throws IOException {
    int count = 0;
    for (int next = getFirstOccurrence(list); next != 0; next = slots.getNextOccurrence(next)) {
      long range = slots.getRange(next);
      if (field.messageType != null) {
        readMessage(field.messageType, range, elements.selectIndex(count++), depth + 1);
      } else if (field.wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        emitScalar(field, range, elements.selectIndex(count++));
      } else {
        input.reset(bytes, getStart(range), FieldSlots.getEnd(range));
        while (input.hasRemaining()) {
          long value = FieldSlots.readValue(input, field.wireType);
          emitScalar(field, value, elements.selectIndex(count++));
        }
      }
    }
    limits.addValues(count, depth);
    elements.finishContainer();
  }

  /** Handles the frequent types, and is small enough to be inlined. */
  private void emitScalar(MessageField field, long value, ValueSink sink) throws IOException {
    if (field.type == Type.STRING) {
      PaddedText.validateUtf8(bytes, getStart(value), getLength(value));
      sink.acceptText(bytes, getStart(value), getLength(value));
    } else if (field.type == Type.INT64 || field.type == Type.INT32) {
      sink.acceptLong(field.type == Type.INT32 ? (int) value : value);
    } else {
      emitOtherScalar(field, value, sink);
    }
  }

  private void emitOtherScalar(MessageField field, long value, ValueSink sink) throws IOException {
    switch (field.type) {
      case BOOL -> sink.acceptBoolean(value != 0);
      case DOUBLE -> sink.acceptDouble(Double.longBitsToDouble(value), false);
      case FLOAT -> sink.acceptDouble(Float.intBitsToFloat((int) value), true);
      case BYTES -> sink.acceptBinary(bytes, getStart(value), getLength(value));
      case ENUM -> {
        if (field.enumNames.get((int) value) instanceof PaddedText name) {
          sink.acceptText(name);
        } else {
          sink.acceptLong((int) value);
        }
      }
      case UINT64, FIXED64 -> {
        if (value < 0) {
          sink.acceptNumber(new BigDecimal(Long.toUnsignedString(value)));
        } else {
          sink.acceptLong(value);
        }
      }
      default -> sink.acceptLong(decodeInteger(field.type, value));
    }
  }

  private static String formatKey(Type type, long value) {
    return switch (type) {
      case BOOL -> Boolean.toString(value != 0);
      case UINT64, FIXED64 -> Long.toUnsignedString(value);
      default -> Long.toString(decodeInteger(type, value));
    };
  }

  private static long decodeInteger(Type type, long value) {
    return switch (type) {
      case INT32, SFIXED32 -> (int) value;
      case UINT32, FIXED32 -> Integer.toUnsignedLong((int) value);
      case SINT32 -> CodedInputStream.decodeZigZag32((int) value);
      case SINT64 -> CodedInputStream.decodeZigZag64(value);
      default -> value;
    };
  }
}
