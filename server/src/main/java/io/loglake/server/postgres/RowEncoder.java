package io.loglake.server.postgres;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.loglake.core.type.DataType;
import io.loglake.core.type.PostgresType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ValueText;
import io.loglake.sql.SqlSession;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a result's RowDescription and DataRow messages, each column in text or binary format. */
final class RowEncoder {

  private static final int MAX_INTEGER_LENGTH = Long.toString(Long.MIN_VALUE).length();

  private final List<SqlSession.ResultColumn> columns;
  private final boolean[] isBinary;
  private final ZoneId zone;
  private final byte[] digits = new byte[MAX_INTEGER_LENGTH];

  RowEncoder(List<SqlSession.ResultColumn> columns, boolean[] isBinary, ZoneId zone) {
    this.zone = zone;
    this.columns = columns;
    this.isBinary = isBinary;
  }

  void writeDescription(BackendWriter writer) {
    if (columns.isEmpty()) {
      writer.writeMessage('n');
      return;
    }
    writer.writeMessage(
        'T',
        output -> {
          output.writeShort(columns.size());
          for (int index = 0; index < columns.size(); index++) {
            DataType type = columns.get(index).type();
            BackendWriter.writeString(output, columns.get(index).name())
                .writeInt(0)
                .writeShort(0)
                .writeInt(PostgresType.getOid(type))
                .writeShort(
                    type.kind() == TypeKind.ARRAY ? -1 : PostgresType.of(type).getLengthBytes())
                .writeInt(PostgresType.getModifier(type))
                .writeShort(isBinary[index] ? 1 : 0);
          }
        });
  }

  void writeRow(BackendWriter writer, Batch batch, int position) {
    writer.writeRowMessage('D', output -> writeFields(output, batch, position));
  }

  /** Writes the field count and the fields, which is also a row of binary COPY. */
  void writeFields(ByteBuf output, Batch batch, int position) {
    output.writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ColumnVector vector = batch.getColumn(index);
      DataType type = columns.get(index).type();
      boolean isVerbatim = isBinary[index] || type.kind() == TypeKind.VARCHAR;
      if (vector.isNull(position)) {
        output.writeInt(-1);
      } else if (type.domain() != null) {
        writeValue(output, Vectors.getValue(vector, type, position), type, isBinary[index]);
      } else if (vector instanceof DictionaryVector encoded && isVerbatim) {
        copyValue(output, encoded.dictionary(), encoded.codes()[position]);
      } else if (vector instanceof BytesVector bytes && isVerbatim) {
        copyValue(output, bytes, position);
      } else if (vector instanceof LongVector longs
          && !isBinary[index]
          && (type.kind() == TypeKind.BIGINT || type.kind() == TypeKind.INTEGER)) {
        int length = NumberOutput.outputLong(longs.values()[position], digits, 0);
        output.writeInt(length).writeBytes(digits, 0, length);
      } else {
        writeValue(output, Vectors.getValue(vector, type, position), type, isBinary[index]);
      }
    }
  }

  private static void copyValue(ByteBuf output, BytesVector vector, int position) {
    int length = vector.getLength(position);
    output.writeInt(length).writeBytes(vector.bytes(), vector.offsets()[position], length);
  }

  private void writeValue(ByteBuf output, @Nullable Object value, DataType type, boolean isBinary) {
    int start = output.writerIndex();
    output.writeInt(-1);
    if (value != null) {
      if (isBinary) {
        writeBinaryValue(output, value, type);
      } else {
        output.writeBytes(ValueText.format(value, type, zone).getBytes(StandardCharsets.UTF_8));
      }
      output.setInt(start, output.writerIndex() - start - 4);
    }
  }

  private static void writeOid(ByteBuf output, long oid) {
    if (oid >>> Integer.SIZE != 0) {
      throw Numbers.createOverflowError(DataType.OID);
    }
    output.writeInt((int) oid);
  }

  private void writeBinaryValue(ByteBuf output, Object value, DataType type) {
    switch (type.kind()) {
      case BOOLEAN -> output.writeBoolean((Long) value != 0);
      case INTEGER -> output.writeInt(((Long) value).intValue());
      case BIGINT -> {
        if (type.equals(DataType.OID)) {
          writeOid(output, (Long) value);
        } else {
          output.writeLong((Long) value);
        }
      }
      case DOUBLE -> {
        if (type.equals(DataType.REAL)) {
          output.writeFloat(((Double) value).floatValue());
        } else {
          output.writeDouble((Double) value);
        }
      }
      case DECIMAL ->
          BinaryNumeric.writeValue(output, BigDecimal.valueOf((Long) value, type.scale()));
      case NUMERIC -> BinaryNumeric.writeValue(output, (BigDecimal) value);
      case VARCHAR, MAP ->
          ByteBufUtil.writeUtf8(
              type.equals(DataType.JSONB)
                  ? output.writeByte(ParameterDecoder.JSONB_VERSION)
                  : output,
              ValueText.format(value, type, zone));
      case BINARY -> output.writeBytes((byte[]) value);
      case DATE -> output.writeInt(Math.toIntExact((Long) value - Timestamps.POSTGRES_EPOCH_DAY));
      case TIMESTAMP ->
          output.writeLong(
              (Long) value * Timestamps.getUnitMicros(type) - Timestamps.POSTGRES_EPOCH_MICROS);
      case INTERVAL -> {
        Interval interval = (Interval) value;
        output.writeLong(interval.micros()).writeInt(interval.days()).writeInt(interval.months());
      }
      case ARRAY -> {
        List<?> elements = (List<?>) value;
        DataType elementType = Objects.requireNonNull(type.elementType());
        output
            .writeInt(elements.isEmpty() ? 0 : 1)
            .writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0)
            .writeInt(PostgresType.getOid(elementType));
        if (!elements.isEmpty()) {
          output.writeInt(elements.size()).writeInt(1);
        }
        elements.forEach(element -> writeValue(output, element, elementType, true));
      }
    }
  }
}
