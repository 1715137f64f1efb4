package io.loglake.query.plan;

import io.loglake.core.table.TableSnapshot;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a stage runs. */
public sealed interface Placement {
  /** Once, on the coordinator. */
  record Coordinator() implements Placement {}

  /** Once per hash partition of its inputs. Their size decides the partition count at run time. */
  record HashPartitions() implements Placement {}

  /**
   * Once per shard of a table's layout.
   *
   * @param buckets the only buckets that can hold a matching row, or null for all
   */
  record Shards(TableSnapshot table, @Nullable Set<Integer> buckets, Selection selection)
      implements Placement {
    public long getTableId() {
      return table.getDefinition().tableId();
    }
  }

  /** How a stage treats the time stripes of hot buckets. */
  enum Selection {
    /** Runs on every shard, stripes included. */
    ALL,
    /** Runs on each hot bucket as a whole. */
    WHOLE_BUCKETS,
    /** Skips hot buckets. */
    WITHOUT_STRIPES,
    /** Runs on the stripes of hot buckets only. */
    ONLY_STRIPES
  }
}
