package io.loglake.ingest.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** The state that the sinks of one {@link RecordConverter} share. */
final class SinkContext {
  private static final JsonFactory JSON_FACTORY =
      new JsonFactoryBuilder().rootValueSeparator((String) null).build();

  final RecordLimits limits = new RecordLimits();
  final JsonScanner scanner;
  final ValueReader valueReader;
  final EpochUnit epochUnit;

  /** Appends the members of a container to its JSON text. */
  final JsonSink memberSink = new JsonSink(this);

  /** The row of the current record. */
  int row;

  /** Is negative, to differ from the numbers of JSON records. */
  long recordNumber = Long.MIN_VALUE;

  private final FastByteArrayOutputStream output =
      new FastByteArrayOutputStream() {
        @Override
        public void write(byte[] bytes, int start, int byteCount) {
          limits.addTextBytes(byteCount);
          super.write(bytes, start, byteCount);
        }
      };
  private @Nullable JsonGenerator generator;

  SinkContext(JsonScanner scanner, ValueReader valueReader, EpochUnit epochUnit) {
    this.scanner = scanner;
    this.valueReader = valueReader;
    this.epochUnit = epochUnit;
  }

  JsonGenerator getGenerator() throws IOException {
    if (generator == null) {
      output.reset();
      generator = JSON_FACTORY.createGenerator((OutputStream) output);
    }
    return generator;
  }

  /** Moves the generated JSON value to {@link #scanner}, and returns its length. */
  int loadGeneratedText() throws IOException {
    getGenerator().flush();
    int length = output.length;
    scanner.loadText(output.array, 0, length);
    output.reset();
    return length;
  }

  /** Discards the incomplete JSON text of a rejected record. */
  void discardGeneratedText() {
    generator = null;
  }
}
