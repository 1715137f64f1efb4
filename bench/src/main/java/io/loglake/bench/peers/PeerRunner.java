package io.loglake.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.query.Dataset;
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

  private record Response(
      double cpuSeconds, double wallSeconds, List<List<String>> rows, String error) {}

  private final Peer peer;
  private final Path toolDirectory;
  private final Path databaseDirectory;
  private final int threadCount;
  private final long memoryBytes;
  private Process process;

  PeerRunner(Peer peer, Path toolDirectory, Path workDirectory, int threadCount, long memoryBytes)
      throws IOException {
    this.peer = peer;
    this.toolDirectory = toolDirectory;
    this.threadCount = threadCount;
    this.memoryBytes = memoryBytes;
    databaseDirectory = Files.createTempDirectory(workDirectory, peer.getLabel());
    process = startProcess();
  }

  /** Installs the peers' packages and the script that runs them. */
  static void installPeers(Path toolDirectory, List<Peer> peers)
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
    peers.forEach(peer -> command.add(peer.getNpmPackage()));
    if (new ProcessBuilder(command)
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

  void loadTable(Path parquetDirectory, Peer.SortOrder order, Dataset dataset) throws IOException {
    executeStatements(peer.getSessionStatements(threadCount, memoryBytes));
    executeStatements(peer.getLoadStatements(parquetDirectory, order, dataset));
    // The end of the process also ends background work that would be charged to queries.
    restartProcess();
  }

  @Override
  public Outcome runQueries(List<Shape.Query> queries) throws IOException {
    // More threads only add overhead to a lookup.
    executeStatements(
        peer.getSessionStatements(
            queries.getFirst().shape() == Shape.LOOKUP ? 1 : threadCount, memoryBytes));
    List<Response> responses = new ArrayList<>();
    for (Shape.Query query : queries) {
      responses.add(executeStatement(peer.translateQuery(query)));
    }
    return new Outcome(
        responses.stream().mapToDouble(Response::cpuSeconds).sum(),
        responses.stream().mapToDouble(Response::wallSeconds).sum(),
        responses.stream().map(Response::rows).toList(),
        responses.stream()
            .map(Response::error)
            .filter(error -> !error.isEmpty())
            .findFirst()
            .orElse(""));
  }

  @Override
  public void restartProcess() throws IOException {
    stopProcess();
    process = startProcess();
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
      Response response = executeStatement(sql);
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

  private Response executeStatement(String sql) throws IOException {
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
    return Json.MAPPER.readValue(line, Response.class);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    MoreFiles.deleteRecursively(databaseDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
