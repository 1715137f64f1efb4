package io.loglake.query.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.Comparisons;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Learns for which columns an equality condition reads few rows, as for an order id. A scan with
 * such a condition touches every shard, but costs as little as a lookup and runs like one.
 * Thread-safe.
 */
final class SelectiveFilters {
  /** A scan that runs as a lookup is canceled after this time, and then queued as a scan. */
  static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(300);

  private static final int MIN_ROWS_PER_SCANNED_ROW = 50;
  private static final long MAX_CPU_NANOS_PER_SHARD = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_KEY_COUNT = 10_000;

  /** A selective scan adds one credit and any other takes one, so one outlier changes nothing. */
  private static final int MAX_CREDIT = 2;

  private final LongSupplier backlogNanos;
  private final Map<Key, Integer> creditByKey =
      Caffeine.newBuilder()
          .maximumSize(MAX_KEY_COUNT)
          .executor(Runnable::run)
          .<Key, Integer>build()
          .asMap();

  /** The columns that a scan compares with constants. */
  record Key(long tableId, Set<Integer> fieldIds) {}

  /** {@code backlogNanos} returns about how long a scan would be queued. */
  SelectiveFilters(LongSupplier backlogNanos) {
    this.backlogNanos = backlogNanos;
  }

  static Optional<Key> findKey(PlanNode node) {
    if (!(node instanceof PlanNode.Filter(PlanNode.TableScan scan, Expression predicate))) {
      return node.getChildren().size() == 1
          ? findKey(node.getChildren().getFirst())
          : Optional.empty();
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    Set<Integer> fieldIds =
        IntStream.range(0, scan.columns().size())
            .filter(
                index ->
                    conjuncts.stream()
                        .anyMatch(conjunct -> Comparisons.extractValues(conjunct, index) != null))
            .mapToObj(index -> scan.columns().get(index).fieldId())
            .collect(Collectors.toSet());
    return fieldIds.isEmpty() ? Optional.empty() : Optional.of(new Key(scan.tableId(), fieldIds));
  }

  /**
   * Returns whether a scan should run as a lookup. A new {@code key} is tried once if a queue is
   * longer than a failed try.
   */
  boolean tryStartLookup(Key key) {
    Integer credit = creditByKey.putIfAbsent(key, 0);
    return credit == null ? backlogNanos.getAsLong() > LOOKUP_TIMEOUT.toNanos() : credit > 0;
  }

  /** Records a scan that read {@code scannedRowCount} of the {@code rowCount} rows of its range. */
  void recordScan(Key key, long rowCount, long scannedRowCount, long cpuNanosPerShard) {
    boolean isSelective =
        scannedRowCount < rowCount / MIN_ROWS_PER_SCANNED_ROW
            && cpuNanosPerShard < MAX_CPU_NANOS_PER_SHARD;
    creditByKey.compute(
        key,
        (_, credit) ->
            Math.clamp(
                Objects.requireNonNullElse(credit, 0) + (isSelective ? 1L : -1L),
                -MAX_CREDIT,
                MAX_CREDIT));
  }
}
