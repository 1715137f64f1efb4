package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the files of a metadata log by those of another node, while Kafka is stopped. */
final class MetadataLogReplacement {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLogReplacement.class);
  private static final Comparator<ElectionState> ELECTION_ORDER =
      Comparator.comparingInt(ElectionState::epoch).thenComparing(ElectionState::hasVoted);

  interface CopyWriter {
    /** Writes and syncs the files in {@code copy}. Returns whether they are to replace the log. */
    boolean writeCopy(Path copy) throws IOException;
  }

  private MetadataLogReplacement() {}

  /**
   * A failed write leaves the local log unchanged. The local election state stays unless the other
   * node's is later, because a controller that forgot its vote could vote twice in one epoch.
   * Returns whether the log was replaced.
   */
  static boolean replaceLog(Path directory, CopyWriter writer) throws IOException {
    // Kafka takes every directory beside the metadata log for a partition.
    Path logDirectory = Objects.requireNonNull(directory.getParent());
    Path workDirectory = logDirectory.resolveSibling("metadata-replacement");
    Path copy = workDirectory.resolve("new");
    Utils.delete(copy.toFile());
    try {
      Files.createDirectories(copy);
      if (!writer.writeCopy(copy)) {
        return false;
      }
      if (readElectionState(copy).isEmpty()) {
        Files.deleteIfExists(getStateFile(copy));
      }
      Path previous = workDirectory.resolve("previous");
      // A crash between the two renames leaves the local files in the previous directory.
      keepLaterElectionState(previous, copy);
      keepLaterElectionState(directory, copy);
      if (Files.exists(directory)) {
        Utils.delete(previous.toFile());
        Files.move(directory, previous);
      }
      Files.move(copy, directory);
    } finally {
      Utils.delete(copy.toFile());
    }
    Utils.flushDir(logDirectory);
    Utils.delete(workDirectory.toFile());
    return true;
  }

  private static void keepLaterElectionState(Path source, Path target) throws IOException {
    if (readElectionState(source).orElse(null) instanceof ElectionState state
        && readElectionState(target)
            .filter(other -> ELECTION_ORDER.compare(other, state) > 0)
            .isEmpty()) {
      DurableFiles.writeFile(getStateFile(target), Files.readAllBytes(getStateFile(source)));
    }
  }

  /** Returns no state if the file is missing or corrupt. Earlier versions wrote no checksum. */
  static Optional<ElectionState> readElectionState(Path directory) throws IOException {
    if (Files.exists(getStateFile(directory))
        && ChecksummedJson.hasWrongChecksum(getStateFile(directory))) {
      LOG.warn("Ignoring the file {}, whose checksum is wrong", getStateFile(directory));
      return Optional.empty();
    }
    try {
      return new FileQuorumStateStore(getStateFile(directory).toFile()).readElectionState();
    } catch (RuntimeException exception) {
      // Kafka reports a syntax error and a failed read alike. This throws only for the latter.
      int byteCount = Files.readAllBytes(getStateFile(directory)).length;
      LOG.warn(
          "Ignoring the malformed file {} of {} bytes: {}",
          getStateFile(directory),
          byteCount,
          exception.toString());
      return Optional.empty();
    }
  }

  static Path getStateFile(Path directory) {
    return directory.resolve(FileQuorumStateStore.DEFAULT_FILE_NAME);
  }
}
