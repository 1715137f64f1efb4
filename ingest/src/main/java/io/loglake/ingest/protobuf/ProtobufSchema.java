package io.loglake.ingest.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.loglake.ingest.json.PaddedText;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** The message types of one file, linked to those that they use. Immutable. */
public final class ProtobufSchema {
  private final Map<Descriptor, MessageType> typesByDescriptor = new HashMap<>();
  private final Queue<Descriptor> unlinkedDescriptors = new ArrayDeque<>();

  /** The top-level types. */
  final List<MessageType> types;

  public ProtobufSchema(FileDescriptor file) {
    types = listTypes(file.getMessageTypes());
    Map<EnumDescriptor, Int2ObjectMap<PaddedText>> namesByEnum = new HashMap<>();
    while (unlinkedDescriptors.poll() instanceof Descriptor descriptor) {
      MessageType type = getType(descriptor);
      type.nestedTypes = listTypes(descriptor.getNestedTypes());
      for (MessageField field : type.fields) {
        if (field.descriptor.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
          field.messageType = getType(field.descriptor.getMessageType());
        } else if (field.type == FieldDescriptor.Type.ENUM) {
          field.enumNames =
              namesByEnum.computeIfAbsent(field.descriptor.getEnumType(), ProtobufSchema::mapNames);
        }
      }
    }
  }

  /** Omits the entry types of the maps that a text declares with {@code map<>}. */
  private List<MessageType> listTypes(List<Descriptor> descriptors) {
    return descriptors.stream()
        .filter(descriptor -> !descriptor.getName().endsWith(ProtoText.MAP_ENTRY_SUFFIX))
        .map(this::getType)
        .toList();
  }

  private MessageType getType(Descriptor descriptor) {
    return typesByDescriptor.computeIfAbsent(
        descriptor,
        _ -> {
          unlinkedDescriptors.add(descriptor);
          return new MessageType(descriptor);
        });
  }

  private static Int2ObjectMap<PaddedText> mapNames(EnumDescriptor type) {
    Int2ObjectMap<PaddedText> names = new Int2ObjectOpenHashMap<>();
    type.getValues()
        .forEach(value -> names.putIfAbsent(value.getNumber(), new PaddedText(value.getName())));
    return names;
  }
}
