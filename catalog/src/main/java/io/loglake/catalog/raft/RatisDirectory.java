package io.loglake.catalog.raft;

import com.google.common.io.MoreFiles;
import io.loglake.core.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes and repairs the files of a member where Ratis does not. */
final class RatisDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisDirectory.class);

  private final RaftOptions options;
  private final Path groupDirectory;
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path logIdFile;

  RatisDirectory(RaftOptions options) {
    this.options = options;
    this.groupDirectory =
        options.getStorageDirectory().resolve(RaftOptions.GROUP_ID.getUuid().toString());
    this.logDirectory = groupDirectory.resolve("current");
    this.snapshotDirectory = groupDirectory.resolve("sm");
    this.logIdFile = groupDirectory.resolve("log-id");
  }

  /** Replaces {@code file} atomically and durably. A failed write keeps the old content. */
  static void replaceFile(File file, byte[] content) throws IOException {
    // Its close() installs the temporary file even after a failed write.
    var output = new AtomicFileOutputStream(file);
    try {
      output.write(content);
      output.close();
    } finally {
      output.abort();
    }
    DurableFiles.forceFile(file.getParentFile().toPath());
  }

  /**
   * Repairs the empty files that Ratis installs when a write fails. Ratis must not be running.
   *
   * <p>The member lists are also in the log, and a snapshot has a checksum of its own. The vote
   * file gets the highest known term and a vote for this member, so that no other candidate gets
   * one in that term. Without a witness that term may be too low, but then the {@link RecoveryGate}
   * is closed until the peers have supplied it.
   */
  void repairFailedWrites(long witnessedTerm) throws IOException {
    deleteIfEmpty(logDirectory.resolve("raft-meta.conf"));
    deleteIfEmpty(logDirectory.resolve("raft-meta.bootstrap"));
    for (Path snapshot : listSnapshots()) {
      Path digest = MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
      deleteIfEmpty(digest);
      if (Files.notExists(digest)) {
        deleteIfEmpty(snapshot);
      }
    }
    Path voteFile = logDirectory.resolve("raft-meta");
    if (isEmptyFile(voteFile)) {
      long term = Math.max(witnessedTerm, readLastEntryTerm());
      replaceFile(
          voteFile.toFile(),
          ("term=" + term + "\nvotedFor=" + options.getSelfId() + "\n")
              .getBytes(StandardCharsets.UTF_8));
      LOGGER.warn("Rebuilt the vote file after a failed write: path={}, term={}", voteFile, term);
    }
  }

  /** Returns null if the file is missing or damaged. */
  @Nullable Long readLogId() throws IOException {
    if (Files.notExists(logIdFile)) {
      return null;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(logIdFile));
    return content.remaining() == 2 * Long.BYTES
            && content.getLong(0) == ~content.getLong(Long.BYTES)
        ? content.getLong(0)
        : null;
  }

  void writeLogId(long logId) throws IOException {
    replaceFile(
        logIdFile.toFile(),
        ByteBuffer.allocate(2 * Long.BYTES).putLong(logId).putLong(~logId).array());
  }

  /** Ratis keeps the chunks of every failed installation, which would keep the disk full. */
  void deletePartialSnapshots() throws IOException {
    FileUtils.deleteFully(groupDirectory.resolve("tmp"));
  }

  /** Ratis renames its vote file and creates log segments without flushing their directory. */
  void forceLogDirectory() throws IOException {
    DurableFiles.forceFile(logDirectory);
  }

  /** A killed process may have left entries that Ratis would load although they are not durable. */
  void forceLogSegments() throws IOException {
    if (Files.isDirectory(logDirectory)) {
      for (Path path : MoreFiles.listFiles(logDirectory)) {
        if (LogSegmentPath.matchLogSegment(path) != null) {
          DurableFiles.forceFile(path);
        }
      }
    }
  }

  /** Flushes directories, and the snapshot files that Ratis installs without flushing. */
  void forceStorage() throws IOException {
    for (Path path : MoreFiles.listFiles(snapshotDirectory)) {
      try {
        DurableFiles.forceFile(path);
      } catch (NoSuchFileException exception) {
        LOGGER.debug("A newer snapshot has replaced the file: path={}", path, exception);
      }
    }
    for (Path directory :
        List.of(
            snapshotDirectory,
            logDirectory,
            groupDirectory,
            options.getStorageDirectory(),
            options.dataDirectory(),
            options.dataDirectory().resolve(".."))) {
      DurableFiles.forceFile(directory);
    }
  }

  private long readLastEntryTerm() throws IOException {
    var term = new LongAccumulator(Math::max, 0);
    for (Path snapshot : listSnapshots()) {
      term.accumulate(
          SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile()).getTerm());
    }
    for (Path path : MoreFiles.listFiles(logDirectory)) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(path);
      if (segment != null) {
        LogSegment.readSegmentFile(
            path.toFile(),
            segment.getStartEnd(),
            RaftServerConfigKeys.Log.Appender.bufferByteLimit(options.createProperties()),
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> term.accumulate(entry.getTerm()));
      }
    }
    return term.get();
  }

  private List<Path> listSnapshots() throws IOException {
    return Files.notExists(snapshotDirectory)
        ? List.of()
        : MoreFiles.listFiles(snapshotDirectory).stream()
            .filter(
                path ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.getFileName().toString())
                        .matches())
            .toList();
  }

  private static void deleteIfEmpty(Path path) throws IOException {
    if (isEmptyFile(path)) {
      Files.delete(path);
      LOGGER.warn("Deleted the empty file of a failed write: path={}", path);
    }
  }

  private static boolean isEmptyFile(Path path) throws IOException {
    return Files.exists(path) && Files.size(path) == 0;
  }
}
