package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Splits the client's bytes into {@link FrontendMessage}s. An oversized message of an authenticated
 * client is skipped and passed on as a {@link RejectedMessage}, so the connection stays usable.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BYTES = 10_000;

  private boolean expectsStartupPacket = true;
  private boolean isAuthenticated;
  private long maxBodyBytes = MAX_HANDSHAKE_BYTES;
  private long bytesToSkip;

  /** A message whose body exceeded the limit. */
  record RejectedMessage(char type, LogLakeException cause) {}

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
      int skippedBytes = (int) Math.min(bytesToSkip, input.readableBytes());
      input.skipBytes(skippedBytes);
      bytesToSkip -= skippedBytes;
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
    if (bodyBytes > maxBodyBytes) {
      input.skipBytes(headerBytes);
      bytesToSkip = bodyBytes;
      output.add(
          new RejectedMessage(
              type,
              new LogLakeException(
                  ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                  "Message of %d bytes exceeds server.max_request_size=%d"
                      .formatted(bodyBytes, maxBodyBytes))));
    } else if (input.readableBytes() >= headerBytes + bodyBytes) {
      byte[] body = new byte[(int) bodyBytes];
      input.skipBytes(headerBytes).readBytes(body);
      output.add(new FrontendMessage(type, body));
    }
  }
}
