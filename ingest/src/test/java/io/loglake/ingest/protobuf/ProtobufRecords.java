package io.loglake.ingest.protobuf;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.loglake.ingest.registry.MockRegistry;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Encodes record values with protobuf-java's own writer. */
public final class ProtobufRecords {
  private ProtobufRecords() {}

  public static Descriptor parseFirstMessage(String schema) {
    return ProtoFiles.parseFiles(new LinkedHashMap<>(Map.of("test.proto", schema)))
        .getMessageTypes()
        .getFirst();
  }

  /** Returns the message that {@code text} describes in Protobuf's text format. */
  public static byte[] encodeText(Descriptor type, String text) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    try {
      TextFormat.merge(text, message);
    } catch (TextFormat.ParseException exception) {
      throw new UncheckedIOException(exception);
    }
    return message.build().toByteArray();
  }

  /** Prepends the header that selects the first message of the schema. */
  public static byte[] addHeader(int schemaId, byte[] message) {
    return MockRegistry.addHeader(schemaId, Bytes.concat(new byte[1], message));
  }
}
