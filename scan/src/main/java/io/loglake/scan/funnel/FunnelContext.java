package io.loglake.scan.funnel;

import io.loglake.engine.aggregate.FunnelMatcher;
import io.loglake.engine.memory.MemoryAccount;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The query that the pooled buffers of a {@link FunnelScan} currently serve. */
final class FunnelContext {
  private static final MemoryAccount NO_MEMORY = MemoryAccount.createUnlimited();

  /** Accounts for the pooled buffers alone. */
  MemoryAccount memory = NO_MEMORY;

  List<FunnelSegment> segments = List.of();
  @Nullable FunnelQuery query;
  @Nullable FunnelMatcher matcher;

  void clear() {
    memory = NO_MEMORY;
    segments = List.of();
    query = null;
    matcher = null;
  }

  FunnelQuery getQuery() {
    return Objects.requireNonNull(query);
  }

  FunnelMatcher getMatcher() {
    return Objects.requireNonNull(matcher);
  }

  void checkCanceled() {
    memory.getContext().checkCanceled();
  }
}
