package io.loglake.ingest.avro;

import io.loglake.ingest.json.ContainerSink;
import io.loglake.ingest.json.PaddedText;
import io.loglake.ingest.json.RecordDecoder;
import io.loglake.ingest.json.RecordLimits;
import io.loglake.ingest.json.ValueSink;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.UUID;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Decodes the records of one Avro schema. Not thread-safe. */
public final class AvroReader implements RecordDecoder {
  private static final int NANOS_PER_SECOND = 1_000_000_000;
  private static final long SECONDS_PER_DAY = 86_400;

  private final AvroType rootType;
  private byte[] bytes = {};
  private int end;
  private BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
  private RecordLimits limits = new RecordLimits();

  public AvroReader(AvroType rootType) {
    this.rootType = rootType;
  }

  @Override
  public void decodeRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException {
    this.bytes = bytes;
    this.end = end;
    this.limits = limits;
    decoder = DecoderFactory.get().binaryDecoder(bytes, start, end - start, decoder);
    readValue(rootType, row, 1);
    if (getPosition() != end) {
      throw new IOException("%d bytes follow the value".formatted(end - getPosition()));
    }
  }

  /** Handles the frequent types, and is small enough to be inlined. */
  private void readValue(AvroType declaredType, ValueSink sink, int depth) throws IOException {
    AvroType type =
        declaredType.kind == AvroType.Kind.UNION
            ? declaredType.children[readIndex(declaredType.children.length)]
            : declaredType;
    if (type.kind == AvroType.Kind.STRING) {
      int length = decoder.readInt();
      sink.acceptText(bytes, skipText(length), length);
    } else if (type.kind == AvroType.Kind.LONG || type.kind == AvroType.Kind.INT) {
      sink.acceptLong(decoder.readLong());
    } else if (type.kind == AvroType.Kind.NULL) {
      sink.acceptNull();
    } else {
      readOtherValue(type, sink, depth);
    }
  }

  private void readOtherValue(AvroType type, ValueSink sink, int depth) throws IOException {
    switch (type.kind) {
      case RECORD -> readRecord(type, sink, depth);
      case ARRAY -> readCollection(type, sink.startArray(), depth);
      case MAP -> readCollection(type, sink.startMap(), depth);
      case BOOLEAN -> sink.acceptBoolean(checkIndex(bytes[skipBytes(1)], 2) == 1);
      case FLOAT -> sink.acceptDouble(decoder.readFloat(), true);
      case DOUBLE -> sink.acceptDouble(decoder.readDouble(), false);
      case ENUM -> sink.acceptText(type.symbols[readIndex(type.symbols.length)]);
      case DATE -> sink.acceptDate(decoder.readInt());
      case TIME -> sink.acceptText(new PaddedText(readTime(type.unitsPerSecond)));
      case TIMESTAMP -> {
        long units = decoder.readLong();
        long seconds = Math.floorDiv(units, type.unitsPerSecond);
        int fraction = (int) (units - seconds * type.unitsPerSecond);
        sink.acceptTimestamp(seconds, fraction * (NANOS_PER_SECOND / type.unitsPerSecond));
      }
      case BINARY -> {
        int length = readLength(type);
        sink.acceptBinary(bytes, skipBytes(length), length);
      }
      case DECIMAL -> {
        int length = readLength(type);
        sink.acceptDecimal(bytes, skipBytes(length), length, type.decimalScale);
      }
      case UUID -> {
        ByteBuffer value = ByteBuffer.wrap(bytes, skipBytes(type.fixedLength), type.fixedLength);
        sink.acceptText(new PaddedText(new UUID(value.getLong(), value.getLong()).toString()));
      }
      default -> throw new IllegalStateException("Unexpected type: kind=" + type.kind);
    }
  }

  private void readRecord(AvroType type, ValueSink sink, int depth) throws IOException {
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
          int length = decoder.readInt();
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
    long count = decoder.readLong();
    if (count < 0) {
      // A negated count is followed by the block's length in bytes.
      decoder.readLong();
      count = -count;
    }
    limits.addValues(count, depth);
    return count;
  }

  private String readTime(int unitsPerSecond) throws IOException {
    long units = decoder.readLong();
    if (units < 0 || units >= SECONDS_PER_DAY * unitsPerSecond) {
      throw new IOException("a time of day is out of range: value=" + units);
    }
    return DateTimeFormatter.ISO_LOCAL_TIME.format(
        LocalTime.ofNanoOfDay(units * (NANOS_PER_SECOND / unitsPerSecond)));
  }

  private int readLength(AvroType type) throws IOException {
    return type.fixedLength < 0 ? decoder.readInt() : type.fixedLength;
  }

  private int readIndex(int count) throws IOException {
    return checkIndex(decoder.readInt(), count);
  }

  private static int checkIndex(int index, int count) throws IOException {
    if (index < 0 || index >= count) {
      throw new IOException(
          "a union, enum or boolean is out of range: index=" + index + ", count=" + count);
    }
    return index;
  }

  private int skipText(int length) throws IOException {
    int start = skipBytes(length);
    PaddedText.validateUtf8(bytes, start, length);
    return start;
  }

  /** Returns the position of the first skipped byte. */
  private int skipBytes(int length) throws IOException {
    int start = getPosition();
    if (length < 0 || length > end - start) {
      throw new EOFException();
    }
    decoder.skipFixed(length);
    return start;
  }

  private int getPosition() throws IOException {
    return end - decoder.inputStream().available();
  }
}
