package io.loglake.ingest.protobuf;

import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Links a schema to its imports. Each file is {@code .proto} text or a descriptor in Base64. */
public final class ProtoFiles {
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
              : ProtoText.parseFile(name, text);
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
}
