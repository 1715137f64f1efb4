package io.loglake.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.peers.QueryRunner.Outcome;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A peer in a Node.js subprocess, with a database that is deleted on close. */
final class PeerRunner implements QueryRunner, AutoCloseable {
  private static final String SCRIPT = "peer.mjs";

  private final PeerSystem peer;
  private final Path toolDirectory;
  private final Path databaseDirectory;
  private final int threadCount;
  private final long memoryBytes;
  private Process process;

  PeerRunner(
      PeerSystem peer, Path toolDirectory, Path workDirectory, int threadCount, long memoryBytes)
      throws IOException {
    this.peer = peer;
    this.toolDirectory = toolDirectory;
    this.threadCount = threadCount;
    this.memoryBytes = memoryBytes;
    databaseDirectory = Files.createTempDirectory(workDirectory, peer.getLabel());
    process = startProcess();
  }

  /** Installs the peers' packages and the script that runs them. */
  static void installPeers(Path toolDirectory, List<PeerSystem> peers)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "npm",
                "install",
                "--silent",
                "--prefer-offline",
                "--prefix",
                Files.createDirectories(toolDirectory).toString()));
    List<String> missingPackages = new ArrayList<>();
    for (PeerSystem peer : peers) {
      if (!isInstalled(toolDirectory, peer.getNpmPackage())) {
        missingPackages.add(peer.getNpmPackage());
      }
    }
    command.addAll(missingPackages);
    if (!missingPackages.isEmpty()
        && new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor()
            != 0) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Cannot install the peers: " + String.join(" ", command));
    }
    try (InputStream script =
        Objects.requireNonNull(PeerRunner.class.getResourceAsStream(SCRIPT))) {
      Files.copy(script, toolDirectory.resolve(SCRIPT), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** {@code npmPackage} has the form {@code name@version}. */
  private static boolean isInstalled(Path toolDirectory, String npmPackage) throws IOException {
    int separator = npmPackage.lastIndexOf('@');
    Path manifest =
        toolDirectory.resolve("node_modules", npmPackage.substring(0, separator), "package.json");
    return Files.exists(manifest)
        && Json.MAPPER
            .readTree(manifest.toFile())
            .path("version")
            .asText()
            .equals(npmPackage.substring(separator + 1));
  }

  void loadTable(Path parquetDirectory, PeerSystem.SortOrder order, ComparedTable table)
      throws IOException {
    executeStatements(peer.getSessionStatements(threadCount, memoryBytes));
    executeStatements(peer.getLoadStatements(parquetDirectory, order, table));
    // The end of the process also ends background work that would be charged to queries.
    stopProcess();
    process = startProcess();
  }

  /** Applies the session settings for {@code shape}. More threads only add overhead to a lookup. */
  void configureSession(Shape shape) throws IOException {
    executeStatements(peer.getSessionStatements(shape.isLookup() ? 1 : threadCount, memoryBytes));
  }

  @Override
  public Outcome runQuery(Shape.Query query) throws IOException {
    return executeStatement(query.peerSql().apply(peer));
  }

  private Process startProcess() throws IOException {
    return new ProcessBuilder(
            "node",
            toolDirectory.resolve(SCRIPT).toString(),
            peer.getLabel(),
            databaseDirectory.resolve("database").toString())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private void stopProcess() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }

  /** Runs {@code statements} and returns their CPU seconds. */
  double executeStatements(List<String> statements) throws IOException {
    double cpuSeconds = 0;
    for (String sql : statements) {
      Outcome response = executeStatement(sql);
      cpuSeconds += response.cpuSeconds();
      String error = response.error();
      if (!error.isEmpty()) {
        throw new LogLakeException(
            ErrorCode.INTERNAL_ERROR,
            "%s failed: %s in: %s".formatted(peer.getLabel(), error, sql));
      }
    }
    return cpuSeconds;
  }

  List<List<String>> queryRows(String sql) throws IOException {
    return executeStatement(sql).rows();
  }

  private Outcome executeStatement(String sql) throws IOException {
    process
        .outputWriter(StandardCharsets.UTF_8)
        .append(Json.MAPPER.writeValueAsString(sql))
        .append('\n')
        .flush();
    String line = process.inputReader(StandardCharsets.UTF_8).readLine();
    if (line == null) {
      throw new LogLakeException(
          ErrorCode.INTERNAL_ERROR, "%s exited in: %s".formatted(peer.getLabel(), sql));
    }
    return Json.MAPPER.readValue(line, Outcome.class);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    MoreFiles.deleteRecursively(databaseDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
