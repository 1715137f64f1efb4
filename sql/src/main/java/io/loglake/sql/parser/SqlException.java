package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import org.jspecify.annotations.Nullable;

/**
 * An error in a statement's text, with the fields that the wire protocol reports beside the
 * message.
 */
public final class SqlException extends LogLakeException {
  private static final long serialVersionUID = 1L;
  private final int position;
  private final @Nullable String hint;

  public SqlException(ErrorCode errorCode, String message, int position, @Nullable String hint) {
    super(errorCode, message);
    this.position = position;
    this.hint = hint;
  }

  /** Returns the 1-based code point index into the statement's text, or 0 if unknown. */
  public int getPosition() {
    return position;
  }

  public @Nullable String getHint() {
    return hint;
  }
}
