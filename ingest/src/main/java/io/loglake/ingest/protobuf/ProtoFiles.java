package io.loglake.ingest.protobuf;

import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.loglake.ingest.json.RecordLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds descriptors from {@code .proto} text. Options, services and extensions are ignored. */
public final class ProtoFiles {
  static final String MAP_ENTRY_SUFFIX = "__MapEntry";

  /** The imports that serializers do not register. Only options use descriptor.proto. */
  private static final Pattern BUNDLED_FILE_NAME =
      Pattern.compile("(google/protobuf|google/type|confluent/type)/(?!descriptor)\\w+\\.proto");

  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+=*");

  private final Map<String, FileDescriptor> filesByName = new HashMap<>();

  private ProtoFiles() {}

  /** Returns the last of the files, each of which may import earlier ones. */
  public static FileDescriptor parseFiles(SequencedMap<String, String> textsByName) {
    ProtoFiles files = new ProtoFiles();
    textsByName.forEach(files::addFile);
    return Objects.requireNonNull(files.filesByName.get(textsByName.lastEntry().getKey()));
  }

  private void addFile(String name, String text) {
    try {
      // Some serializers register a descriptor in Base64, and some registries return it unchanged.
      FileDescriptorProto parsed =
          BASE64.matcher(text).matches()
              ? FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text))
              : convertFile(ProtoParser.Companion.parse(Location.get(name), text));
      FileDescriptorProto.Builder file =
          parsed.toBuilder()
              .setName(name)
              .clearDependency()
              .clearPublicDependency()
              .clearWeakDependency()
              .clearService()
              .clearExtension();
      List<FileDescriptor> dependencies = new ArrayList<>();
      for (int index = 0; index < parsed.getDependencyCount(); index++) {
        // A missing import is an error only if a field needs one of its types.
        if (findFile(parsed.getDependency(index)) instanceof FileDescriptor dependency) {
          if (parsed.getPublicDependencyList().contains(index)) {
            file.addPublicDependency(dependencies.size());
          }
          file.addDependency(dependency.getName());
          dependencies.add(dependency);
        }
      }
      filesByName.put(
          name,
          FileDescriptor.buildFrom(file.build(), dependencies.toArray(FileDescriptor[]::new)));
    } catch (DescriptorValidationException | InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  private static FileDescriptorProto convertFile(ProtoFileElement element) {
    boolean isProto3 = element.getSyntax() == Syntax.PROTO_3;
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setPackage(Objects.requireNonNullElse(element.getPackageName(), ""))
            .setSyntax(isProto3 ? "proto3" : "proto2")
            .addAllDependency(element.getImports())
            .addAllDependency(element.getWeakImports());
    for (String name : element.getPublicImports()) {
      file.addPublicDependency(file.getDependencyCount()).addDependency(name);
    }
    for (TypeElement type : element.getTypes()) {
      if (type instanceof MessageElement message) {
        file.addMessageType(convertMessage(message, isProto3, 1));
      } else {
        file.addEnumType(convertEnum((EnumElement) type));
      }
    }
    return file.build();
  }

  private @Nullable FileDescriptor findFile(String name) {
    if (!filesByName.containsKey(name)
        && BUNDLED_FILE_NAME.matcher(name).matches()
        && ProtoFiles.class.getResource("/" + name) instanceof URL resource) {
      try {
        addFile(name, Resources.toString(resource, StandardCharsets.UTF_8));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return filesByName.get(name);
  }

  private static DescriptorProto convertMessage(
      MessageElement element, boolean isProto3, int depth) {
    if (depth > RecordLimits.MAX_DEPTH) {
      throw new IllegalArgumentException(
          "types are nested deeper than " + RecordLimits.MAX_DEPTH + " levels");
    }
    if (!element.getGroups().isEmpty()
        || element.getOneOfs().stream().anyMatch(oneOf -> !oneOf.getGroups().isEmpty())) {
      throw new IllegalArgumentException("groups are not supported: message=" + element.getName());
    }
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(element.getName());
    for (TypeElement type : element.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        message.addNestedType(convertMessage(nested, isProto3, depth + 1));
      } else {
        message.addEnumType(convertEnum((EnumElement) type));
      }
    }
    // A registry that prints a descriptor as text may spell a map as a repeated entry message.
    if (element.getOptions().stream()
        .anyMatch(
            option ->
                option.getName().equals("map_entry")
                    && "true".equals(option.getValue().toString()))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (OneOfElement oneOf : element.getOneOfs()) {
      for (FieldElement field : oneOf.getFields()) {
        addField(message, field).setOneofIndex(message.getOneofDeclCount());
      }
      message.addOneofDeclBuilder().setName(oneOf.getName());
    }
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder added = addField(message, field);
      if (field.getLabel() == Field.Label.REPEATED) {
        added.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
      } else if (field.getLabel() == Field.Label.OPTIONAL && isProto3) {
        added.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + field.getName());
      }
    }
    return message.build();
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement field) {
    ProtoType type = ProtoType.get(field.getType());
    if (!type.isMap()) {
      return addField(message, field.getName(), field.getTag(), type);
    }
    DescriptorProto.Builder entry =
        message.addNestedTypeBuilder().setName(field.getName() + MAP_ENTRY_SUFFIX);
    entry.getOptionsBuilder().setMapEntry(true);
    addField(entry, "key", 1, Objects.requireNonNull(type.getKeyType()));
    addField(entry, "value", 2, Objects.requireNonNull(type.getValueType()));
    return addField(message, field.getName(), field.getTag(), ProtoType.get(entry.getName()))
        .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, int number, ProtoType type) {
    FieldDescriptorProto.Builder field = message.addFieldBuilder().setName(name).setNumber(number);
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
        : field.setTypeName(type.toString());
  }

  private static EnumDescriptorProto convertEnum(EnumElement element) {
    EnumDescriptorProto.Builder type = EnumDescriptorProto.newBuilder().setName(element.getName());
    element
        .getConstants()
        .forEach(
            value -> type.addValueBuilder().setName(value.getName()).setNumber(value.getTag()));
    return type.build();
  }
}
