package io.loglake.engine.memory;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.value.BatchCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Rows in an append-only temporary file. The file has no directory entry, so its space is freed
 * even if the process is killed. Thread-safe.
 */
public final class SpillFile implements AutoCloseable {
  /** Bounds the direct buffer through which the JDK copies a heap array. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private final SpillDisk disk;
  private final FileChannel channel;
  private long sizeBytes;
  private boolean isClosed;

  /** The rows of one call of {@link #writeRows}. */
  public record Extent(SpillFile file, long offset, int length, long checksum) {
    public List<Batch> readRows() {
      return file.readExtent(this);
    }
  }

  SpillFile(SpillDisk disk) {
    this.disk = disk;
    channel = disk.openChannel();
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
  public Extent writeRows(List<Batch> rows) {
    byte[] bytes = BatchCodec.encode(rows);
    var offset = new AtomicLong();
    disk.runOperation(() -> offset.set(appendBytes(bytes)));
    return new Extent(this, offset.get(), bytes.length, computeChecksum(bytes));
  }

  /** Returns the offset of {@code bytes} in the file. */
  private long appendBytes(byte[] bytes) {
    disk.checkFreeSpace(bytes.length);
    long offset = allocateExtent(bytes.length);
    try {
      for (int index = 0; index < bytes.length; ) {
        index += channel.write(wrapChunk(bytes, index), offset + index);
      }
    } catch (IOException exception) {
      checkOpen();
      throw new LogLakeException(
          ErrorCode.DISK_FULL, "Cannot write a spill file: " + exception, exception);
    }
    return offset;
  }

  private synchronized long allocateExtent(int length) {
    checkOpen();
    sizeBytes += length;
    disk.addSpilledBytes(length);
    return sizeBytes - length;
  }

  private synchronized void checkOpen() {
    if (isClosed) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, "Cannot write a spill file: it is closed");
    }
  }

  private void readBytes(byte[] bytes, long offset) {
    try {
      for (int index = 0, count = 0; index < bytes.length && count >= 0; index += count) {
        count = channel.read(wrapChunk(bytes, index), offset + index);
      }
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Cannot read a spill file: " + exception, exception);
    }
  }

  private List<Batch> readExtent(Extent extent) {
    byte[] bytes = new byte[extent.length];
    disk.runOperation(() -> readBytes(bytes, extent.offset));
    if (computeChecksum(bytes) != extent.checksum) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Checksum mismatch in a spill file: offset=" + extent.offset);
    }
    return BatchCodec.decode(ByteBuffer.wrap(bytes));
  }

  /** Does not wait for the disk. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      disk.addSpilledBytes(-sizeBytes);
      disk.closeChannel(channel);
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
