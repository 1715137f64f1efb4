package io.loglake.cache.segment;

import io.loglake.core.cost.NodeLoad;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Limits the CPU time of costly index builds while scans queue. Every scan waits for its slowest
 * node, so a burst of builds on one node would delay all of them. Thread-safe.
 */
public final class BuildPacer {
  /** The shares of the node's cores. A node that stays behind needs its indexes most. */
  private static final double NORMAL_SHARE = 0.05;

  private static final double REDUCED_SHARE = 0.015;

  /** The JIT compiler is warming up while it runs for this share of the time. */
  private static final double MIN_WARM_UP_COMPILER_SHARE = 0.3;

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();

  private final int coreCount;
  private volatile Supplier<NodeLoad> load = () -> NodeLoad.IDLE;
  private volatile boolean isWarmingUp;
  private boolean isStopped;
  private long compilerMillis;
  private long compilerSampleNanos = System.nanoTime();

  /** The CPU time that builds have used beyond their share, as of {@link #debtTimeNanos}. */
  private long debtNanos;

  private long debtTimeNanos = System.nanoTime();

  public BuildPacer(int coreCount) {
    this.coreCount = coreCount;
  }

  /** {@code supplier} is called every few milliseconds during a build. */
  public void setLoadSupplier(Supplier<NodeLoad> supplier) {
    load = supplier;
  }

  /** Is called about once a second. */
  public synchronized void updateWarmUp(boolean isLoadingShards) {
    long nowNanos = System.nanoTime();
    long totalMillis = COMPILER.getTotalCompilationTime();
    isWarmingUp =
        isLoadingShards
            || TimeUnit.MILLISECONDS.toNanos(totalMillis - compilerMillis)
                > MIN_WARM_UP_COMPILER_SHARE * (nowNanos - compilerSampleNanos);
    compilerMillis = totalMillis;
    compilerSampleNanos = nowNanos;
  }

  /** Lets the running builds finish at full speed. */
  synchronized void stopPacing() {
    isStopped = true;
  }

  boolean isIdle() {
    return load.get() == NodeLoad.IDLE;
  }

  /**
   * Returns an action that the calling thread runs between the steps of its builds. It charges the
   * CPU time since its last call, and waits until the share covers that.
   */
  Runnable createCheckpoint() {
    return new Runnable() {
      private long cpuNanos = IndexCosts.getThreadCpuNanos();
      private long stepStartNanos = System.nanoTime();

      @Override
      public void run() {
        if (System.nanoTime() - stepStartNanos < STEP_NANOS) {
          return;
        }
        long usedNanos = IndexCosts.getThreadCpuNanos() - cpuNanos;
        while (updateDebt(usedNanos, load.get()) > 0) {
          usedNanos = 0;
          LockSupport.parkNanos(POLL_NANOS);
        }
        cpuNanos = IndexCosts.getThreadCpuNanos();
        stepStartNanos = System.nanoTime();
      }
    };
  }

  private synchronized long updateDebt(long usedNanos, NodeLoad current) {
    double coreShare =
        switch (current) {
          case IDLE -> isWarmingUp ? NORMAL_SHARE : 1;
          case BUSY -> isWarmingUp ? REDUCED_SHARE : NORMAL_SHARE;
          case BEHIND -> REDUCED_SHARE;
        };
    long nowNanos = System.nanoTime();
    debtNanos =
        Math.max(0, debtNanos - (long) (coreShare * coreCount * (nowNanos - debtTimeNanos)))
            + usedNanos;
    debtTimeNanos = nowNanos;
    return isStopped ? 0 : debtNanos - STEP_NANOS;
  }
}
