package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.List;

/** The functions that cancel a statement or end a session. The SQL layer delivers the signals. */
public final class BackendSignals {
  /** Bound on the thread that reads the result of a statement. */
  public static final ScopedValue<Sender> SENDER = ScopedValue.newInstance();

  static final List<String> FUNCTION_NAMES = List.of("pg_cancel_backend", "pg_terminate_backend");

  private BackendSignals() {}

  /** Sends signals on behalf of the statement's user. */
  @FunctionalInterface
  public interface Sender {
    /** Returns whether the session exists. */
    boolean signalBackend(int processId, boolean terminates);
  }

  static void register(ScalarRegistry registry) {
    for (String name : FUNCTION_NAMES) {
      registry.addRows(
          name + "(integer) boolean",
          row ->
              SENDER
                  .orElseThrow(
                      () ->
                          new LogLakeException(
                              ErrorCode.FEATURE_NOT_SUPPORTED,
                              name + " cannot be applied to the rows of a stored table"))
                  .signalBackend(row.getInt(0), name.equals(FUNCTION_NAMES.getLast())));
    }
  }
}
