package io.loglake.ingest.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Writes a value as JSON text. Subclasses convert that text by the rules for JSON records, and
 * bypass it for the values that need no conversion.
 */
class JsonSink extends ValueSink {
  final SinkContext context;

  JsonSink(SinkContext context) {
    this.context = context;
  }

  /** Called when the text of this sink's value is complete. */
  void finishValue() throws IOException {}

  @Override
  public void acceptNull() throws IOException {
    context.getGenerator().writeNull();
    finishValue();
  }

  @Override
  public void acceptBoolean(boolean value) throws IOException {
    context.getGenerator().writeBoolean(value);
    finishValue();
  }

  @Override
  public void acceptLong(long value) throws IOException {
    context.getGenerator().writeNumber(value);
    finishValue();
  }

  @Override
  public void acceptDouble(double value, boolean isSinglePrecision) throws IOException {
    String text = JsonNumbers.formatFloat(value, isSinglePrecision);
    if (Double.isFinite(value)) {
      context.getGenerator().writeNumber(text);
    } else {
      context.getGenerator().writeString(text);
    }
    finishValue();
  }

  @Override
  public void acceptNumber(BigDecimal value) throws IOException {
    context.getGenerator().writeNumber(value.toPlainString());
    finishValue();
  }

  @Override
  void acceptDecimal(long unscaled, int scale) throws IOException {
    acceptNumber(BigDecimal.valueOf(unscaled, scale));
  }

  @Override
  public void acceptDate(int epochDay) throws IOException {
    context.getGenerator().writeString(LocalDate.ofEpochDay(epochDay).toString());
    finishValue();
  }

  @Override
  public void acceptTimestamp(long epochSecond, int nanoOfSecond) throws IOException {
    context.getGenerator().writeString(Instant.ofEpochSecond(epochSecond, nanoOfSecond).toString());
    finishValue();
  }

  @Override
  public void acceptText(byte[] bytes, int start, int length) throws IOException {
    context.getGenerator().writeUTF8String(bytes, start, length);
    finishValue();
  }

  @Override
  public final void acceptText(PaddedText text) throws IOException {
    context.limits.addTextBytes(text.length);
    acceptText(text.bytes, 0, text.length);
  }

  @Override
  public void acceptBinary(byte[] bytes, int start, int length) throws IOException {
    context.getGenerator().writeBinary(bytes, start, length);
    finishValue();
  }

  @Override
  public ContainerSink startObject(FieldList fields) throws IOException {
    context.getGenerator().writeStartObject();
    return new JsonContainer(fields);
  }

  @Override
  public ContainerSink startMap() throws IOException {
    context.getGenerator().writeStartObject();
    return new JsonContainer(null);
  }

  @Override
  public ContainerSink startArray() throws IOException {
    context.getGenerator().writeStartArray();
    return new JsonContainer(null);
  }

  private final class JsonContainer extends ContainerSink {
    private final @Nullable FieldList fields;

    JsonContainer(@Nullable FieldList fields) {
      this.fields = fields;
    }

    @Override
    public ValueSink selectIndex(int index) throws IOException {
      if (fields != null) {
        context.getGenerator().writeFieldName(fields.names.get(index));
      }
      return context.memberSink;
    }

    @Override
    public ValueSink selectKey(byte[] bytes, int start, int length) throws IOException {
      context
          .getGenerator()
          .writeFieldName(new String(bytes, start, length, StandardCharsets.UTF_8));
      return context.memberSink;
    }

    @Override
    public void finishContainer() throws IOException {
      JsonGenerator generator = context.getGenerator();
      if (generator.getOutputContext().inArray()) {
        generator.writeEndArray();
      } else {
        generator.writeEndObject();
      }
      finishValue();
    }
  }
}
