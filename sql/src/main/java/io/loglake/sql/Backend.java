package io.loglake.sql;

import java.util.List;
import java.util.function.Supplier;

/** A session as {@code pg_cancel_backend} and {@code pg_terminate_backend} see it. Thread-safe. */
final class Backend {
  private final int processId;
  private final String userName;
  private final Runnable cancelHandler;
  private volatile Runnable terminationHandler;
  private volatile Supplier<List<String>> cursorLister = List::of;

  Backend(int processId, String userName, Runnable cancelHandler) {
    this.processId = processId;
    this.userName = userName;
    this.cancelHandler = cancelHandler;
    terminationHandler = cancelHandler;
  }

  int getProcessId() {
    return processId;
  }

  String getUserName() {
    return userName;
  }

  void setTerminationHandler(Runnable handler) {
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
    (terminates ? terminationHandler : cancelHandler).run();
  }
}
