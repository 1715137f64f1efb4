package io.loglake.scan;

/** Abandons a kernel that has produced no output yet, so that the engine runs its operator. */
public final class KernelDeclinedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public KernelDeclinedException(String reason) {
    super(reason, null, false, false);
  }
}
