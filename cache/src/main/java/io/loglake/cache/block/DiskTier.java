package io.loglake.cache.block;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores evicted blocks as files. The index and the checksums live only in memory, so no file
 * written by an earlier process, changed or rolled back is ever trusted.
 */
final class DiskTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTier.class);

  /** Small enough that the checksum reads a chunk from the CPU cache. */
  private static final int CHUNK_BYTES = 256 << 10;

  private final Path directory;
  private final AtomicLong nextFileId = new AtomicLong();

  /** A file, its CRC-32C and the block that it was written from. */
  record Copy(Path path, long checksum, Block shape) {}

  DiskTier(Path directory) {
    this.directory = directory;
    try {
      Files.createDirectories(directory);
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(DiskTier::deleteFile);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns null if the disk refuses the write. */
  @Nullable Copy writeBlock(Block block) {
    Path path = directory.resolve(nextFileId.getAndIncrement() + ".block");
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      return new Copy(path, transferChunks(block, channel::write), block);
    } catch (IOException exception) {
      LOGGER.debug("Cannot write a cache file: path={}", path, exception);
      deleteFile(path);
      return null;
    }
  }

  /** Returns null if the file is missing or corrupt. */
  @Nullable Block readBlock(Copy copy) {
    Block block = copy.shape.allocateCopy();
    try (FileChannel channel = FileChannel.open(copy.path)) {
      if (transferChunks(block, channel::read) == copy.checksum) {
        return block;
      }
      LOGGER.warn("Discarding a cache file with a checksum mismatch: path={}", copy.path);
    } catch (IOException exception) {
      LOGGER.debug("Cannot read a cache file: path={}", copy.path, exception);
    }
    block.release();
    return null;
  }

  static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException exception) {
      LOGGER.warn("Cannot delete a cache file: path={}", path, exception);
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
