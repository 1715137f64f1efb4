package io.loglake.ingest.json;

import java.io.IOException;

/** Appends the entries of a map to a MAP column. A value that is not text keeps its JSON text. */
final class MapColumnSink extends ContainerSink {
  private final ColumnBuffer column;
  private final JsonSink valueSink;

  MapColumnSink(SinkContext context, ColumnBuffer column) {
    this.column = column;
    valueSink = new EntryValueSink(context, column.entries);
  }

  @Override
  public ValueSink selectKey(byte[] bytes, int start, int length) {
    column.entries.appendKey(bytes, start, length);
    return valueSink;
  }

  @Override
  public void finishContainer() {
    column.finishMap(valueSink.context.row);
  }

  private static final class EntryValueSink extends JsonSink {
    private final MapBuffer entries;

    EntryValueSink(SinkContext context, MapBuffer entries) {
      super(context);
      this.entries = entries;
    }

    @Override
    public void acceptNull() {
      entries.appendNullValue();
    }

    @Override
    public void acceptText(byte[] bytes, int start, int length) {
      entries.appendValue(bytes, start, length);
    }

    @Override
    void finishValue() throws IOException {
      int length = context.loadGeneratedText();
      byte[] text = context.scanner.bytes;
      if (text[0] == '"') {
        entries.readValue(context.scanner, text, 0);
      } else {
        entries.appendValue(text, 0, length);
      }
    }
  }
}
