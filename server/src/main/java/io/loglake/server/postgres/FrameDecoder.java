package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.RequestMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits the client's bytes into {@link FrontendMessage}s. A message of an authenticated client
 * that is oversized, or for which the node has no memory, is skipped and passed on as a {@link
 * RejectedMessage}, so the connection stays usable. The boundaries of CopyData messages have no
 * meaning, so one of any size is passed on as several small ones.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BYTES = 10_000;
  private static final int MAX_COPY_PART_BYTES = 64 << 10;

  private boolean expectsStartupPacket = true;
  private boolean isAuthenticated;
  private long maxBodyBytes = MAX_HANDSHAKE_BYTES;
  private long bytesToSkip;

  /** The bytes of the arriving CopyData message that belong to no part yet. */
  private long remainingCopyBytes;

  private final MemoryPool.Owner memoryOwner;

  /**
   * The message that is arriving. Its bytes go to the heap at once, which keeps direct memory free.
   */
  private @Nullable FrontendMessage message;

  private int receivedBytes;

  /** A message whose body was skipped. */
  record RejectedMessage(char type, LogLakeException cause) {}

  FrameDecoder(MemoryPool.Owner memoryOwner) {
    this.memoryOwner = memoryOwner;
  }

  void finishStartup() {
    expectsStartupPacket = false;
  }

  void finishAuthentication(long maxBodyBytes) {
    this.isAuthenticated = true;
    this.maxBodyBytes = maxBodyBytes;
  }

  boolean hasBufferedBytes() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (bytesToSkip > 0) {
      skipBody(input);
      return;
    }
    if (message != null) {
      receiveBody(message, input, output);
      return;
    }
    if (remainingCopyBytes > 0) {
      beginCopyPart(input, output);
      return;
    }
    int headerBytes = expectsStartupPacket ? 4 : 5;
    if (input.readableBytes() < headerBytes) {
      return;
    }
    char type =
        expectsStartupPacket
            ? FrontendMessage.STARTUP
            : (char) input.getUnsignedByte(input.readerIndex());
    long bodyBytes = input.getInt(input.readerIndex() + headerBytes - 4) - 4L;
    if (bodyBytes < 0 || (bodyBytes > maxBodyBytes && !isAuthenticated)) {
      bytesToSkip = Long.MAX_VALUE;
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "Invalid message length: bodyBytes=" + bodyBytes);
    }
    input.skipBytes(headerBytes);
    if (type == 'd' && isAuthenticated) {
      remainingCopyBytes = bodyBytes;
      beginCopyPart(input, output);
    } else if (bodyBytes > maxBodyBytes) {
      rejectMessage(
          type,
          bodyBytes,
          new LogLakeException(
              ErrorCode.PROGRAM_LIMIT_EXCEEDED,
              "Message of %d bytes exceeds server.max_request_size=%d"
                  .formatted(bodyBytes, maxBodyBytes)),
          output);
    } else {
      beginMessage(type, (int) bodyBytes, input, output);
    }
  }

  private void beginCopyPart(ByteBuf input, List<Object> output) {
    int partBytes = (int) Math.min(remainingCopyBytes, MAX_COPY_PART_BYTES);
    remainingCopyBytes -= partBytes;
    beginMessage('d', partBytes, input, output);
  }

  private void beginMessage(char type, int bodyBytes, ByteBuf input, List<Object> output) {
    try {
      message = new FrontendMessage(type, bodyBytes, new RequestMemory(memoryOwner));
      receivedBytes = 0;
      receiveBody(message, input, output);
    } catch (LogLakeException refusal) {
      rejectMessage(type, bodyBytes, refusal, output);
      // ByteToMessageDecoder requires that a call with output consumes input.
      skipBody(input);
    }
  }

  private void rejectMessage(
      char type, long bodyBytes, LogLakeException cause, List<Object> output) {
    bytesToSkip = bodyBytes + remainingCopyBytes;
    remainingCopyBytes = 0;
    output.add(new RejectedMessage(type, cause));
  }

  private void skipBody(ByteBuf input) {
    int skippedBytes = (int) Math.min(bytesToSkip, input.readableBytes());
    input.skipBytes(skippedBytes);
    bytesToSkip -= skippedBytes;
  }

  private void receiveBody(FrontendMessage target, ByteBuf input, List<Object> output) {
    byte[] body = target.getBody();
    int length = Math.min(input.readableBytes(), body.length - receivedBytes);
    input.readBytes(body, receivedBytes, length);
    receivedBytes += length;
    if (receivedBytes == body.length) {
      message = null;
      output.add(target);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (message != null) {
      message.releaseMemory();
    }
  }
}
