package io.loglake.engine.value;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes batches for the network. The encoding describes its own vectors. Integers are packed by
 * their range, NULL flags are bits, and a dictionary keeps only the entries in use.
 */
public final class BatchCodec {
  private static final int FORMAT_VERSION = 1;

  private enum Tag {
    LONG,
    DOUBLE,
    BYTES,
    DICTIONARY,
    MAP,
    OBJECT,
    NULL,
    COMPACT_NUMERIC,
    NUMERIC,
    TEXT,
    LIST,
    INTERVAL
  }

  private static final Tag[] TAGS = Tag.values();

  private BatchCodec() {}

  public static byte[] encode(List<Batch> batches) {
    ByteWriter writer = createWriter(batches.size());
    batches.forEach(batch -> writeBatch(writer, batch));
    return writer.toByteArray();
  }

  /**
   * Like {@link #encode}, but returns null instead of more than {@code maxBytes}. For batches that
   * exceed that size in memory, it stops after the first one if their encoding would exceed it at
   * the same ratio.
   */
  public static byte @Nullable [] tryEncode(List<Batch> batches, int maxBytes) {
    long memoryBytes = batches.stream().mapToLong(Batch::getSizeBytes).sum();
    ByteWriter writer = createWriter(batches.size());
    for (int index = 0; index < batches.size(); index++) {
      if (index == 1
          && memoryBytes > maxBytes
          && memoryBytes * writer.getSizeBytes() > maxBytes * batches.getFirst().getSizeBytes()) {
        return null;
      }
      writeBatch(writer, batches.get(index));
    }
    return writer.getSizeBytes() <= maxBytes ? writer.toByteArray() : null;
  }

  private static ByteWriter createWriter(int batchCount) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(batchCount);
    return writer;
  }

  private static void writeBatch(ByteWriter writer, Batch batch) {
    writer.writeVarLong(batch.rowCount());
    writer.writeVarLong(batch.columns().size());
    batch.columns().forEach(column -> writeVector(writer, column, batch.rowCount()));
  }

  /** Decodes the remaining bytes of {@code buffer}. The batches do not refer to it. */
  public static List<Batch> decode(ByteBuffer buffer) {
    ByteReader reader = new ByteReader(buffer);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Unsupported batch encoding: version=%d, supportedVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    List<Batch> batches = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int rowCount = reader.readVarInt();
      ColumnVector[] columns = new ColumnVector[reader.readVarInt()];
      Arrays.setAll(columns, _ -> readVector(reader, rowCount));
      batches.add(new Batch(List.of(columns), rowCount));
    }
    return batches;
  }

  private static void writeVector(ByteWriter writer, ColumnVector vector, int size) {
    switch (vector) {
      case LongVector longs -> {
        writer.writeByte(Tag.LONG.ordinal());
        writeLongs(writer, longs.values(), longs.nulls(), size);
      }
      case DoubleVector doubles -> {
        writer.writeByte(Tag.DOUBLE.ordinal());
        long[] bits = new long[size];
        Arrays.setAll(bits, position -> Double.doubleToRawLongBits(doubles.values()[position]));
        writeLongs(writer, bits, doubles.nulls(), size);
      }
      case BytesVector bytes -> {
        writer.writeByte(Tag.BYTES.ordinal());
        writeNulls(writer, bytes.nulls(), size);
        writeOffsets(writer, bytes.offsets(), size);
        if (size > 0) {
          writer.writeBytes(
              bytes.bytes(), bytes.offsets()[0], bytes.offsets()[size] - bytes.offsets()[0]);
        }
      }
      case DictionaryVector encoded -> writeDictionary(writer, encoded, size);
      case MapVector maps -> {
        writer.writeByte(Tag.MAP.ordinal());
        writeNulls(writer, maps.nulls(), size);
        writeOffsets(writer, maps.offsets(), size);
        int[] entries = IntStream.range(maps.offsets()[0], maps.offsets()[size]).toArray();
        writeVector(writer, maps.keys().gather(entries, entries.length), entries.length);
        writeVector(writer, maps.values().gather(entries, entries.length), entries.length);
      }
      case ObjectVector objects -> {
        writer.writeByte(Tag.OBJECT.ordinal());
        for (int position = 0; position < size; position++) {
          writeObject(writer, objects.values()[position]);
        }
      }
    }
  }

  private static ColumnVector readVector(ByteReader reader, int size) {
    Tag tag = TAGS[reader.readByte()];
    if (tag == Tag.OBJECT) {
      return new ObjectVector(readObjects(reader, size), size);
    }
    if (tag == Tag.DICTIONARY) {
      long[] packedCodes = reader.readPackedLongs(size);
      int[] codes = new int[size];
      Arrays.setAll(codes, position -> (int) packedCodes[position]);
      return new DictionaryVector(
          codes, (BytesVector) readVector(reader, reader.readVarInt()), size);
    }
    boolean[] nulls = readNulls(reader, size);
    if (tag == Tag.LONG) {
      return new LongVector(readLongs(reader, nulls, size), nulls, size);
    }
    if (tag == Tag.DOUBLE) {
      return new DoubleVector(
          Arrays.stream(readLongs(reader, nulls, size))
              .mapToDouble(Double::longBitsToDouble)
              .toArray(),
          nulls,
          size);
    }
    long[] lengths = reader.readPackedLongs(size);
    int[] offsets = new int[size + 1];
    for (int position = 0; position < size; position++) {
      offsets[position + 1] = offsets[position] + (int) lengths[position];
    }
    return tag == Tag.BYTES
        ? new BytesVector(reader.readBytes(offsets[size]), offsets, nulls, size)
        : new MapVector(
            offsets,
            readVector(reader, offsets[size]),
            readVector(reader, offsets[size]),
            nulls,
            size);
  }

  private static void writeDictionary(ByteWriter writer, DictionaryVector vector, int size) {
    Int2IntOpenHashMap newCodes =
        new Int2IntOpenHashMap(Math.min(size, vector.dictionary().size()));
    IntArrayList usedCodes = new IntArrayList();
    long[] codes = new long[size];
    for (int position = 0; position < size; position++) {
      int code = vector.codes()[position];
      int newCode = code < 0 ? -1 : newCodes.getOrDefault(code, usedCodes.size());
      if (newCode == usedCodes.size()) {
        newCodes.put(code, newCode);
        usedCodes.add(code);
      }
      codes[position] = newCode;
    }
    writer.writeByte(Tag.DICTIONARY.ordinal());
    writer.writePackedLongs(codes, size);
    writer.writeVarLong(usedCodes.size());
    writeVector(
        writer,
        vector.dictionary().gather(usedCodes.elements(), usedCodes.size()),
        usedCodes.size());
  }

  private static void writeOffsets(ByteWriter writer, int[] offsets, int size) {
    long[] lengths = new long[size];
    for (int position = 0; position < size; position++) {
      lengths[position] = offsets[position + 1] - offsets[position];
    }
    writer.writePackedLongs(lengths, size);
  }

  private static void writeLongs(
      ByteWriter writer, long[] values, boolean @Nullable [] nulls, int size) {
    writeNulls(writer, nulls, size);
    if (nulls == null) {
      writer.writePackedLongs(values, size);
      return;
    }
    long[] presentValues = new long[size];
    int count = 0;
    for (int position = 0; position < size; position++) {
      presentValues[count] = values[position];
      count += nulls[position] ? 0 : 1;
    }
    writer.writeVarLong(count);
    writer.writePackedLongs(presentValues, count);
  }

  private static long[] readLongs(ByteReader reader, boolean @Nullable [] nulls, int size) {
    if (nulls == null) {
      return reader.readPackedLongs(size);
    }
    long[] presentValues = reader.readPackedLongs(reader.readVarInt());
    long[] values = new long[size];
    int count = 0;
    for (int position = 0; position < size; position++) {
      values[position] = nulls[position] ? 0 : presentValues[count++];
    }
    return values;
  }

  private static void writeNulls(ByteWriter writer, boolean @Nullable [] nulls, int size) {
    writer.writeByte(nulls == null ? 0 : 1);
    if (nulls != null) {
      byte[] bits = new byte[Math.ceilDiv(size, Byte.SIZE)];
      for (int position = 0; position < size; position++) {
        bits[position >> 3] |= (byte) ((nulls[position] ? 1 : 0) << (position & 7));
      }
      writer.writeBytes(bits, 0, bits.length);
    }
  }

  private static boolean @Nullable [] readNulls(ByteReader reader, int size) {
    if (reader.readByte() == 0) {
      return null;
    }
    byte[] bits = reader.readBytes(Math.ceilDiv(size, Byte.SIZE));
    boolean[] nulls = new boolean[size];
    for (int position = 0; position < size; position++) {
      nulls[position] = (bits[position >> 3] >> (position & 7) & 1) != 0;
    }
    return nulls;
  }

  static void writeObject(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(Tag.NULL.ordinal());
      case Interval interval -> {
        writer.writeByte(Tag.INTERVAL.ordinal());
        writer.writeSignedVarLong(interval.months());
        writer.writeSignedVarLong(interval.days());
        writer.writeSignedVarLong(interval.micros());
      }
      case BigDecimal number when Numbers.isCompact(number) -> {
        writer.writeByte(Tag.COMPACT_NUMERIC.ordinal());
        writer.writeSignedVarLong(Numbers.getUnscaledLong(number));
        writer.writeSignedVarLong(number.scale());
      }
      case BigDecimal number -> {
        writer.writeByte(Tag.NUMERIC.ordinal());
        writer.writeByteArray(number.unscaledValue().toByteArray());
        writer.writeSignedVarLong(number.scale());
      }
      case Long number -> {
        writer.writeByte(Tag.LONG.ordinal());
        writer.writeSignedVarLong(number);
      }
      case Double number -> {
        writer.writeByte(Tag.DOUBLE.ordinal());
        writer.writeLong(Double.doubleToRawLongBits(number));
      }
      case String text -> {
        writer.writeByte(Tag.TEXT.ordinal());
        writer.writeByteArray(text.getBytes(StandardCharsets.UTF_8));
      }
      case byte[] bytes -> {
        writer.writeByte(Tag.BYTES.ordinal());
        writer.writeByteArray(bytes);
      }
      case Map<?, ?> entries -> {
        writer.writeByte(Tag.MAP.ordinal());
        writer.writeVarLong(entries.size());
        entries.forEach(
            (key, entryValue) -> {
              writeObject(writer, key);
              writeObject(writer, entryValue);
            });
      }
      default -> {
        List<?> elements = (List<?>) value;
        writer.writeByte(Tag.LIST.ordinal());
        writer.writeVarLong(elements.size());
        elements.forEach(element -> writeObject(writer, element));
      }
    }
  }

  private static @Nullable Object[] readObjects(ByteReader reader, int count) {
    @Nullable Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      values[index] = readObject(reader);
    }
    return values;
  }

  static @Nullable Object readObject(ByteReader reader) {
    return switch (TAGS[reader.readByte()]) {
      case COMPACT_NUMERIC ->
          BigDecimal.valueOf(reader.readSignedVarLong(), (int) reader.readSignedVarLong());
      case NUMERIC ->
          new BigDecimal(new BigInteger(reader.readByteArray()), (int) reader.readSignedVarLong());
      case INTERVAL ->
          new Interval(
              (int) reader.readSignedVarLong(),
              (int) reader.readSignedVarLong(),
              reader.readSignedVarLong());
      case LONG -> reader.readSignedVarLong();
      case DOUBLE -> Double.longBitsToDouble(reader.readLong());
      case TEXT -> new String(reader.readByteArray(), StandardCharsets.UTF_8);
      case BYTES -> reader.readByteArray();
      case LIST -> Arrays.asList(readObjects(reader, reader.readVarInt()));
      case MAP -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          entries.put(readObject(reader), readObject(reader));
        }
        yield entries;
      }
      default -> null;
    };
  }
}
