package io.loglake.server.local;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.rpc.Tls;
import io.loglake.server.NodeProcess;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.PrivateFiles;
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

  long getDataBytes() {
    return Streams.stream(
            com.google.common.io.Files.fileTraverser().breadthFirst(getDataDirectory().toFile()))
        .mapToLong(File::length)
        .sum();
  }

  Path getLogFile() {
    return directory.resolve("logs").resolve(node.id() + ".log");
  }

  private Path getRunFile(String extension) {
    return directory.resolve("run").resolve(node.id() + extension);
  }

  /**
   * Returns the settings of the node's last launch. If their files have changed since, {@code
   * tls.ca_file} and {@code tls.certificate_file} name copies of what the node loaded.
   */
  Settings readLaunchSettings() {
    Map<String, String> values = Configuration.readFile(getRunFile(".properties"));
    Settings settings = new Settings(values);
    if (NodeSettings.isTlsEnabled(settings)) {
      findDifferingCopy(Tls.getTrustFile(settings), ".ca.pem")
          .ifPresent(copy -> values.put(NodeSettings.TLS_CA_FILE.key(), copy));
      findDifferingCopy(settings.get(NodeSettings.TLS_CERTIFICATE_FILE), ".certificate.pem")
          .ifPresent(copy -> values.put(NodeSettings.TLS_CERTIFICATE_FILE.key(), copy));
    }
    return new Settings(values);
  }

  private Optional<String> findDifferingCopy(String sourcePath, String extension) {
    return Optional.of(getRunFile(extension))
        .filter(Files::exists)
        .map(Path::toString)
        .filter(copy -> !RestartPlan.hasSameContent(sourcePath, copy));
  }

  /** The copy is private because a PEM file may also hold the key. */
  private void writeCopy(String sourcePath, String extension) throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(sourcePath));
    PrivateFiles.writeFile(getRunFile(extension), "");
    Files.write(getRunFile(extension), content);
  }

  /**
   * Starts the node in its own session, so that it outlives the caller's terminal. {@code
   * overrides} are written to no file.
   */
  Process launch(Settings settings, Map<String, String> overrides, LaunchCustomizer customizer)
      throws IOException {
    PrivateFiles.writeFile(getRunFile(".properties"), Configuration.formatFile(settings.values()));
    if (NodeSettings.isTlsEnabled(settings)) {
      writeCopy(Tls.getTrustFile(settings), ".ca.pem");
      writeCopy(settings.get(NodeSettings.TLS_CERTIFICATE_FILE), ".certificate.pem");
    }
    PrivateFiles.createDirectory(directory.resolve("logs"));
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(customizer.getCommandPrefix(node.id()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ResourcePlan.create(node.getRoles(), settings).getJvmOptions());
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("LOGLAKE_JAVA_OPTS", ""))
        .forEach(command::add);
    command.addAll(customizer.getJvmOptions(node.id()));
    command.addAll(
        List.of(
            NodeProcess.class.getName(),
            Joiner.on(',').join(node.getRoles()),
            getRunFile(".properties").toString()));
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
    builder.environment().put("LOGLAKE_LOG_FILE", getLogFile().toAbsolutePath().toString());
    overrides.forEach(
        (key, value) -> builder.environment().put(Configuration.getVariableName(key), value));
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
