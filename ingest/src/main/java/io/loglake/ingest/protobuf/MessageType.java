package io.loglake.ingest.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.loglake.ingest.json.FieldList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A message type in the form that {@link ProtobufReader} reads. */
final class MessageType {
  /** How a message becomes a value. All but OBJECT are well-known types. */
  enum Kind {
    OBJECT,
    /** The value of its only field. */
    WRAPPER,
    /** The value of the field that is set. */
    VARIANT,
    TIMESTAMP,
    DATE,
    DECIMAL
  }

  final Descriptor descriptor;
  final Kind kind;

  /** In the order of their numbers. */
  final MessageField[] fields;

  /** One slot for each field, then one for each oneof. */
  final int slotCount;

  final FieldList fieldList;
  private final int[] numbers;

  /** The field numbers from 1 up to this have no gap. */
  private final int denseCount;

  /** The declared nested types. {@link ProtobufSchema} sets them once. */
  List<MessageType> nestedTypes = List.of();

  MessageType(Descriptor descriptor) {
    this.descriptor = descriptor;
    List<FieldDescriptor> sorted =
        descriptor.getFields().stream()
            .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
            .toList();
    numbers = sorted.stream().mapToInt(FieldDescriptor::getNumber).toArray();
    denseCount =
        (int)
            IntStream.range(0, numbers.length).filter(index -> numbers[index] == index + 1).count();
    fields = sorted.stream().map(MessageField::new).toArray(MessageField[]::new);
    fieldList = new FieldList(sorted.stream().map(FieldDescriptor::getName).toList());
    kind = classifyMessage(descriptor.getFullName(), sorted);
    slotCount = fields.length + descriptor.getRealOneofs().size();
  }

  /** Returns the index in {@link #fields}, which is negative for an unknown {@code number}. */
  int findField(int number) {
    return number <= denseCount ? number - 1 : Arrays.binarySearch(numbers, number);
  }

  /** A schema can redefine a well-known name, so the fields must match too. */
  private static Kind classifyMessage(String name, List<FieldDescriptor> fields) {
    if (fields.size() == 1
        && name.matches("google\\.protobuf\\.(\\w+Value|Struct)|google\\.type\\.Decimal")) {
      return Kind.WRAPPER;
    }
    if (name.equals("google.protobuf.Value")) {
      return Kind.VARIANT;
    }
    String signature =
        fields.stream()
            .map(field -> field.getNumber() + (field.isRepeated() ? "*" : "=") + field.getType())
            .collect(Collectors.joining(" ", name + " ", ""));
    return switch (signature) {
      case "google.protobuf.Timestamp 1=INT64 2=INT32" -> Kind.TIMESTAMP;
      case "google.type.Date 1=INT32 2=INT32 3=INT32" -> Kind.DATE;
      case "confluent.type.Decimal 1=BYTES 2=UINT32 3=INT32" -> Kind.DECIMAL;
      default -> Kind.OBJECT;
    };
  }
}
