package io.loglake.ingest.avro;

import io.loglake.ingest.json.ByteCursor;
import io.loglake.ingest.json.ContainerSink;
import io.loglake.ingest.json.PaddedText;
import io.loglake.ingest.json.RecordLimits;
import io.loglake.ingest.json.SchemaReader;
import io.loglake.ingest.json.ValueSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.UUID;

/** Decodes the records of one Avro schema. Not thread-safe. */
public final class AvroReader implements SchemaReader {
  private static final int NANOS_PER_SECOND = 1_000_000_000;
  private static final long SECONDS_PER_DAY = 86_400;

  private final AvroType rootType;
  private final ByteCursor input = new ByteCursor();
  private byte[] bytes = {};
  private RecordLimits limits = new RecordLimits();

  public AvroReader(AvroType rootType) {
    this.rootType = rootType;
  }

  @Override
  public void readRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException {
    this.bytes = bytes;
    this.limits = limits;
    input.reset(bytes, start, end);
    readValue(rootType, row, 1);
    if (input.getPosition() != end) {
      throw new IOException("%d bytes follow the value".formatted(end - input.getPosition()));
    }
  }

  /** Handles the frequent types, and is small enough to be inlined. */
  private void readValue(AvroType declaredType, ValueSink sink, int depth) throws IOException {
    AvroType type =
        declaredType.kind == AvroType.Kind.UNION
            ? declaredType.children[readIndex(declaredType.children.length)]
            : declaredType;
    if (type.kind == AvroType.Kind.STRING) {
      int length = readInt();
      sink.acceptText(bytes, skipText(length), length);
    } else if (type.kind == AvroType.Kind.LONG || type.kind == AvroType.Kind.INT) {
      sink.acceptLong(readLong());
    } else if (type.kind == AvroType.Kind.NULL) {
      sink.acceptNull();
    } else {
      readOtherValue(type, sink, depth);
    }
  }

  private void readOtherValue(AvroType type, ValueSink sink, int depth) throws IOException {
    switch (type.kind) {
      case RECORD -> readFields(type, sink, depth);
      case ARRAY -> readCollection(type, sink.startArray(), depth);
      case MAP -> readCollection(type, sink.startMap(), depth);
      case BOOLEAN -> sink.acceptBoolean(checkIndex(bytes[input.skipBytes(1)], 2) == 1);
      case FLOAT -> sink.acceptDouble(Float.intBitsToFloat(input.readFixed32()), true);
      case DOUBLE -> sink.acceptDouble(Double.longBitsToDouble(input.readFixed64()), false);
      case ENUM -> sink.acceptText(type.symbols[readIndex(type.symbols.length)]);
      case DATE -> sink.acceptDate(readInt());
      case TIME -> sink.acceptText(new PaddedText(readTime(type.unitsPerSecond)));
      case TIMESTAMP -> {
        long units = readLong();
        long seconds = Math.floorDiv(units, type.unitsPerSecond);
        int fraction = (int) (units - seconds * type.unitsPerSecond);
        sink.acceptTimestamp(seconds, fraction * (NANOS_PER_SECOND / type.unitsPerSecond));
      }
      case BINARY -> {
        int length = readLength(type);
        sink.acceptBinary(bytes, input.skipBytes(length), length);
      }
      case DECIMAL -> {
        int length = readLength(type);
        sink.acceptDecimal(bytes, input.skipBytes(length), length, type.decimalScale);
      }
      case BIG_DECIMAL -> readBigDecimal(sink);
      case UUID -> {
        ByteBuffer value =
            ByteBuffer.wrap(bytes, input.skipBytes(type.fixedLength), type.fixedLength);
        sink.acceptText(new PaddedText(new UUID(value.getLong(), value.getLong()).toString()));
      }
      default -> throw new IllegalStateException("Unexpected type: kind=" + type.kind);
    }
  }

  private void readBigDecimal(ValueSink sink) throws IOException {
    int outerLength = readInt();
    int outerStart = input.getPosition();
    int length = readInt();
    int start = input.skipBytes(length);
    int scale = readInt();
    if (input.getPosition() - outerStart != outerLength) {
      throw new IOException("a big-decimal has a wrong length: length=" + outerLength);
    }
    sink.acceptDecimal(bytes, start, length, scale);
  }

  private void readFields(AvroType type, ValueSink sink, int depth) throws IOException {
    AvroType[] fieldTypes = type.children;
    limits.addValues(fieldTypes.length, depth);
    ContainerSink fields = sink.startObject(type.fields);
    for (int index = 0; index < fieldTypes.length; index++) {
      readValue(fieldTypes[index], fields.selectIndex(index), depth + 1);
    }
    fields.finishContainer();
  }

  private void readCollection(AvroType type, ContainerSink members, int depth) throws IOException {
    int index = 0;
    for (long count = readBlockCount(depth); count > 0; count = readBlockCount(depth)) {
      for (long endIndex = index + count; index < endIndex; index++) {
        ValueSink member;
        if (type.kind == AvroType.Kind.MAP) {
          int length = readInt();
          member = members.selectKey(bytes, skipText(length), length);
        } else {
          member = members.selectIndex(index);
        }
        readValue(type.children[0], member, depth + 1);
      }
    }
    members.finishContainer();
  }

  private long readBlockCount(int depth) throws IOException {
    long count = readLong();
    if (count < 0) {
      // A negated count is followed by the block's length in bytes.
      readLong();
      count = -count;
    }
    limits.addValues(count, depth);
    return count;
  }

  private String readTime(int unitsPerSecond) throws IOException {
    long units = readLong();
    if (units < 0 || units >= SECONDS_PER_DAY * unitsPerSecond) {
      throw new IOException("a time of day is out of range: value=" + units);
    }
    return DateTimeFormatter.ISO_LOCAL_TIME.format(
        LocalTime.ofNanoOfDay(units * (NANOS_PER_SECOND / unitsPerSecond)));
  }

  private int readLength(AvroType type) throws IOException {
    return type.fixedLength < 0 ? readInt() : type.fixedLength;
  }

  private int readIndex(int count) throws IOException {
    return checkIndex(readInt(), count);
  }

  private static int checkIndex(int index, int count) throws IOException {
    if (index < 0 || index >= count) {
      throw new IOException(
          "a union, enum or boolean is out of range: index=" + index + ", count=" + count);
    }
    return index;
  }

  private int skipText(int length) throws IOException {
    int start = input.skipBytes(length);
    PaddedText.validateUtf8(bytes, start, length);
    return start;
  }

  private long readLong() throws IOException {
    return decodeZigZag(input.readVarint());
  }

  private int readInt() throws IOException {
    long value = decodeZigZag(input.readShortVarint());
    if (value != (int) value) {
      throw new IOException("an int has over 32 bits");
    }
    return (int) value;
  }

  private static long decodeZigZag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
