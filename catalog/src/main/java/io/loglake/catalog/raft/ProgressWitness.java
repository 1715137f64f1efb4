package io.loglake.catalog.raft;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a member's acknowledged progress in a memory file system. It outlives the process but
 * not the machine, and no copy of the disk includes it. A disk that is at least as far as its
 * witness was therefore not rolled back. A missing witness is safe: recovery then asks the other
 * members.
 */
final class ProgressWitness implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgressWitness.class);
  private static final long FORMAT_VERSION = 1;
  private static final int SIZE_BYTES = 4 * Long.BYTES;

  private final Path path;
  private final Path lostPath;
  private @Nullable RandomAccessFile file;
  private boolean isDisabled;

  ProgressWitness(Path witnessDirectory, Path dataDirectory, String memberAddress) {
    this.path =
        witnessDirectory.resolve(
            "loglake-catalog-"
                + Hashing.murmur3_128()
                    .hashUnencodedChars(
                        dataDirectory.toAbsolutePath().normalize() + "@" + memberAddress));
    this.lostPath = path.resolveSibling(path.getFileName() + ".lost");
  }

  Optional<Progress> readProgress() {
    return readFile(path);
  }

  /** Returns the progress that {@link #markProgressLost} kept. */
  Optional<Progress> readLostProgress() {
    return readFile(lostPath);
  }

  private static Optional<Progress> readFile(Path path) {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
      return content.remaining() == SIZE_BYTES
              && content.getLong() == FORMAT_VERSION
              && Files.getOwner(path).getName().equals(System.getProperty("user.name"))
          ? Optional.of(
              new Progress(
                  content.getLong(), new LogPosition(content.getLong(), content.getLong())))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Invalidates the witness, and keeps it as evidence until the member has recovered. */
  void markProgressLost() throws IOException {
    Files.move(path, lostPath, StandardCopyOption.REPLACE_EXISTING);
  }

  void writeProgress(Progress progress) throws IOException {
    if (isDisabled) {
      return;
    }
    byte[] content =
        ByteBuffer.allocate(SIZE_BYTES)
            .putLong(FORMAT_VERSION)
            .putLong(progress.term())
            .putLong(progress.lastEntry().term())
            .putLong(progress.lastEntry().index())
            .array();
    try {
      if (file == null) {
        Files.deleteIfExists(lostPath);
        Files.deleteIfExists(path);
        file = new RandomAccessFile(Files.createFile(path).toFile(), "rw");
      }
      file.seek(0);
      file.write(content);
    } catch (IOException exception) {
      LOGGER.warn(
          "Cannot write the catalog witness; a restart will wait for the other members: path={}, cause={}",
          path,
          exception.toString());
      if (file != null) {
        Files.deleteIfExists(path);
      }
      isDisabled = true;
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
