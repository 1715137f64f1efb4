package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.RequestMemory;
import io.loglake.sql.StalePlanException;
import io.loglake.sql.parser.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes and buffers the messages to one client. One thread at a time may use it. */
final class BackendWriter {
  private static final int FLUSH_BYTES = 64 * 1024;
  private static final int MAX_WRITE_BYTES = 4 * FLUSH_BYTES;
  private static final int INITIAL_BUFFER_BYTES = 1024;
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(5);
  private static final Logger LOG = LoggerFactory.getLogger(BackendWriter.class);

  private final Channel channel;
  private @Nullable ByteBuf buffer;
  private int nextBufferBytes = INITIAL_BUFFER_BYTES;

  private final RequestMemory memory;
  private final Semaphore streamPermits;
  private boolean hasStreamPermit;

  /** A result holds one of {@code streamPermits} once its rows have filled the buffer. */
  BackendWriter(Channel channel, MemoryPool.Owner memoryOwner, Semaphore streamPermits) {
    this.streamPermits = streamPermits;
    memory = new RequestMemory(memoryOwner);
    channel.closeFuture().addListener(_ -> memory.close());
    this.channel = channel;
  }

  void writeMessage(char type) {
    writeMessage(type, _ -> {});
  }

  /** Appends a message. If {@code bodyWriter} throws, nothing is appended. */
  void writeMessage(char type, Consumer<ByteBuf> bodyWriter) {
    if (buffer == null) {
      buffer = new ReservedBuffer(nextBufferBytes);
      nextBufferBytes = INITIAL_BUFFER_BYTES;
    }
    ByteBuf output = buffer;
    int start = output.writerIndex();
    try {
      bodyWriter.accept(output.writeByte(type).writeInt(0));
    } catch (RuntimeException exception) {
      output.writerIndex(start);
      throw exception;
    }
    output.setInt(start + 1, output.writerIndex() - start - 1);
  }

  /** Appends a row. Throws {@code OVERLOADED} if it needs a permit and none is available. */
  void writeRowMessage(char type, Consumer<ByteBuf> bodyWriter) {
    writeMessage(
        type,
        output -> {
          bodyWriter.accept(output);
          // A refusal here discards the row, which may be large.
          acquireStreamPermitIfFull();
        });
  }

  private void acquireStreamPermitIfFull() {
    if (isFull()) {
      acquireStreamPermit();
    }
  }

  /** Bounds the threads and buffers of transfers that wait for their clients. */
  void acquireStreamPermit() {
    if (!hasStreamPermit) {
      if (!streamPermits.tryAcquire()) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "Too many clients of this node have unread results or unsent COPY data; retry later");
      }
      hasStreamPermit = true;
    }
  }

  void releaseStreamPermit() {
    if (hasStreamPermit) {
      hasStreamPermit = false;
      streamPermits.release();
    }
  }

  boolean isFull() {
    return buffer != null && buffer.readableBytes() >= FLUSH_BYTES;
  }

  /** Writes a zero-terminated string. */
  static ByteBuf writeString(ByteBuf output, String text) {
    ByteBufUtil.writeUtf8(output, text.replace('\0', '\uFFFD'));
    return output.writeByte(0);
  }

  /**
   * {@code positionOffset} is the number of characters that precede the statement in the client's
   * text.
   */
  void writeError(String severity, LogLakeException error, int positionOffset) {
    if (error.getErrorCode() == ErrorCode.INTERNAL_ERROR) {
      LOG.error("Internal error on the connection from {}", channel.remoteAddress(), error);
    }
    writeMessage(
        'E',
        output -> {
          writeString(output, "S" + severity);
          writeString(output, "V" + severity);
          writeString(output, "C" + error.getErrorCode().getSqlState());
          writeString(output, "M" + error.getMessage());
          if (error instanceof StalePlanException) {
            // Drivers prepare the statement again only if the error names this routine.
            writeString(output, "RRevalidateCachedQuery");
          }
          if (error instanceof SqlException detailed) {
            if (detailed.getPosition() > 0) {
              writeString(output, "P" + (detailed.getPosition() + positionOffset));
            }
            if (detailed.getHint() != null) {
              writeString(output, "H" + detailed.getHint());
            }
          }
          output.writeByte(0);
        });
  }

  void writeNotice(String message) {
    writeMessage(
        'N',
        output -> {
          List.of("SNOTICE", "VNOTICE", "C00000", "M" + message)
              .forEach(field -> writeString(output, field));
          output.writeByte(0);
        });
  }

  /** Sends {@code error} as FATAL and closes the connection. */
  void closeWithError(LogLakeException error) {
    writeError("FATAL", error, 0);
    flush().addListener(ChannelFutureListener.CLOSE);
  }

  ChannelFuture flush() {
    ByteBuf pending = buffer;
    buffer = null;
    memory.resizeReservation(0);
    return pending == null ? channel.newSucceededFuture() : channel.writeAndFlush(pending);
  }

  void flushIfFull() {
    if (isFull()) {
      flushWithBackpressure();
      // More rows are likely to follow, and growing a buffer copies it.
      nextBufferBytes = FLUSH_BYTES + FLUSH_BYTES / 8;
    }
  }

  /** Flushes, and blocks while the client is not reading. Not for the event loop. */
  void flushWithBackpressure() {
    // The channel copies what it is given to direct memory, so a large row goes in parts.
    while (buffer != null && buffer.readableBytes() > MAX_WRITE_BYTES) {
      awaitWritability(channel.writeAndFlush(buffer.readRetainedSlice(MAX_WRITE_BYTES)));
    }
    awaitWritability(flush());
  }

  private void awaitWritability(ChannelFuture write) {
    if (!channel.isWritable()
        && !(write.awaitUninterruptibly(WRITE_TIMEOUT.toMillis()) && write.isSuccess())) {
      channel.close();
      throw new LogLakeException(
          ErrorCode.QUERY_CANCELED, "The client disconnected or stopped reading");
    }
  }

  /** Reserves memory before it grows for a large row. */
  private final class ReservedBuffer extends UnpooledHeapByteBuf {
    ReservedBuffer(int initialBytes) {
      super(UnpooledByteBufAllocator.DEFAULT, initialBytes, Integer.MAX_VALUE);
    }

    @Override
    public ByteBuf capacity(int newBytes) {
      // The old and the new array are both live during the copy.
      memory.resizeReservation(newBytes > MAX_WRITE_BYTES ? (long) capacity() + newBytes : 0);
      return super.capacity(newBytes);
    }
  }
}
