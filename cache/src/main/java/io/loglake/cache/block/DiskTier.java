package io.loglake.cache.block;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores blocks as files with unique names. The checksums are kept elsewhere, so no file that was
 * changed or rolled back is trusted. Thread-safe.
 */
final class DiskTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTier.class);

  /** Small enough that the checksum reads a chunk from the CPU cache. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** The disk space that a file is charged for beyond its size. */
  static final int FILE_OVERHEAD_BYTES = 4096;

  private final Path directory;
  private final Set<String> unclaimedFileNames = ConcurrentHashMap.newKeySet();

  DiskTier(Path directory, Set<String> restorableFileNames) {
    this.directory = directory;
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      for (String name : files.map(path -> path.getFileName().toString()).toList()) {
        if (restorableFileNames.contains(name)) {
          unclaimedFileNames.add(name);
        } else {
          deleteFile(name);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns whether a file of an earlier process exists, and keeps it from {@link
   * #deleteUnclaimedFiles}.
   */
  boolean claimFile(String fileName) {
    return unclaimedFileNames.remove(fileName);
  }

  void deleteUnclaimedFiles() {
    List.copyOf(unclaimedFileNames).stream().filter(this::claimFile).forEach(this::deleteFile);
  }

  /** Returns the free space of the file system, or 0 if it cannot be read. */
  long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Returns null if the disk refuses the write. */
  @Nullable StoredBlock writeBlock(Block block) {
    String fileName = UUID.randomUUID() + ".block";
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve(fileName), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      return block.describeFile(fileName, transferChunks(block, channel::write));
    } catch (IOException exception) {
      LOGGER.debug("Cannot write a cache file: fileName={}", fileName, exception);
      deleteFile(fileName);
      return null;
    }
  }

  /** Returns null if the file is missing or corrupt. */
  @Nullable Block readBlock(StoredBlock stored) {
    Path path = directory.resolve(stored.fileName());
    Block block = new Block(stored.header(), stored.sectionOffsets());
    try (FileChannel channel = FileChannel.open(path)) {
      if (transferChunks(block, channel::read) == stored.checksum()) {
        return block;
      }
      LOGGER.warn("Discarding a cache file with a checksum mismatch: path={}", path);
    } catch (IOException exception) {
      LOGGER.debug("Cannot read a cache file: path={}", path, exception);
    }
    block.release();
    return null;
  }

  void deleteFile(String fileName) {
    try {
      Files.deleteIfExists(directory.resolve(fileName));
    } catch (IOException exception) {
      LOGGER.warn("Cannot delete a cache file: fileName={}", fileName, exception);
    }
  }

  /** Transfers the content of {@code block} and returns its checksum. */
  private static long transferChunks(Block block, Transfer transfer) throws IOException {
    MemorySegment content = block.getContent();
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < content.byteSize(); offset += CHUNK_BYTES) {
      ByteBuffer chunk =
          content
              .asSlice(offset, Math.min(CHUNK_BYTES, content.byteSize() - offset))
              .asByteBuffer();
      while (chunk.hasRemaining()) {
        if (transfer.apply(chunk) < 0) {
          throw new IOException("Unexpected end of file: offset=" + offset);
        }
      }
      checksum.update(chunk.flip());
    }
    return checksum.getValue();
  }

  private interface Transfer {
    int apply(ByteBuffer buffer) throws IOException;
  }
}
