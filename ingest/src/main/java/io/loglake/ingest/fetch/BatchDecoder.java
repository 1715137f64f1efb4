package io.loglake.ingest.fetch;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Objects;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of Kafka batches through one reused buffer, without an object or a copy
 * per record. Its memory is bounded whatever a batch decompresses to. Not thread-safe.
 */
public final class BatchDecoder implements AutoCloseable {
  /** Longer values are cut to this length. */
  public static final int MAX_VALUE_BYTES = 16 << 20;

  private static final int BUFFER_BYTES = 2 << 20;
  private static final int READ_BYTES = 128 << 10;

  /** Covers the length, attributes, timestamp, offset and key length of a record. */
  private static final int MAX_PREFIX_BYTES = 32;

  private static final long MIN_TIMESTAMP_MILLIS =
      Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIMESTAMP_MILLIS =
      Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private final BufferSupplier bufferSupplier = BufferSupplier.create();
  private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
  private byte[] buffer = new byte[BUFFER_BYTES];
  private InputStream input = InputStream.nullInputStream();
  private int position;
  private int limit;
  private @Nullable RejectionKey rejectionKey;

  /** The offset in the decompressed batch of {@code buffer[0]}. */
  private long bufferOffset;

  /** Receives records. The array is valid only during the call. */
  @FunctionalInterface
  public interface RecordConsumer {
    /** {@code bytes} is null for a null value. */
    void acceptRecord(
        long offset, long timestampMillis, byte @Nullable [] bytes, int start, int length);
  }

  /**
   * {@code source} is a heap buffer with exactly the bytes of {@code batch}, whose checksum is
   * valid.
   */
  public void decodeBatch(RecordBatch batch, ByteBuffer source, RecordConsumer consumer) {
    if (!(batch instanceof DefaultRecordBatch current)) {
      rejectionKey = null;
      decodeLegacyBatch(batch, consumer);
      return;
    }
    position = 0;
    limit = 0;
    bufferOffset = 0;
    boolean isDecompressed =
        batch.compressionType() == CompressionType.ZSTD && tryDecompressZstd(source);
    try (InputStream stream =
        isDecompressed
            ? InputStream.nullInputStream()
            : current.recordInputStream(bufferSupplier)) {
      input = stream;
      decodeRecords(current, consumer);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "Cannot decode the Kafka batch at offset " + batch.baseOffset(), exception);
    } finally {
      input = InputStream.nullInputStream();
      buffer = buffer.length > BUFFER_BYTES ? new byte[BUFFER_BYTES] : buffer;
    }
  }

  /** A producer may pass any number as a timestamp, such as nanoseconds. */
  public static boolean isValidTimestamp(long timestampMillis) {
    return timestampMillis >= MIN_TIMESTAMP_MILLIS && timestampMillis <= MAX_TIMESTAMP_MILLIS;
  }

  /** Returns the {@link RejectionKey} of the record that is being consumed. */
  public @Nullable RejectionKey getRejectionKey() {
    return rejectionKey;
  }

  @Override
  public void close() {
    zstd.close();
    bufferSupplier.close();
  }

  /**
   * One call avoids the window copy and the context allocation of a stream. Fails for a large
   * batch.
   */
  private boolean tryDecompressZstd(ByteBuffer source) {
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    try {
      limit =
          zstd.decompressByteArray(
              buffer,
              0,
              buffer.length,
              source.array(),
              source.arrayOffset() + source.position() + headerBytes,
              source.remaining() - headerBytes);
      return true;
    } catch (ZstdException _) {
      return false;
    }
  }

  private void decodeRecords(DefaultRecordBatch batch, RecordConsumer consumer) throws IOException {
    long baseOffset = batch.baseOffset();
    boolean hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    long baseMillis = hasAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    for (int remainingCount = Objects.requireNonNull(batch.countOrNull());
        remainingCount > 0;
        remainingCount--) {
      fillBuffer(MAX_PREFIX_BYTES);
      long recordLength = readVarLong();
      long recordEnd = bufferOffset + position + recordLength;
      position++;
      long timestampDelta = readVarLong();
      long offset = baseOffset + readVarLong();
      readKey(Math.max(0, readVarLong()));
      fillBuffer(MAX_PREFIX_BYTES);
      long valueLength = readVarLong();
      int length = Math.clamp(valueLength, 0, MAX_VALUE_BYTES);
      fillBuffer(length);
      if (limit - position < length || bufferOffset + position + length > recordEnd) {
        throw new EOFException("The value at offset " + offset + " is incomplete");
      }
      consumer.acceptRecord(
          offset,
          hasAppendTime ? baseMillis : baseMillis + timestampDelta,
          valueLength < 0 ? null : buffer,
          position,
          length);
      skipBytes(recordEnd - bufferOffset - position);
    }
    fillBuffer(1);
    if (position != limit) {
      throw new IOException("The batch has more records than its header states");
    }
  }

  private void readKey(long length) throws IOException {
    rejectionKey = null;
    if (length == RejectionKey.LENGTH) {
      fillBuffer(RejectionKey.LENGTH);
      rejectionKey = RejectionKey.decodeKey(buffer, position);
    }
    skipBytes(length);
  }

  /** Reads a zigzag-encoded integer. */
  private long readVarLong() throws EOFException {
    long value = 0;
    for (int shift = 0; position < limit; shift += 7) {
      byte next = buffer[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (value >>> 1) ^ -(value & 1);
      }
    }
    throw new EOFException("A record is incomplete");
  }

  private void skipBytes(long byteCount) throws IOException {
    if (byteCount <= limit - position) {
      position += (int) byteCount;
      return;
    }
    input.skipNBytes(byteCount - (limit - position));
    bufferOffset += position + byteCount;
    position = 0;
    limit = 0;
  }

  /** Makes {@code byteCount} bytes available, unless the batch ends before. */
  private void fillBuffer(int byteCount) throws IOException {
    if (limit - position < byteCount) {
      readMore(byteCount);
    }
  }

  private void readMore(int byteCount) throws IOException {
    byte[] target = byteCount > buffer.length ? new byte[byteCount] : buffer;
    System.arraycopy(buffer, position, target, 0, limit - position);
    buffer = target;
    bufferOffset += position;
    limit -= position;
    position = 0;
    limit += input.readNBytes(buffer, limit, Math.max(byteCount, READ_BYTES) - limit);
  }

  /** Message formats 0 and 1, which old segments of a long-lived topic may hold. */
  private void decodeLegacyBatch(RecordBatch batch, RecordConsumer consumer) {
    try (CloseableIterator<org.apache.kafka.common.record.internal.Record> records =
        batch.streamingIterator(bufferSupplier)) {
      records.forEachRemaining(
          record -> {
            byte[] value = Utils.toNullableArray(record.value());
            consumer.acceptRecord(
                record.offset(), record.timestamp(), value, 0, value == null ? 0 : value.length);
          });
    }
  }
}
