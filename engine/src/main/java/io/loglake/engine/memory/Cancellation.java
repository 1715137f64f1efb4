package io.loglake.engine.memory;

/** Lets a function whose one call may take long stop when its query is canceled. */
public final class Cancellation {
  /** The query for which the current thread evaluates expressions. */
  public static final ScopedValue<QueryContext> CONTEXT = ScopedValue.newInstance();

  private static final int CHECK_INTERVAL = 32;
  private static final int MIN_CHECKED_LENGTH = 64;

  private Cancellation() {}

  /** Throws if the query is canceled, and may give the core to another task. */
  public static void checkQuery() {
    if (CONTEXT.isBound()) {
      CONTEXT.get().checkCanceled();
    }
  }

  /** Checks in some of the iterations of a loop that counts {@code index} up. */
  public static void checkIteration(int index) {
    if ((index & (CHECK_INTERVAL - 1)) == CHECK_INTERVAL - 1) {
      checkQuery();
    }
  }

  /** Checks before a repeated step that reads {@code length} characters, unless they are few. */
  public static void checkStep(long length) {
    if (length >= MIN_CHECKED_LENGTH) {
      checkQuery();
    }
  }
}
