package io.loglake.catalog.state;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/**
 * The state of a catalog that cannot show that it is current and the only owner of its objects. It
 * serves no snapshot, accepts no commit and deletes nothing. It still tracks nodes, because the
 * blob service needs their list.
 *
 * @param needsRestore false if a successful {@link Command.CheckOwnership} ends the suspension
 * @param sequence the number of the last delta before the suspension
 */
public record Suspension(boolean needsRestore, String reason, long sequence) {
  public LogLakeException createError() {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        (needsRestore
                ? "The catalog is suspended until `loglake catalog restore` is run: "
                : "The catalog is suspended until it has been compared with the object store, which may need all blob nodes: ")
            + reason);
  }
}
