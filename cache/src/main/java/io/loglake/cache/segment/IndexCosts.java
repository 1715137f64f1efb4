package io.loglake.cache.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.core.cost.CostModel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The CPU time per row of building each index of one table. Per byte it differs a hundredfold
 * between kinds of index. Segments share the estimate, so that new builds correct those that ran
 * before their code was compiled. Thread-safe.
 */
public final class IndexCosts {

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int MAX_INDEX_COUNT = 10_000;

  private static final double SAMPLE_WEIGHT = 0.3;

  /** The builds of smaller segments mostly measure fixed costs. */
  private static final int MIN_MEASURED_ROWS = 30_000;

  private final Cache<Integer, Double> nanosPerRowByHash =
      Caffeine.newBuilder().maximumSize(MAX_INDEX_COUNT).executor(Runnable::run).build();

  /** Runs {@code builder}, which builds the index {@code key} of {@code rowCount} rows. */
  public Block measureBuild(BlockKey key, long rowCount, Supplier<Block> builder) {
    long startNanos = getThreadCpuNanos();
    Block block = builder.get();
    if (rowCount >= MIN_MEASURED_ROWS) {
      nanosPerRowByHash
          .asMap()
          .merge(
              key.hashCode(),
              (double) (getThreadCpuNanos() - startNanos) / rowCount,
              (mean, sample) -> mean + SAMPLE_WEIGHT * (sample - mean));
    }
    return block;
  }

  public static long getThreadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  double estimateNanosPerRow(BlockKey key) {
    return Objects.requireNonNullElse(
        nanosPerRowByHash.getIfPresent(key.hashCode()),
        CostModel.getLoadNanosPerRow(key.getKind()));
  }
}
