package io.loglake.core.cluster;

/**
 * The factor by which tables with little traffic write files less often. It grows with the number
 * of such tables that receive records, and the ingest coordinator publishes it.
 */
public final class QuietTableSlowdown {
  /** Absent while the factor is 1. */
  public static final String PROPERTY = "ingest/quiet-table-slowdown";

  public static final int MAX_FACTOR = 5;

  private QuietTableSlowdown() {}

  public static int readFactor(Membership membership) {
    return membership.findPropertyValue(PROPERTY).map(Integer::parseInt).orElse(1);
  }
}
