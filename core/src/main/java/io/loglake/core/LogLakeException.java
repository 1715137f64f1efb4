package io.loglake.core;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A failure with an error code. The code and the message cross RPC calls unchanged. */
public class LogLakeException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_MESSAGE_CODE_POINTS = 16_384;

  private final ErrorCode errorCode;

  public LogLakeException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  public LogLakeException(ErrorCode errorCode, String message, @Nullable Throwable cause) {
    super(truncateMessage(message), cause);
    this.errorCode = errorCode;
  }

  /** Unwraps future wrappers and maps any other exception type to an error code. */
  public static LogLakeException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if ((failure instanceof CompletionException || failure instanceof ExecutionException)
        && cause != null) {
      return from(cause);
    }
    return switch (failure) {
      case LogLakeException exception -> exception;
      case CancellationException _, InterruptedException _ ->
          new LogLakeException(ErrorCode.QUERY_CANCELED, "Operation was canceled", failure);
      case TimeoutException _ ->
          new LogLakeException(ErrorCode.UNAVAILABLE, "Operation timed out", failure);
      case RejectedExecutionException _ ->
          new LogLakeException(
              ErrorCode.UNAVAILABLE, "The node is shutting down or has no free thread", failure);
      default -> new LogLakeException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
    };
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  /** A message can quote a value of megabytes, and no memory is reserved for sending it. */
  private static String truncateMessage(String message) {
    return message.codePointCount(0, message.length()) > MAX_MESSAGE_CODE_POINTS
        ? message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_CODE_POINTS)) + "..."
        : message;
  }
}
