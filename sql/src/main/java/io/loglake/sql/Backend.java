package io.loglake.sql;

/** A session as {@code pg_cancel_backend} and {@code pg_terminate_backend} see it. Thread-safe. */
final class Backend {
  private final int processId;
  private final String userName;
  private final Runnable cancelHandler;
  private volatile Runnable terminationHandler;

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

  void deliverSignal(boolean terminates) {
    (terminates ? terminationHandler : cancelHandler).run();
  }
}
