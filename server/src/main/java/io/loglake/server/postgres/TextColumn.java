package io.loglake.server.postgres;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.TemporalText;
import io.loglake.engine.value.ValueText;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the text of {@link ValueText} for one vector. For stored types it boxes no value, and
 * makes no virtual call. Not thread-safe.
 */
final class TextColumn {
  /** Also covers a sign, 19 digits and a point. */
  private static final int MAX_LONG_BACKED_BYTES = TemporalText.MAX_FORMATTED_BYTES;

  /** Two quotes, a colon, "null" or two more quotes, and a comma. */
  private static final int MAX_ENTRY_SYNTAX_BYTES = 8;

  private static final byte[] JSON_NULL = "null".getBytes(StandardCharsets.US_ASCII);

  private final ColumnVector vector;
  private final DataType type;
  private final ZoneId zone;
  private boolean @Nullable [] nulls;
  private long @Nullable [] longs;
  private int @Nullable [] codes;
  private @Nullable BytesVector texts;
  private @Nullable MapEntries maps;

  private record MapEntries(MapVector vector, TextColumn keys, TextColumn values) {}

  TextColumn(ColumnVector vector, DataType type, ZoneId zone) {
    this.vector = vector;
    this.type = type;
    this.zone = zone;
    boolean isText = type.kind() == TypeKind.VARCHAR;
    switch (vector) {
      case LongVector source -> {
        nulls = source.nulls();
        longs = source.values();
      }
      case BytesVector source -> {
        nulls = source.nulls();
        texts = isText ? source : null;
      }
      case DictionaryVector source -> {
        codes = source.codes();
        texts = isText ? source.dictionary() : null;
      }
      case MapVector source -> {
        nulls = source.nulls();
        maps =
            new MapEntries(
                source,
                new TextColumn(source.keys(), DataType.VARCHAR, zone),
                new TextColumn(source.values(), DataType.VARCHAR, zone));
      }
      case DoubleVector source -> nulls = source.nulls();
      case ObjectVector _ -> {}
    }
  }

  boolean isNull(int position) {
    return nulls != null
        ? nulls[position]
        : codes != null
            ? codes[position] < 0
            : vector instanceof ObjectVector objects && objects.isNull(position);
  }

  boolean isLongBacked() {
    return longs != null;
  }

  /**
   * Writes a value that is not NULL into the array of {@code output} from {@code start}, and
   * returns its end. The array may be replaced, and has room for one more byte. The caller sets the
   * writer index.
   */
  int writeValue(int position, ByteBuf output, int start) {
    if (longs != null) {
      return writeLong(
          longs[position], reserveBytes(output, start, MAX_LONG_BACKED_BYTES + 1), start);
    }
    if (texts != null) {
      return copyText(position, reserveBytes(output, start, getTextLength(position) + 1), start);
    }
    int mapEnd = maps == null ? -1 : tryWritePlainMap(maps, position, output, start);
    if (mapEnd >= 0) {
      return mapEnd;
    }
    byte[] text =
        ValueText.format(
                Objects.requireNonNull(Vectors.getValue(vector, type, position)), type, zone)
            .getBytes(StandardCharsets.UTF_8);
    System.arraycopy(text, 0, reserveBytes(output, start, text.length + 1), start, text.length);
    return start + text.length;
  }

  /** Returns the array of {@code output}, with room for {@code length} bytes from {@code start}. */
  static byte[] reserveBytes(ByteBuf output, int start, int length) {
    byte[] array = output.array();
    return length <= array.length - start
        ? array
        : output.writerIndex(start).ensureWritable(length).array();
  }

  private int getTextLength(int position) {
    return Objects.requireNonNull(texts).getLength(codes == null ? position : codes[position]);
  }

  private int copyText(int position, byte[] text, int start) {
    BytesVector source = Objects.requireNonNull(texts);
    int index = codes == null ? position : codes[position];
    System.arraycopy(source.bytes(), source.offsets()[index], text, start, source.getLength(index));
    return start + source.getLength(index);
  }

  private int writeLong(long value, byte[] text, int start) {
    TypeKind kind = type.kind();
    if (kind == TypeKind.TIMESTAMP || kind == TypeKind.DATE) {
      return TemporalText.writeText(value, type, zone, text, start);
    }
    if (kind == TypeKind.BOOLEAN) {
      text[start] = (byte) (value != 0 ? 't' : 'f');
      return start + 1;
    }
    return type.scale() == 0
        ? NumberOutput.outputLong(value, text, start)
        : writeDecimal(value, type.scale(), text, start);
  }

  private static int writeDecimal(long unscaledValue, int scale, byte[] text, int start) {
    long one = Numbers.getPowerOfTen(scale);
    text[start] = '-';
    int pointIndex =
        NumberOutput.outputLong(
            Math.abs(unscaledValue / one), text, unscaledValue < 0 ? start + 1 : start);
    // The point replaces a leading 1, which keeps the zeros that follow it.
    int end = NumberOutput.outputLong(one + Math.abs(unscaledValue % one), text, pointIndex);
    text[pointIndex] = '.';
    return end;
  }

  /** Returns -1 if a key or a value needs an escape. */
  private static int tryWritePlainMap(MapEntries maps, int position, ByteBuf output, int start) {
    int firstEntry = maps.vector.offsets()[position];
    int endEntry = maps.vector.offsets()[position + 1];
    byte[] text = reserveBytes(output, start, "{}".length() + 1);
    text[start] = '{';
    int end = firstEntry == endEntry ? start + 2 : start + 1;
    for (int entry = firstEntry; entry < endEntry; entry++) {
      int textBytes =
          maps.keys.getTextLength(entry)
              + (maps.values.isNull(entry) ? 0 : maps.values.getTextLength(entry));
      text = reserveBytes(output, end, textBytes + MAX_ENTRY_SYNTAX_BYTES + 1);
      end = maps.keys.tryWritePlainString(entry, ':', text, end);
      end = end < 0 ? end : maps.values.tryWritePlainString(entry, ',', text, end);
      if (end < 0) {
        return end;
      }
    }
    text[end - 1] = '}';
    return end;
  }

  /** Writes a JSON string or null, and then {@code suffix}. Returns -1 if it needs an escape. */
  private int tryWritePlainString(int position, char suffix, byte[] text, int start) {
    int end;
    if (isNull(position)) {
      System.arraycopy(JSON_NULL, 0, text, start, JSON_NULL.length);
      end = start + JSON_NULL.length;
    } else {
      text[start] = '"';
      end = copyText(position, text, start + 1);
      for (int offset = start + 1; offset < end; offset++) {
        if ((text[offset] & 0xFF) < ' ' || text[offset] == '"' || text[offset] == '\\') {
          return -1;
        }
      }
      text[end++] = '"';
    }
    text[end] = (byte) suffix;
    return end + 1;
  }
}
