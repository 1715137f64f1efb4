package io.loglake.ingest.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.loglake.ingest.json.ByteCursor;
import io.loglake.ingest.json.InvalidRecordException;
import io.loglake.ingest.json.RecordLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a record's type from its message indexes. Serializers disagree on whether the index of a
 * nested message counts the implicit entry types of maps; see journal/design/record-formats.md.
 */
final class MessageSelector {
  private MessageSelector() {}

  /** Reads the indexes from {@code input}, which is left at the message in {@code bytes[..end)}. */
  static MessageType selectType(
      ProtobufSchema schema, ByteCursor input, byte[] bytes, int end, RecordLimits limits)
      throws IOException {
    int count = readIndex(input);
    if (count < 0) {
      throw new IOException("invalid message indexes: count=" + count);
    }
    // An empty list of indexes selects the first message.
    int index = count == 0 ? 0 : readIndex(input);
    if (index < 0 || index >= schema.types.size()) {
      throw createIndexError(index, schema.types.size());
    }
    MessageType type = schema.types.get(index);
    if (count <= 1) {
      return type;
    }
    List<MessageType> candidates = List.of(type);
    for (int level = 1; level < count; level++) {
      candidates = listNestedTypes(candidates, readIndex(input), limits);
    }
    return candidates.size() == 1
        ? candidates.getFirst()
        : selectByFields(candidates, bytes, input.getPosition(), end, limits);
  }

  private static int readIndex(ByteCursor input) throws IOException {
    return CodedInputStream.decodeZigZag32((int) input.readShortVarint());
  }

  /** Returns the types that {@code index} denotes if any of the maps before them are counted. */
  private static List<MessageType> listNestedTypes(
      List<MessageType> parents, int index, RecordLimits limits) throws IOException {
    List<MessageType> candidates = new ArrayList<>();
    for (MessageType parent : parents) {
      for (int position = Math.min(index, parent.nestedTypes.size() - 1);
          position >= 0 && parent.nestedTypes.get(position).descriptor.getIndex() >= index;
          position--) {
        limits.addValues(1, 1);
        candidates.add(parent.nestedTypes.get(position));
      }
    }
    if (candidates.isEmpty()) {
      throw createIndexError(index, parents.getFirst().nestedTypes.size());
    }
    return candidates;
  }

  /** Returns the only one of {@code candidates} that can have written the message. */
  private static MessageType selectByFields(
      List<MessageType> candidates, byte[] bytes, int start, int end, RecordLimits limits)
      throws IOException {
    List<MessageType> remaining = new ArrayList<>(candidates);
    CodedInputStream stream = CodedInputStream.newInstance(bytes, start, end - start);
    while (!stream.isAtEnd()) {
      int tag = stream.readTag();
      stream.skipField(tag);
      limits.addValues(remaining.size(), 1);
      remaining.removeIf(type -> !hasField(type, tag));
    }
    if (remaining.size() != 1) {
      List<MessageType> named = remaining.isEmpty() ? candidates : remaining;
      throw new InvalidRecordException(
          ("The message indexes can mean %s or %s, because serializers disagree on whether they"
                  + " count map fields. Let the producer register its schema, or declare the"
                  + " message at the top level")
              .formatted(
                  named.get(1).descriptor.getFullName(), named.get(0).descriptor.getFullName()));
    }
    return remaining.getFirst();
  }

  private static boolean hasField(MessageType type, int tag) {
    int index = type.findField(WireFormat.getTagFieldNumber(tag));
    return index >= 0 && type.fields[index].acceptsWireType(WireFormat.getTagWireType(tag));
  }

  private static IOException createIndexError(int index, int count) {
    return new IOException(
        "a message index is out of range: index=%d, count=%d".formatted(index, count));
  }
}
