package io.loglake.rpc;

import com.google.common.hash.Hashing;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.nio.charset.StandardCharsets;

/** One message of a connection. {@code methodId} is set in requests only. */
@SuppressWarnings("ArrayRecordComponent")
record Message(Type type, long callId, long methodId, byte[] body) {
  static final int MAX_BODY_BYTES = 1 << 30;
  static final byte[] EMPTY_BODY = new byte[0];
  static final Message KEEP_ALIVE = new Message(Type.KEEP_ALIVE, 0, 0, EMPTY_BODY);

  /** The ordinal is the value on the wire. */
  enum Type {
    REQUEST,
    RESPONSE,
    ERROR,
    CANCEL,
    KEEP_ALIVE
  }

  static long computeMethodId(RpcMethod method) {
    return Hashing.murmur3_128().hashUnencodedChars(method.name()).asLong();
  }

  static Message createError(long callId, LogLakeException failure) {
    return new Message(
        Type.ERROR,
        callId,
        0,
        (failure.getErrorCode().name() + " " + failure.getMessage())
            .getBytes(StandardCharsets.UTF_8));
  }

  static LogLakeException createSizeError(int bodyBytes) {
    return new LogLakeException(
        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
        "RPC message of %d bytes exceeds the limit of %d".formatted(bodyBytes, MAX_BODY_BYTES));
  }

  /** Returns the failure that an ERROR message carries. */
  LogLakeException decodeError() {
    String text = new String(body, StandardCharsets.UTF_8);
    int separator = text.indexOf(' ');
    ErrorCode code =
        com.google.common.base.Enums.getIfPresent(ErrorCode.class, text.substring(0, separator))
            .or(ErrorCode.INTERNAL_ERROR);
    return new LogLakeException(code, text.substring(separator + 1));
  }
}
