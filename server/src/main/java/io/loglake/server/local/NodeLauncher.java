package io.loglake.server.local;

import com.google.common.base.Splitter;
import io.loglake.core.config.Settings;
import io.loglake.server.NodeProcess;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.ResourcePlan;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The process and files of one node of a local cluster. */
final class NodeLauncher {
  private final Path directory;
  private final ClusterLayout.LocalNode node;

  NodeLauncher(Path clusterDirectory, ClusterLayout.LocalNode node) {
    this.directory = clusterDirectory;
    this.node = node;
  }

  Path getDataDirectory() {
    return directory.resolve("data").resolve(node.id());
  }

  Path getLogFile() {
    return directory.resolve("logs").resolve(node.id() + ".log");
  }

  private Path getRunFile(String extension) {
    return directory.resolve("run").resolve(node.id() + extension);
  }

  /** Starts the node in its own session, so that it outlives the caller's terminal. */
  Process launch(Settings settings, LaunchCustomizer customizer) throws IOException {
    PrivateFiles.writeFile(getRunFile(".properties"), Configuration.formatFile(settings.values()));
    PrivateFiles.createDirectory(directory.resolve("logs"));
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(customizer.getCommandPrefix(node.id()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ResourcePlan.create(Set.of(node.role()), settings).getJvmOptions());
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("LOGLAKE_JAVA_OPTS", ""))
        .forEach(command::add);
    command.addAll(customizer.getJvmOptions(node.id()));
    command.addAll(
        List.of(
            NodeProcess.class.getName(), node.role().name(), getRunFile(".properties").toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder
        .environment()
        .put(
            "CLASSPATH",
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    Process process = builder.start();
    PrivateFiles.writeFile(getRunFile(".pid"), process.pid() + "\n");
    return process;
  }

  /**
   * Returns the node's process. A zombie, or another program that reuses the id, has other
   * arguments.
   */
  Optional<ProcessHandle> findProcess() {
    try {
      if (!Files.exists(getRunFile(".pid"))) {
        return Optional.empty();
      }
      return ProcessHandle.of(Long.parseLong(Files.readString(getRunFile(".pid")).strip()))
          .filter(
              process ->
                  process
                      .info()
                      .arguments()
                      .map(List::of)
                      .orElse(List.of())
                      .contains(getRunFile(".properties").toString()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the failure that the node reported last, or else the last line of its log. */
  String readFailure() throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(), StandardCharsets.ISO_8859_1).reversed();
    return lines.stream()
        .takeWhile(line -> !line.contains("jdk.incubator.vector"))
        .filter(line -> line.startsWith(NodeProcess.FAILURE_PREFIX))
        .findFirst()
        .map(line -> line.substring(NodeProcess.FAILURE_PREFIX.length()))
        .orElse(lines.isEmpty() ? "no output" : lines.getFirst());
  }
}
