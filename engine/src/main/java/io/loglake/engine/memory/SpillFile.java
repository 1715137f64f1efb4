package io.loglake.engine.memory;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.BatchCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Rows in an append-only temporary file. The file has no directory entry, so its space is freed
 * even if the process is killed. Thread-safe.
 */
public final class SpillFile implements AutoCloseable {
  /** Bounds the direct buffer through which the JDK copies a heap array. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private final Path directory;
  private final AtomicLong nodeSpilledBytes;
  private final FileChannel channel;
  private long sizeBytes;

  /** The rows of one call of {@link #writeRows}. */
  public record Extent(SpillFile file, long offset, int length, long checksum) {
    public List<Batch> readRows() {
      return file.readExtent(this);
    }
  }

  SpillFile(Path directory, AtomicLong nodeSpilledBytes) {
    this.directory = directory;
    this.nodeSpilledBytes = nodeSpilledBytes;
    try {
      channel =
          FileChannel.open(
              Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill"),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL, "Cannot create a spill file: " + exception, exception);
    }
  }

  /** Reads {@code extents} in order, one at a time. */
  public static BatchStream openExtents(List<Extent> extents) {
    Iterator<Batch> batches =
        Iterables.concat(Lists.transform(extents, Extent::readRows)).iterator();
    return () -> batches.hasNext() ? batches.next() : null;
  }

  /**
   * Throws {@code DISK_FULL} if spill files would take over half of the space that others leave.
   */
  public synchronized Extent writeRows(List<Batch> rows) {
    byte[] bytes = BatchCodec.encode(rows);
    long usableBytes = directory.toFile().getUsableSpace();
    if (nodeSpilledBytes.get() + 2L * bytes.length > usableBytes) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL,
          "Intermediate results fill half of a node's free disk: spilledBytes=%d, usableBytes=%d"
              .formatted(nodeSpilledBytes.get(), usableBytes));
    }
    try {
      for (int index = 0; index < bytes.length; ) {
        index += channel.write(wrapChunk(bytes, index), sizeBytes + index);
      }
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL, "Cannot write a spill file: " + exception, exception);
    }
    sizeBytes += bytes.length;
    nodeSpilledBytes.addAndGet(bytes.length);
    return new Extent(this, sizeBytes - bytes.length, bytes.length, computeChecksum(bytes));
  }

  private List<Batch> readExtent(Extent extent) {
    byte[] bytes = new byte[extent.length];
    try {
      for (int index = 0, count = 0; index < bytes.length && count >= 0; index += count) {
        count = channel.read(wrapChunk(bytes, index), extent.offset + index);
      }
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Cannot read a spill file: " + exception, exception);
    }
    if (computeChecksum(bytes) != extent.checksum) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Checksum mismatch in a spill file: offset=" + extent.offset);
    }
    return BatchCodec.decode(ByteBuffer.wrap(bytes));
  }

  @Override
  public synchronized void close() {
    nodeSpilledBytes.addAndGet(-sizeBytes);
    sizeBytes = 0;
    try {
      channel.close();
    } catch (IOException _) {
      // The descriptor is released anyway, and the content is no longer needed.
    }
  }

  private static ByteBuffer wrapChunk(byte[] bytes, int index) {
    return ByteBuffer.wrap(bytes, index, Math.min(TRANSFER_BYTES, bytes.length - index));
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
