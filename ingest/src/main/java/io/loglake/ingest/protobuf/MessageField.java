package io.loglake.ingest.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import io.loglake.ingest.json.PaddedText;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import org.jspecify.annotations.Nullable;

/** The properties of a field, which its descriptor would compute at each call. */
final class MessageField {
  final FieldDescriptor descriptor;
  final FieldDescriptor.Type type;
  final int wireType;
  final boolean isRepeated;
  final boolean isMap;

  /** Whether an absent value is NULL, and not zero or empty. */
  final boolean hasPresence;

  /** Whether all occurrences in a message count, and not only the last. */
  final boolean isMerged;

  /** The index of the field's oneof in its message, or -1. */
  final int oneofIndex;

  /** {@link ProtobufSchema} sets these two once, because types may be recursive or shared. */
  @Nullable MessageType messageType;

  Int2ObjectMap<PaddedText> enumNames = Int2ObjectMaps.emptyMap();

  MessageField(FieldDescriptor descriptor) {
    this.descriptor = descriptor;
    type = descriptor.getType();
    wireType = descriptor.getLiteType().getWireType();
    isRepeated = descriptor.isRepeated();
    isMap = descriptor.isMapField();
    hasPresence = descriptor.hasPresence();
    isMerged = isRepeated || descriptor.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
    oneofIndex =
        descriptor.getRealContainingOneof() instanceof OneofDescriptor oneof
            ? oneof.getIndex()
            : -1;
    if (isMap && !isValidEntry(descriptor.getMessageType())) {
      throw new IllegalArgumentException("invalid map entry: field=" + descriptor.getFullName());
    }
  }

  /** A repeated number may be packed. */
  boolean acceptsWireType(int actualWireType) {
    return actualWireType == wireType
        || (isRepeated && actualWireType == WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }

  private static boolean isValidEntry(Descriptor entry) {
    return entry.getFields().size() == 2
        && entry.findFieldByNumber(1) instanceof FieldDescriptor key
        && !key.isRepeated()
        && switch (key.getJavaType()) {
          case INT, LONG, BOOLEAN, STRING -> true;
          default -> false;
        };
  }
}
