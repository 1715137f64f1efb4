package io.loglake.catalog.state;

import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a command.
 *
 * @param message the reason if the command was not applied
 * @param errorCode set if the command was invalid, rather than in conflict with the state
 */
public record CommandResult(
    boolean isApplied,
    long snapshotId,
    String message,
    @Nullable ErrorCode errorCode,
    @Nullable TableDefinition createdTable) {
  static final CommandResult APPLIED = createApplied(0);

  static CommandResult createApplied(long snapshotId) {
    return new CommandResult(true, snapshotId, "", null, null);
  }

  static CommandResult createConflict(String reason) {
    return new CommandResult(false, 0, reason, null, null);
  }

  static CommandResult createError(LogLakeException exception) {
    return new CommandResult(
        false, 0, String.valueOf(exception.getMessage()), exception.getErrorCode(), null);
  }

  public CommandResult throwIfError() {
    if (errorCode != null) {
      throw new LogLakeException(errorCode, message);
    }
    return this;
  }

  CommitResult toCommitResult() {
    return isApplied ? new CommitResult.Committed(snapshotId) : new CommitResult.Conflict(message);
  }
}
