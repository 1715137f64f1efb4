package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.function.Consumer;

/** A session as {@code pg_cancel_backend} and {@code pg_terminate_backend} see it. Thread-safe. */
final class Backend {
  private final int processId;
  private final UserIdentity user;
  private final Runnable cancelHandler;
  private volatile Consumer<LogLakeException> terminationHandler;

  Backend(int processId, UserIdentity user, Runnable cancelHandler) {
    this.processId = processId;
    this.user = user;
    this.cancelHandler = cancelHandler;
    terminationHandler = _ -> cancelHandler.run();
  }

  int getProcessId() {
    return processId;
  }

  UserIdentity getUser() {
    return user;
  }

  void setTerminationHandler(Consumer<LogLakeException> handler) {
    terminationHandler = handler;
  }

  void deliverSignal(boolean terminates) {
    if (terminates) {
      terminateSession(
          new LogLakeException(
              ErrorCode.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    } else {
      cancelHandler.run();
    }
  }

  void terminateSession(LogLakeException cause) {
    terminationHandler.accept(cause);
  }
}
