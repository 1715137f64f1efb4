package io.loglake.core;

/** Pays for work that runs outside the query scheduler, such as a load. Thread-safe. */
public interface CpuAccount {
  /** Work for no query. */
  CpuAccount NONE = (_, _) -> {};

  /**
   * Work that {@code isShared} with other queries counts toward the user's share, but not as a cost
   * of the query.
   */
  void chargeCpu(long cpuNanos, boolean isShared);

  /** Notes that work for this account takes a core, until the returned action runs. */
  default Runnable startWork() {
    return () -> {};
  }

  /** Returns an object that is equal for all accounts of one share of the node. */
  default Object getShareIdentity() {
    return this;
  }
}
