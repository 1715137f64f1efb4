package io.loglake.query.plan;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a stage runs. */
public sealed interface StagePlacement {
  /** Once, on the coordinator. */
  record Coordinator() implements StagePlacement {}

  /**
   * Once, on the coordinator, for a plan that ends by keeping {@code limit} rows in descending
   * order of {@code sortColumn}, a count or sum. It may read only the groups that can be among
   * those rows.
   *
   * @param sources the stages that compute the partial results of all groups
   */
  record TopGroups(List<RankedStage> sources, int sortColumn, long limit)
      implements StagePlacement {}

  /** Once per hash partition of its inputs. Their size decides the partition count at run time. */
  record HashPartitions() implements StagePlacement {}

  /**
   * Once per shard of a table's layout.
   *
   * @param buckets the only buckets that can hold a matching row, or null for all
   * @param times contains the time of every matching row
   */
  record Shards(
      TableSnapshot table, @Nullable Set<Integer> buckets, TimeRange times, Selection selection)
      implements StagePlacement {
    public long getTableId() {
      return table.getDefinition().tableId();
    }

    /** Returns whether the stage reads so few rows that it runs ahead of scans. */
    public boolean isLookup() {
      return selection != Selection.SCANNED_STRIPES && Fragmenter.isLookup(buckets);
    }

    public boolean hasOnlyStripes() {
      return selection == Selection.ONLY_STRIPES || selection == Selection.SCANNED_STRIPES;
    }

    /** Returns those of these stripes that are in {@code hotBuckets}. */
    Shards selectStripes(Set<Integer> hotBuckets) {
      return new Shards(
          table,
          hotBuckets,
          times,
          isLookup() ? Selection.ONLY_STRIPES : Selection.SCANNED_STRIPES);
    }

    /**
     * Narrows an open-ended {@code times} to end with the newest row that {@code range} may have.
     */
    public TimeRange findTimes(BucketRange range) {
      if (times.minMillis() == Long.MIN_VALUE || times.maxMillis() != Long.MAX_VALUE) {
        return times;
      }
      return new TimeRange(
          times.minMillis(),
          table.findFiles(range, times).stream()
              .mapToLong(file -> file.times().maxMillis())
              .max()
              .orElse(Long.MIN_VALUE));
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
    ONLY_STRIPES,
    /** As {@link #ONLY_STRIPES}, but reads too many rows for a lookup even in a few buckets. */
    SCANNED_STRIPES
  }
}
