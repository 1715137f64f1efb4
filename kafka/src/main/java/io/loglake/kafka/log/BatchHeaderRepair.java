package io.loglake.kafka.log;

import io.loglake.ingest.SourceTopics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.locks.Lock;
import java.util.function.LongFunction;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.storage.internals.log.OffsetPosition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the fields that a batch's checksum omits, without another replica: the base offset from
 * the adjacent batches, the length from the checksum, the leader epoch from Kafka's epoch
 * checkpoint, and the magic byte.
 *
 * @param size the bytes of {@code segment} that hold whole batches
 * @param endOffset the offset that follows {@code size}, {@link #UNKNOWN_OFFSET} or {@link
 *     #CONSECUTIVE_OFFSET}
 * @param epochFinder returns the leader epoch of an offset
 * @param writeLock held while a header is overwritten
 */
public record BatchHeaderRepair(
    Path segment,
    FileChannel channel,
    long size,
    long endOffset,
    LongFunction<OptionalInt> epochFinder,
    Lock writeLock) {
  static final long UNKNOWN_OFFSET = -1;

  /** The end offset is unknown, but no gap can precede the last batch. */
  static final long CONSECUTIVE_OFFSET = -2;

  private static final Logger LOG = LoggerFactory.getLogger(BatchHeaderRepair.class);

  private record Header(long baseOffset, int length, int epoch, byte magic, int lastOffsetDelta) {
    long getBatchBytes() {
      return Records.LOG_OVERHEAD + (long) length;
    }

    long getNextOffset() {
      return baseOffset + lastOffsetDelta + 1;
    }
  }

  /** Repairs the segment up to its first irreparable batch. */
  void repairAllHeaders() throws IOException {
    var _ =
        repairHeaders(
            new OffsetPosition(SegmentFiles.getBaseOffset(segment), 0), Long.MAX_VALUE, 0);
  }

  /**
   * Repairs the batches from {@code indexEntry} through those that a read of {@code byteCount}
   * bytes at {@code fetchOffset} returns. Returns false if it stops at an irreparable batch.
   */
  public boolean repairHeaders(OffsetPosition indexEntry, long fetchOffset, int byteCount)
      throws IOException {
    long position = indexEntry.position();
    Header header = readHeader(position);
    // An entry has the last offset of its batch, and at position 0 the segment's base offset.
    long offset =
        indexEntry.offset() - (position == 0 || header == null ? 0 : header.lastOffsetDelta());
    long remainingBytes = Math.max(1, byteCount);
    boolean followsExpectedEpoch = true;
    while (header != null && remainingBytes > 0) {
      Header next = readHeader(position + header.getBatchBytes());
      if (header.magic() != RecordBatch.MAGIC_VALUE_V2
          || header.length() <= 0
          || header.baseOffset() != offset
          || header.getNextOffset() != getOffsetAt(position + header.getBatchBytes(), next)
          || !hasExpectedEpoch(header)) {
        header = repairHeader(position, header, offset, followsExpectedEpoch);
        if (header == null) {
          return false;
        }
        next = readHeader(position + header.getBatchBytes());
      }
      followsExpectedEpoch = hasExpectedEpoch(header);
      offset = header.getNextOffset();
      position += header.getBatchBytes();
      remainingBytes -= offset > fetchOffset ? header.getBatchBytes() : 0;
      header = next;
    }
    return remainingBytes <= 0 || position == size;
  }

  private @Nullable Header repairHeader(
      long position, Header stored, long expectedOffset, boolean followsExpectedEpoch)
      throws IOException {
    OptionalInt length = findLength(position, stored.length());
    if (length.isEmpty()) {
      return null;
    }
    long nextPosition = position + Records.LOG_OVERHEAD + length.getAsInt();
    Header next = readHeader(nextPosition);
    long nextOffset = getOffsetAt(nextPosition, next);
    // Log compaction leaves gaps, so the adjacent batches must leave room for exactly this one.
    long baseOffset =
        nextOffset == expectedOffset + stored.lastOffsetDelta() + 1
                || nextOffset == CONSECUTIVE_OFFSET
            ? expectedOffset
            : stored.baseOffset();
    // If adjacent batches contradict the epoch checkpoint too, the checkpoint is wrong.
    int epoch =
        followsExpectedEpoch
                && baseOffset == expectedOffset
                && (next == null || hasExpectedEpoch(next))
            ? epochFinder.apply(baseOffset).orElse(stored.epoch())
            : stored.epoch();
    Header repaired =
        new Header(
            baseOffset,
            length.getAsInt(),
            epoch,
            RecordBatch.MAGIC_VALUE_V2,
            stored.lastOffsetDelta());
    if (!repaired.equals(stored)) {
      LOG.warn("Repairing a corrupt batch header of {}: {} becomes {}", segment, stored, repaired);
      writeHeader(position, repaired);
    }
    return repaired;
  }

  /**
   * Returns the length, at most one bit from {@code storedLength}, at which the checksum matches.
   */
  private OptionalInt findLength(long position, int storedLength) throws IOException {
    for (int bitIndex = -1; bitIndex < Integer.SIZE; bitIndex++) {
      int length = bitIndex < 0 ? storedLength : storedLength ^ (1 << bitIndex);
      long batchBytes = Records.LOG_OVERHEAD + (long) length;
      if (batchBytes >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
          && batchBytes <= Math.min(SourceTopics.MAX_MESSAGE_BYTES, size - position)) {
        ByteBuffer batch = SegmentValidator.readBytes(channel, position, batchBytes);
        if (batch.hasRemaining()
            && SegmentValidator.parseValidBatch(
                    batch
                        .putInt(Records.SIZE_OFFSET, length)
                        .put(Records.MAGIC_OFFSET, RecordBatch.MAGIC_VALUE_V2))
                != null) {
          return OptionalInt.of(length);
        }
      }
    }
    return OptionalInt.empty();
  }

  private long getOffsetAt(long position, @Nullable Header header) {
    if (header != null) {
      return header.baseOffset();
    }
    return position == size ? endOffset : UNKNOWN_OFFSET;
  }

  private boolean hasExpectedEpoch(Header header) {
    return epochFinder.apply(header.baseOffset()).orElse(header.epoch()) == header.epoch();
  }

  private @Nullable Header readHeader(long position) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(SegmentFiles.BATCH_HEADER_BYTES);
    if (position < 0
        || position + bytes.capacity() > size
        || channel.read(bytes, position) < bytes.capacity()) {
      return null;
    }
    return new Header(
        bytes.flip().getLong(),
        bytes.getInt(),
        bytes.getInt(),
        bytes.get(),
        bytes.getInt(SegmentFiles.LAST_OFFSET_DELTA_INDEX));
  }

  /** Keeps the channel's position, at which Kafka appends. */
  private void writeHeader(long position, Header header) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(Records.HEADER_SIZE_UP_TO_MAGIC)
            .putLong(header.baseOffset())
            .putInt(header.length())
            .putInt(header.epoch())
            .put(header.magic())
            .flip();
    writeLock.lock();
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes, position + bytes.position());
      }
    } finally {
      writeLock.unlock();
    }
    channel.force(false);
  }
}
