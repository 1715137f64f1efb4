package io.loglake.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.RequestMemory;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * A message from the client, with a read position. Start-up packets have the type {@link #STARTUP}.
 */
final class FrontendMessage {
  static final char STARTUP = 0;

  private final char type;
  private final ByteBuffer body;

  private final RequestMemory memory;

  FrontendMessage(char type, int bodyBytes, RequestMemory memory) {
    memory.resizeReservation(bodyBytes);
    this.type = type;
    this.body = ByteBuffer.allocate(bodyBytes);
    this.memory = memory;
  }

  byte[] getBody() {
    return body.array();
  }

  void releaseMemory() {
    memory.close();
  }

  char getType() {
    return type;
  }

  /** Returns an estimate of the heap that the message occupies. */
  int getSizeBytes() {
    return body.capacity() + 128;
  }

  int readByte() {
    return requireBytes(1).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(requireBytes(2).getShort());
  }

  int readInt() {
    return requireBytes(4).getInt();
  }

  byte[] readBytes(int length) {
    requireBytes(length);
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }

  String readRemainingText() {
    return decodeText(readBytes(body.remaining()));
  }

  /** Reads a zero-terminated string. */
  String readString() {
    int end = body.position();
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    byte[] bytes = readBytes(end - body.position());
    readByte();
    return decodeText(bytes);
  }

  static String decodeText(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      throw new LogLakeException(
          ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
          "Invalid byte sequence for encoding UTF8",
          exception);
    }
  }

  private ByteBuffer requireBytes(int length) {
    if (length < 0 || length > body.remaining()) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Truncated message: expectedBytes=%d, remainingBytes=%d"
              .formatted(length, body.remaining()));
    }
    return body;
  }
}
