package io.loglake.blob;

import static io.loglake.blob.BlobProtocol.BLOCK_BYTES;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * An open replica: the object's bytes in a plain file, and a checksum file beside it. Version 1 of
 * the checksum file is, big-endian: magic, version, object size (8 bytes), CRC32C of these 16
 * bytes, and one CRC32C per block.
 */
final class ReplicaFile implements AutoCloseable {
  static final int HEADER_BYTES = 20;
  private static final int MAGIC = 0x4c4c4243;
  private static final int VERSION = 1;
  private static final int READ_BYTES = 16 * BLOCK_BYTES;

  private final Path dataFile;
  private final FileChannel data;
  private final FileChannel checksums;
  private final long sizeBytes;

  /**
   * Throws {@code NoSuchFileException} without the data file, and {@code DATA_CORRUPTED} without a
   * valid checksum file.
   */
  ReplicaFile(Path dataFile) throws IOException {
    this.dataFile = dataFile;
    data = FileChannel.open(dataFile);
    try {
      checksums = FileChannel.open(getChecksumFile(dataFile));
    } catch (IOException exception) {
      data.close();
      if (exception instanceof NoSuchFileException && Files.exists(dataFile)) {
        throw createCorruptionError("the checksum file is missing");
      }
      throw exception;
    }
    try {
      sizeBytes = readHeader();
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  static Path getChecksumFile(Path dataFile) {
    return dataFile.resolveSibling("." + dataFile.getFileName() + ".crc32c");
  }

  static ByteBuffer createHeader(long sizeBytes) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).putLong(sizeBytes);
    return header.putInt(BlobProtocol.computeChecksum(header.slice(0, header.position()))).flip();
  }

  private long readHeader() throws IOException {
    ByteBuffer header = readFully(checksums, 0, ByteBuffer.allocate(HEADER_BYTES));
    if (header.getInt(0) != MAGIC
        || header.getInt(16) != BlobProtocol.computeChecksum(header.slice(0, 16))) {
      throw createCorruptionError("invalid checksum header");
    }
    if (header.getInt(4) != VERSION) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Unsupported checksum file version: file=%s, version=%d"
              .formatted(dataFile, header.getInt(4)));
    }
    return header.getLong(8);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Verifies the blocks that overlap a range within the object and appends the range to {@code
   * output}.
   */
  void readRange(long offset, int length, ByteBuffer output) throws IOException {
    long end = offset + length;
    long blockStart = offset - offset % BLOCK_BYTES;
    long blockEnd = Math.min(sizeBytes, Math.ceilDiv(end, BLOCK_BYTES) * BLOCK_BYTES);
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(blockEnd - blockStart, 0, READ_BYTES));
    for (long position = blockStart; length > 0 && position < blockEnd; position += READ_BYTES) {
      readBlocks(position, buffer.clear().limit((int) Math.min(READ_BYTES, blockEnd - position)));
      output.put(
          buffer
              .limit((int) Math.min(buffer.limit(), end - position))
              .position((int) Math.max(0, offset - position)));
    }
  }

  /** Verifies every block; {@code throttle} receives the size of each read before it starts. */
  void verifyBlocks(java.util.function.IntConsumer throttle) throws IOException {
    if (data.size() != sizeBytes) {
      throw createCorruptionError(
          "expectedBytes=%d, actualBytes=%d".formatted(sizeBytes, data.size()));
    }
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(READ_BYTES, sizeBytes));
    for (long position = 0; position < sizeBytes; position += READ_BYTES) {
      buffer.clear().limit((int) Math.min(READ_BYTES, sizeBytes - position));
      throttle.accept(buffer.limit());
      readBlocks(position, buffer);
    }
  }

  private void readBlocks(long position, ByteBuffer buffer) throws IOException {
    ByteBuffer actual = BlobProtocol.computeBlockChecksums(readFully(data, position, buffer));
    ByteBuffer expected =
        readFully(
            checksums,
            HEADER_BYTES + position / BLOCK_BYTES * Integer.BYTES,
            ByteBuffer.allocate(actual.remaining()));
    int mismatch = actual.mismatch(expected);
    if (mismatch >= 0) {
      throw createCorruptionError(
          "checksum mismatch in block " + (position / BLOCK_BYTES + mismatch / Integer.BYTES));
    }
  }

  private ByteBuffer readFully(FileChannel channel, long position, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw createCorruptionError("the file or its checksum file is truncated");
      }
    }
    return buffer.flip();
  }

  private LogLakeException createCorruptionError(String reason) {
    return new LogLakeException(
        ErrorCode.DATA_CORRUPTED, "Replica %s is corrupt: %s".formatted(dataFile, reason));
  }

  @Override
  public void close() throws IOException {
    try (data;
        checksums) {
      /* Closes both channels, also when one fails. */
    }
  }
}
