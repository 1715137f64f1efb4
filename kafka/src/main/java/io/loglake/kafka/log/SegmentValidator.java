package io.loglake.kafka.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the corrupt batches of a segment file, and overwrites them with intact copies. */
final class SegmentValidator {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentValidator.class);
  private static final int CHECKSUM_INDEX = Records.HEADER_SIZE_UP_TO_MAGIC;

  /** {@code isComplete} is false if an interrupted write can explain the batch's length. */
  record InvalidBatch(Path segment, long position, boolean isComplete) {}

  interface BatchSource {
    /** Returns the other replicas' copies of the batch that starts at {@code offset}. */
    List<ByteBuffer> fetchCopies(long offset) throws IOException;
  }

  private SegmentValidator() {}

  /** Returns the first invalid batch of which {@code source} has no copy. */
  static Optional<InvalidBatch> repairSegment(Path segment, BatchSource source) throws IOException {
    try (FileChannel channel =
        FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long offset = SegmentFiles.getBaseOffset(segment);
      long size = channel.size();
      for (long position = 0; position < size; ) {
        ByteBuffer bytes = readBatch(channel, position);
        RecordBatch batch = parseValidBatch(bytes);
        // The checksum omits the base offset. A gap that no copy corrects is from log compaction.
        if (batch == null || batch.baseOffset() != offset) {
          for (ByteBuffer copy : source.fetchCopies(offset)) {
            if (parseValidBatch(copy) instanceof RecordBatch replacement
                && (replacement.baseOffset() == offset
                    || (batch == null
                        && bytes.hasRemaining()
                        && replacement.baseOffset() > offset
                        && replacement.baseOffset() == bytes.getLong(0)))
                && isSameBatch(copy, readBytes(channel, position, copy.remaining()))) {
              LOG.warn("Repairing the corrupt batch at offset {} of {}", offset, segment);
              Utils.writeFully(channel.position(position), copy.duplicate());
              channel.force(false);
              batch = replacement;
              break;
            }
          }
        }
        if (batch == null) {
          return Optional.of(new InvalidBatch(segment, position, bytes.hasRemaining()));
        }
        position += batch.sizeInBytes();
        offset = batch.nextOffset();
      }
    }
    return Optional.empty();
  }

  /**
   * Checks the batches from the last index entry on, from which Kafka takes the end offset of a
   * cleanly closed {@code segment}.
   */
  static boolean hasValidTail(Path segment) throws IOException {
    Path indexFile = SegmentFiles.getIndexFile(segment);
    if (Files.notExists(indexFile)) {
      return false;
    }
    // An entry is a batch's last offset, relative to the segment's base offset, and its position.
    ByteBuffer index = ByteBuffer.wrap(Files.readAllBytes(indexFile));
    int entryIndex = index.limit() - 2 * Integer.BYTES;
    long startPosition =
        entryIndex < 0 ? 0 : Integer.toUnsignedLong(index.getInt(entryIndex + Integer.BYTES));
    long offset = SegmentFiles.getBaseOffset(segment);
    try (FileChannel channel = FileChannel.open(segment)) {
      for (long position = startPosition; position < channel.size(); ) {
        RecordBatch batch = parseValidBatch(readBatch(channel, position));
        if (batch == null
            || (entryIndex >= 0 && position == startPosition
                ? batch.lastOffset() != offset + index.getInt(entryIndex)
                : batch.baseOffset() != offset)) {
          return false;
        }
        position += batch.sizeInBytes();
        offset = batch.nextOffset();
      }
    }
    return true;
  }

  /** Returns the size of the leading valid batches that are consecutive from {@code offset}. */
  static int countValidBytes(ByteBuffer batches, long offset) {
    ByteBuffer remaining = batches.slice();
    long nextOffset = offset;
    while (parseValidBatch(remaining) instanceof RecordBatch batch
        && batch.baseOffset() == nextOffset) {
      remaining.position(remaining.position() + batch.sizeInBytes());
      nextOffset = batch.nextOffset();
    }
    return remaining.position();
  }

  /** Returns no bytes if the batch's length field does not fit the file. */
  static ByteBuffer readBatch(FileChannel channel, long position) throws IOException {
    ByteBuffer header = readBytes(channel, position, Records.LOG_OVERHEAD);
    long length = header.hasRemaining() ? header.getInt(Records.SIZE_OFFSET) : 0;
    return readBytes(channel, position, length > 0 ? Records.LOG_OVERHEAD + length : 0);
  }

  /** A batch is identified by its checksum, and also by its base offset, length and epoch. */
  private static boolean isSameBatch(ByteBuffer copy, ByteBuffer local) {
    return local.hasRemaining()
        && (copy.getInt(CHECKSUM_INDEX) == local.getInt(CHECKSUM_INDEX)
            || copy.slice(0, Records.MAGIC_OFFSET).equals(local.slice(0, Records.MAGIC_OFFSET)));
  }

  static @Nullable RecordBatch parseValidBatch(ByteBuffer bytes) {
    try {
      RecordBatch batch = MemoryRecords.readableRecords(bytes.slice()).firstBatch();
      return batch != null && batch.magic() == RecordBatch.MAGIC_VALUE_V2 && batch.isValid()
          ? batch
          : null;
    } catch (KafkaException _) {
      return null;
    }
  }

  /** Returns no bytes if the file has fewer than {@code byteCount} after {@code position}. */
  static ByteBuffer readBytes(FileChannel channel, long position, long byteCount)
      throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(position + byteCount > channel.size() ? 0 : Math.toIntExact(byteCount));
    Utils.readFullyOrFail(channel, bytes, position, "record batch");
    return bytes.flip();
  }
}
