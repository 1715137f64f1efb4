package io.loglake.bench.load;

import com.github.luben.zstd.Zstd;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.oracle.PartialAnswer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.ingest.CheckpointWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result files of one run, which its parts exchange through the cluster's object store, through
 * a directory, or both.
 */
public final class RunFiles {
  private static final String PREFIX = "bench/";

  private final String runName;
  private final @Nullable ObjectStore store;
  private final @Nullable Path directory;

  /** The contributions of one oracle part, in sample order. */
  record OracleResult(int partCount, List<PartialAnswer> answers) {}

  public RunFiles(String runName, @Nullable ObjectStore store, @Nullable Path directory) {
    this.runName = runName;
    this.store = store;
    this.directory = directory;
  }

  public void writeLoad(LoadResult result) throws IOException {
    writeFile("samples", result.part(), result.keepSamplesOnly());
    writeFile("load", result.part(), result);
  }

  public void writeOracle(Part part, List<PartialAnswer> answers) throws IOException {
    writeFile("oracle", part.index, new OracleResult(part.count, answers));
  }

  public List<LoadResult> readLoads() throws IOException {
    return readLoadParts("load");
  }

  /** Returns the load results without their timings, which the oracle does not need. */
  public List<LoadResult> readSamples() throws IOException {
    return readLoadParts("samples");
  }

  private List<LoadResult> readLoadParts(String kind) throws IOException {
    List<LoadResult> results = readParts(kind, LoadResult.class, LoadResult::partCount);
    Benchmarks.requireValid(!results.isEmpty(), "The run has no load result: " + runName);
    return results;
  }

  public List<List<PartialAnswer>> readOracles() throws IOException {
    return readParts("oracle", OracleResult.class, OracleResult::partCount).stream()
        .map(OracleResult::answers)
        .toList();
  }

  private void writeFile(String kind, int part, Object value) throws IOException {
    byte[] content = Zstd.compress(Json.encode(value));
    if (directory != null) {
      Files.write(Files.createDirectories(directory).resolve(getFileName(kind, part)), content);
    }
    ObjectStore target = store;
    if (target != null) {
      CheckpointWriter.retryWhileUnavailable(
          "upload",
          () ->
              Futures.await(
                  target
                      .writeObject(PREFIX + getFileName(kind, part), content)
                      .thenApply(_ -> true)));
    }
  }

  /** Returns all parts, or none if part 0 is missing. */
  private <T> List<T> readParts(String kind, Class<T> type, ToIntFunction<T> getPartCount)
      throws IOException {
    Map<String, Path> localFiles = listLocalFiles();
    Optional<T> first =
        Futures.await(readFile(getFileName(kind, 0), localFiles))
            .map(content -> decodeFile(content, type));
    if (first.isEmpty()) {
      return List.of();
    }
    List<CompletableFuture<T>> parts =
        new ArrayList<>(List.of(CompletableFuture.completedFuture(first.get())));
    for (int part = 1; part < getPartCount.applyAsInt(first.get()); part++) {
      String name = getFileName(kind, part);
      parts.add(
          readFile(name, localFiles)
              .thenApplyAsync(
                  content ->
                      decodeFile(
                          content.orElseThrow(
                              () ->
                                  new LogLakeException(
                                      ErrorCode.UNDEFINED_OBJECT,
                                      "The run lacks the result file " + name)),
                          type)));
    }
    return parts.stream().map(Futures::await).toList();
  }

  private static <T> T decodeFile(byte[] content, Class<T> type) {
    return Json.decode(Zstd.decompress(content), type);
  }

  /** Returns the files of the directory and its subdirectories by name. */
  private Map<String, Path> listLocalFiles() throws IOException {
    if (directory == null || !Files.isDirectory(directory)) {
      return Map.of();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(Files::isRegularFile)
          .collect(
              Collectors.toMap(
                  path -> String.valueOf(path.getFileName()), path -> path, (first, _) -> first));
    }
  }

  /** Searches {@code localFiles}, then the object store. */
  private CompletableFuture<Optional<byte[]>> readFile(String name, Map<String, Path> localFiles)
      throws IOException {
    Path file = localFiles.get(name);
    if (file != null) {
      return CompletableFuture.completedFuture(Optional.of(Files.readAllBytes(file)));
    }
    return store == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : store
            .readObject(PREFIX + name)
            .thenApply(Optional::of)
            .exceptionally(_ -> Optional.empty());
  }

  private String getFileName(String kind, int part) {
    return "%s-%s-%d.json.zst".formatted(runName, kind, part);
  }
}
