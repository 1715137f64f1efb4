package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.ClusterVersion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * A build of the current sources with the next cluster version, which changes the task messages of
 * queries and the directory of data files. The current build can read neither. The edits follow
 * docs/internals/cluster-versions.md.
 */
final class NextRelease {
  static final String NUMBER = "99.0.0";
  static final int CLUSTER_VERSION = ClusterVersion.getLatest() + 1;

  /** The format version of the changed message and of the changed data file directory. */
  static final int FORMAT_VERSION = 99;

  /** What a node logs when it first decodes a changed message. */
  static final String MESSAGE_NOTICE = "Decoded a task message of release " + NUMBER;

  private static final String GATE =
      "io.loglake.core.cluster.ClusterVersion.isActive(%d)".formatted(CLUSTER_VERSION);

  private final Path directory;
  private final List<String> sourceFiles = new ArrayList<>();

  private NextRelease(Path directory) {
    this.directory = directory;
  }

  /** Compiles the changed classes into {@code directory}. */
  static NextRelease build(Path directory) throws IOException {
    var release = new NextRelease(directory);
    release.editSource(
        "core/cluster/ClusterVersion",
        Map.of("int LATEST = " + ClusterVersion.getLatest(), "int LATEST = " + CLUSTER_VERSION));
    release.addReleaseToTaskMessages();
    release.addVersionToDataFiles();
    release.compileSources();
    Files.writeString(directory.resolve("io/loglake/core/release-number.txt"), NUMBER);
    return release;
  }

  /** Runs the {@code loglake} command of this build. The nodes that it starts have this build. */
  Programs.Outcome runLogLake(String... arguments) {
    List<String> command = Programs.createLogLakeCommand(arguments);
    int index = command.indexOf("-cp") + 1;
    command.set(index, directory + File.pathSeparator + command.get(index));
    return Programs.run(command, "");
  }

  private void addReleaseToTaskMessages() throws IOException {
    editSource(
        "engine/value/RecordCodec",
        Map.of(
            "output.bytes.writeByte(FORMAT_VERSION);",
            """
            if (%s) {
              output.bytes.writeByte(%d);
              CODECS.get(String.class).writer.accept(output, io.loglake.core.Release.NUMBER);
            } else {
              output.bytes.writeByte(FORMAT_VERSION);
            }
            """
                .formatted(GATE, FORMAT_VERSION),
            "if (version != FORMAT_VERSION) {",
            """
            if (version == %d) {
              Object releaseNumber = CODECS.get(String.class).reader.apply(input);
              if (System.setProperty("hasDecodedMessage", "true") == null) {
                System.err.println("Decoded a task message of release " + releaseNumber);
              }
            } else if (version != FORMAT_VERSION) {
            """
                .formatted(FORMAT_VERSION)));
  }

  private void addVersionToDataFiles() throws IOException {
    editSource(
        "format/FileDirectory",
        Map.of(
            "sink.writeVarLong(chunks.size());",
            """
            // One check decides the whole file, because the version can become active at any time.
            boolean isNewFormat = %s;
            if (isNewFormat) {
              sink.writeVarLong(%d);
            }
            sink.writeVarLong(chunks.size());
            """
                .formatted(GATE, CLUSTER_VERSION),
            "target.writeInt(FORMAT_VERSION);",
            "target.writeInt(isNewFormat ? %d : FORMAT_VERSION);".formatted(FORMAT_VERSION),
            "version > FORMAT_VERSION",
            "(version > FORMAT_VERSION && version != %d)".formatted(FORMAT_VERSION),
            "List<Chunk> chunks = new ArrayList<>();",
            """
            if (version == %d && source.readVarInt() != %d) {
              throw new IllegalStateException("The directory has no cluster version");
            }
            List<Chunk> chunks = new ArrayList<>();
            """
                .formatted(FORMAT_VERSION, CLUSTER_VERSION)));
  }

  /** {@code classPath} is relative to {@code io/loglake}, and starts with the module's name. */
  private void editSource(String classPath, Map<String, String> replacements) throws IOException {
    Path original =
        Programs.REPOSITORY_ROOT.resolve(
            "%s/src/main/java/io/loglake/%s.java"
                .formatted(Path.of(classPath).getName(0), classPath));
    String source = Files.readString(original);
    for (var replacement : replacements.entrySet()) {
      assertThat(source).as("source of %s", classPath).containsOnlyOnce(replacement.getKey());
      source = source.replace(replacement.getKey(), replacement.getValue());
    }
    sourceFiles.add(
        Files.writeString(directory.resolve(original.getFileName()), source).toString());
  }

  private void compileSources() {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-parameters",
                "-proc:none",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                directory.toString()));
    arguments.addAll(sourceFiles);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .as("exit code of javac")
        .isZero();
  }
}
