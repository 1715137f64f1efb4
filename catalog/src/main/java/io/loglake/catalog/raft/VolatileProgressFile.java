package io.loglake.catalog.raft;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's witness: a copy of its acknowledged progress in a memory file system. It outlives the
 * process but not the machine, and no copy of the disk includes it. A disk that is at least as far
 * as its witness was therefore not rolled back. A missing witness is safe: recovery then asks the
 * other members.
 */
final class VolatileProgressFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileProgressFile.class);
  private static final long FORMAT_VERSION = 1;
  private static final int SIZE_BYTES = 4 * Long.BYTES;

  private final Path path;
  private final Path lostPath;
  private @Nullable RandomAccessFile file;
  private boolean isDisabled;

  /** {@code logId} is null if the member knew none, or ran an earlier version. */
  record Content(Progress progress, @Nullable Long logId) {}

  VolatileProgressFile(Path witnessDirectory, Path dataDirectory, String memberAddress) {
    this.path =
        witnessDirectory.resolve(
            "loglake-catalog-"
                + Hashing.murmur3_128()
                    .hashUnencodedChars(
                        dataDirectory.toAbsolutePath().normalize() + "@" + memberAddress));
    this.lostPath = path.resolveSibling(path.getFileName() + ".lost");
  }

  Optional<Content> readProgress() {
    return readFile(path);
  }

  /** Returns the progress that {@link #markProgressLost} kept. */
  Optional<Content> readLostProgress() {
    return readFile(lostPath);
  }

  private static Optional<Content> readFile(Path path) {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
      return (content.remaining() == SIZE_BYTES || content.remaining() == SIZE_BYTES + Long.BYTES)
              && content.getLong() == FORMAT_VERSION
              && isOwnFile(path)
          ? Optional.of(
              new Content(
                  new Progress(
                      content.getLong(), new LogPosition(content.getLong(), content.getLong())),
                  content.hasRemaining() ? content.getLong() : null))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static boolean isOwnFile(Path path) throws IOException {
    return Files.getOwner(path).getName().equals(System.getProperty("user.name"));
  }

  /** Stores {@code token}, and returns that of the previous start since the machine's boot. */
  Optional<String> replaceTrustToken(String token) throws IOException {
    Path tokenPath = path.resolveSibling(path.getFileName() + ".trust-token");
    String stored =
        Files.exists(tokenPath) && isOwnFile(tokenPath) ? Files.readString(tokenPath) : "";
    Files.deleteIfExists(tokenPath);
    Files.writeString(tokenPath, token + "\n", StandardOpenOption.CREATE_NEW);
    // A failed write leaves no line terminator.
    return stored.endsWith("\n")
        ? Optional.of(stored.substring(0, stored.length() - 1))
        : Optional.empty();
  }

  /** Invalidates the witness, and keeps it as evidence until the member has recovered. */
  void markProgressLost() throws IOException {
    Files.move(path, lostPath, StandardCopyOption.REPLACE_EXISTING);
  }

  void writeProgress(Progress progress, @Nullable Long logId) throws IOException {
    if (isDisabled) {
      return;
    }
    ByteBuffer content =
        ByteBuffer.allocate(SIZE_BYTES + Long.BYTES)
            .putLong(FORMAT_VERSION)
            .putLong(progress.term())
            .putLong(progress.lastEntry().term())
            .putLong(progress.lastEntry().index());
    if (logId != null) {
      content.putLong(logId);
    }
    try {
      if (file == null) {
        Files.deleteIfExists(lostPath);
        Files.deleteIfExists(path);
        file = new RandomAccessFile(Files.createFile(path).toFile(), "rw");
      }
      file.seek(0);
      file.write(content.array(), 0, content.position());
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
