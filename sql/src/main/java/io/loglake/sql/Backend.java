package io.loglake.sql;

<<<<<<< HEAD
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.function.Consumer;
||||||| parent of 21f71a61 (slice)
=======
import java.util.List;
import java.util.function.Supplier;
>>>>>>> 21f71a61 (slice)

/** A session as {@code pg_cancel_backend} and {@code pg_terminate_backend} see it. Thread-safe. */
final class Backend {
  private final int processId;
  private final UserIdentity user;
  private final Runnable cancelHandler;
<<<<<<< HEAD
  private volatile Consumer<LogLakeException> terminationHandler;
||||||| parent of 21f71a61 (slice)
  private volatile Runnable terminationHandler;
=======
  private volatile Runnable terminationHandler;
  private volatile Supplier<List<String>> cursorLister = List::of;
>>>>>>> 21f71a61 (slice)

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

  void setCursorLister(Supplier<List<String>> lister) {
    cursorLister = lister;
  }

  /** Only the session's own thread may call this. */
  List<String> listCursorNames() {
    return cursorLister.get();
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
