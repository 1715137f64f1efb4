package io.loglake.cache.derived;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/**
 * A derived column has no value for some row. A query may not select that row, so it must evaluate
 * the expression itself.
 */
public final class DerivationFailedException extends LogLakeException {
  private static final long serialVersionUID = 1L;

  DerivationFailedException(String cause) {
    super(ErrorCode.INVALID_PARAMETER_VALUE, "Cannot compute a derived column: " + cause);
  }
}
