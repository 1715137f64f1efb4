package io.loglake.ingest.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.GroupElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.OptionElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.loglake.ingest.json.RecordLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts {@code .proto} text to a descriptor. It ignores services, extensions and most options.
 */
final class ProtoText {
  static final String MAP_ENTRY_SUFFIX = "__MapEntry";

  private static final Pattern EDITION =
      Pattern.compile("(?m)^[ \\t]*edition\\s*=\\s*[\"'](\\d+)[\"']");

  /** Only editions write reserved names without quotes. No reader needs them. */
  private static final Pattern RESERVED_NAMES =
      Pattern.compile("\\breserved\\s++[A-Za-z_]\\w*+(?:\\s*+,\\s*+\\w++)*+\\s*+;");

  /** The features of an edition that change how a message is read. */
  private static final Set<String> FEATURE_NAMES =
      Set.of("features.field_presence", "features.message_encoding");

  private ProtoText() {}

  static FileDescriptorProto parseFile(String name, String text) {
    // Wire's parser refuses editions, whose grammar is almost that of proto3.
    Matcher edition = EDITION.matcher(text);
    String editionName = edition.find() ? "EDITION_" + edition.group(1) : null;
    String parsedText =
        editionName == null
            ? text
            : RESERVED_NAMES.matcher(edition.replaceFirst("syntax = \"proto3\"")).replaceAll("");
    ProtoFileElement element = ProtoParser.Companion.parse(Location.get(name), parsedText);
    FileDescriptorProto.Builder file = convertFile(element);
    if (editionName != null) {
      file.setSyntax("editions").setEdition(Edition.valueOf(editionName));
      addFeatures(element.getOptions(), () -> file.getOptionsBuilder().getFeaturesBuilder());
    }
    return file.build();
  }

  private static void addFeatures(
      List<OptionElement> options, Supplier<FeatureSet.Builder> features) {
    for (OptionElement option : options) {
      if (FEATURE_NAMES.contains(option.getName())) {
        try {
          TextFormat.merge(
              option.getName().substring("features.".length()) + ":" + option.getValue(),
              features.get());
        } catch (TextFormat.ParseException exception) {
          throw new IllegalArgumentException(exception.getMessage(), exception);
        }
      }
    }
  }

  private static FileDescriptorProto.Builder convertFile(ProtoFileElement element) {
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
    return file;
  }

  private static DescriptorProto convertMessage(
      MessageElement element, boolean isProto3, int depth) {
    if (depth > RecordLimits.MAX_DEPTH) {
      throw new IllegalArgumentException(
          "types are nested deeper than " + RecordLimits.MAX_DEPTH + " levels");
    }
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(element.getName());
    addNestedTypes(message, element, isProto3, depth);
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
      for (GroupElement group : oneOf.getGroups()) {
        addGroupField(message, group).setOneofIndex(message.getOneofDeclCount());
      }
      message.addOneofDeclBuilder().setName(oneOf.getName());
    }
    element.getGroups().forEach(group -> addGroupField(message, group));
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder added = addField(message, field);
      if (field.getLabel() == Field.Label.OPTIONAL && isProto3) {
        added.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + field.getName());
      }
    }
    return message.build();
  }

  /** Adds the declared and the implicit types in the order of the text, as protoc does. */
  private static void addNestedTypes(
      DescriptorProto.Builder message, MessageElement element, boolean isProto3, int depth) {
    List<Map.Entry<Location, DescriptorProto>> types = new ArrayList<>();
    for (TypeElement type : element.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        types.add(Map.entry(nested.getLocation(), convertMessage(nested, isProto3, depth + 1)));
      } else {
        message.addEnumType(convertEnum((EnumElement) type));
      }
    }
    for (FieldElement field : element.getFields()) {
      if (ProtoType.get(field.getType()).isMap()) {
        types.add(Map.entry(field.getLocation(), createMapEntry(field)));
      }
    }
    List<GroupElement> groups = new ArrayList<>(element.getGroups());
    element.getOneOfs().forEach(oneOf -> groups.addAll(oneOf.getGroups()));
    for (GroupElement group : groups) {
      DescriptorProto.Builder type = DescriptorProto.newBuilder().setName(group.getName());
      group.getFields().forEach(field -> addField(type, field));
      types.add(Map.entry(group.getLocation(), type.build()));
    }
    types.sort(
        Map.Entry.comparingByKey(
            Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn)));
    types.forEach(type -> message.addNestedType(type.getValue()));
  }

  private static DescriptorProto createMapEntry(FieldElement field) {
    ProtoType type = ProtoType.get(field.getType());
    DescriptorProto.Builder entry =
        DescriptorProto.newBuilder().setName(field.getName() + MAP_ENTRY_SUFFIX);
    entry.getOptionsBuilder().setMapEntry(true);
    addField(entry, "key", 1, Objects.requireNonNull(type.getKeyType()));
    addField(entry, "value", 2, Objects.requireNonNull(type.getValueType()));
    return entry.build();
  }

  private static FieldDescriptorProto.Builder addGroupField(
      DescriptorProto.Builder message, GroupElement group) {
    String name = group.getName().toLowerCase(Locale.ROOT);
    return addField(message, name, group.getTag(), ProtoType.get(group.getName()))
        .setType(FieldDescriptorProto.Type.TYPE_GROUP)
        .setLabel(convertLabel(group.getLabel() == Field.Label.REPEATED));
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement field) {
    ProtoType type = ProtoType.get(field.getType());
    ProtoType valueType = type.isMap() ? ProtoType.get(field.getName() + MAP_ENTRY_SUFFIX) : type;
    FieldDescriptorProto.Builder added =
        addField(message, field.getName(), field.getTag(), valueType)
            .setLabel(convertLabel(type.isMap() || field.getLabel() == Field.Label.REPEATED));
    addFeatures(field.getOptions(), () -> added.getOptionsBuilder().getFeaturesBuilder());
    return added;
  }

  private static FieldDescriptorProto.Label convertLabel(boolean isRepeated) {
    return isRepeated
        ? FieldDescriptorProto.Label.LABEL_REPEATED
        : FieldDescriptorProto.Label.LABEL_OPTIONAL;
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
