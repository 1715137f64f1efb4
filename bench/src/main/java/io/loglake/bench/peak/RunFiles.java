package io.loglake.bench.peak;

import com.github.luben.zstd.Zstd;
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
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result files of one run, which its parts exchange through the cluster's object store, through
 * a directory, or both.
 */
final class RunFiles {
  private static final String PREFIX = "bench/";

  private final String runName;
  private final @Nullable ObjectStore store;
  private final @Nullable Path directory;

  /** The contributions of one oracle part, in sample order. */
  record OracleResult(int partCount, List<PartialAnswer> answers) {}

  RunFiles(String runName, @Nullable ObjectStore store, @Nullable Path directory) {
    this.runName = runName;
    this.store = store;
    this.directory = directory;
  }

  void writeLoad(LoadResult result) throws IOException {
    writeFile("samples", result.part(), result.keepSamplesOnly());
    writeFile("load", result.part(), result);
  }

  boolean hasLoad(Part part) throws IOException {
    return readFile(getFileName("samples", part.index)).isPresent();
  }

  void writeOracle(Part part, List<PartialAnswer> answers) throws IOException {
    writeFile("oracle", part.index, new OracleResult(part.count, answers));
  }

  List<LoadResult> readLoads() throws IOException {
    return readLoadParts("load");
  }

  /** Returns the load results without their timings, which the oracle does not need. */
  List<LoadResult> readSamples() throws IOException {
    return readLoadParts("samples");
  }

  private List<LoadResult> readLoadParts(String kind) throws IOException {
    List<LoadResult> results = readParts(kind, LoadResult.class, LoadResult::partCount);
    PeakCommand.requireValid(!results.isEmpty(), "The run has no load result: " + runName);
    return results;
  }

  List<List<PartialAnswer>> readOracles() throws IOException {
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
  private <T> List<T> readParts(
      String kind, Class<T> type, java.util.function.ToIntFunction<T> getPartCount)
      throws IOException {
    List<T> results = new ArrayList<>();
    for (int part = 0; part == 0 || part < getPartCount.applyAsInt(results.getFirst()); part++) {
      Optional<byte[]> content = readFile(getFileName(kind, part));
      if (content.isEmpty() && part == 0) {
        break;
      }
      String name = getFileName(kind, part);
      results.add(
          Json.decode(
              Zstd.decompress(
                  content.orElseThrow(
                      () ->
                          new LogLakeException(
                              ErrorCode.UNDEFINED_OBJECT,
                              "The run lacks the result file " + name))),
              type));
    }
    return results;
  }

  /** Searches the directory and its subdirectories, then the object store. */
  private Optional<byte[]> readFile(String name) throws IOException {
    if (directory != null && Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        Optional<Path> file = files.filter(path -> path.endsWith(name)).findFirst();
        if (file.isPresent()) {
          return Optional.of(Files.readAllBytes(file.get()));
        }
      }
    }
    return store == null
        ? Optional.empty()
        : Futures.await(
            store
                .readObject(PREFIX + name)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty()));
  }

  private String getFileName(String kind, int part) {
    return "%s-%s-%d.json.zst".formatted(runName, kind, part);
  }
}
