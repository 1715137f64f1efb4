package io.loglake.core;

/**
 * The share of a node that pays for work which runs outside the query scheduler, such as a load.
 * Equal accounts are the same share. Thread-safe.
 */
public interface CpuAccount {
  /** Work for no user. */
  CpuAccount NONE = _ -> {};

  void chargeCpu(long cpuNanos);
}
