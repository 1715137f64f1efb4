package io.loglake.scan.task;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.function.FixedTimeBins;
import io.loglake.engine.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that rounds the table's time down to bins of a fixed width. */
public record TimeBinning(long widthMillis, long originMillis) {

  /** Returns null if {@code expression} is anything else. */
  public static @Nullable TimeBinning tryMatch(
      TableSnapshot snapshot, List<Shard> shards, ScanPipeline pipeline, Expression expression) {
    FixedTimeBins bins =
        FixedTimeBins.findBins(expression, () -> computeRowTimes(snapshot, shards, pipeline));
    return bins != null
            && bins.widthMillis() >= 1000
            && bins.widthMillis() <= 1 << 30
            && pipeline.isColumn(bins.time(), snapshot.getDefinition().schema().timeFieldId())
        ? new TimeBinning(bins.widthMillis(), bins.originMillis())
        : null;
  }

  /** Returns a range that holds the time of every row that {@code pipeline} selects. */
  private static TimeRange computeRowTimes(
      TableSnapshot snapshot, List<Shard> shards, ScanPipeline pipeline) {
    TimeRange times =
        ScanPredicates.extract(
                snapshot.getDefinition().schema(),
                pipeline.scan().columns(),
                pipeline.getPredicate())
            .times();
    long minMillis = Long.MAX_VALUE;
    long maxMillis = Long.MIN_VALUE;
    for (Shard shard : shards) {
      for (DataFile file : snapshot.findFiles(shard.buckets(), times)) {
        minMillis = Math.min(minMillis, file.times().minMillis());
        maxMillis = Math.max(maxMillis, file.times().maxMillis());
      }
    }
    return new TimeRange(
        Math.max(minMillis, times.minMillis()), Math.min(maxMillis, times.maxMillis()));
  }
}
