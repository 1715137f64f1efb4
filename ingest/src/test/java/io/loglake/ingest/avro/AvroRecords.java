package io.loglake.ingest.avro;

import io.loglake.ingest.registry.MockRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Encodes record values with Apache Avro's own writer. */
public final class AvroRecords {
  private AvroRecords() {}

  /** {@code json} is in Avro's JSON encoding, in which a union names its branch. */
  public static byte[] encodeJson(int schemaId, Schema schema, String json) {
    try {
      return encodeDatum(
          schemaId,
          schema,
          new GenericDatumReader<>(schema)
              .read(null, DecoderFactory.get().jsonDecoder(schema, json)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static byte[] encodeDatum(int schemaId, Schema schema, Object datum) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(output, null));
    return MockRegistry.addHeader(schemaId, output.toByteArray());
  }
}
