package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/** The columns of a prepared statement have changed, so the client must prepare it again. */
public final class StalePlanException extends LogLakeException {
  private static final long serialVersionUID = 1L;

  StalePlanException() {
    super(ErrorCode.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
