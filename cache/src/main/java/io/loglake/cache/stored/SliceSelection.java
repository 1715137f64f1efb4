package io.loglake.cache.stored;

import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The slices that may have rows of one part of a shard, from the index alone. */
final class SliceSelection {
  final Shard shard;

  /** The ascending indexes of the slices. */
  final int[] slices;

  private final SectionIndex index;
  private final RowRange bucketRows;

  /** The parts of a shard have about equal numbers of whole slices. */
  SliceSelection(
      SectionIndex index, Shard shard, RowRange bucketRows, int partIndex, int partCount) {
    this.index = index;
    this.shard = shard;
    this.bucketRows = bucketRows;
    int[] all =
        IntStream.range(0, index.slices().size())
            .filter(slice -> index.slices().get(slice).rows().overlaps(bucketRows))
            .filter(slice -> mayHaveStripeRows(index.slices().get(slice).times()))
            .toArray();
    slices =
        Arrays.copyOfRange(
            all,
            (int) ((long) all.length * partIndex / partCount),
            (int) ((long) all.length * (partIndex + 1) / partCount));
  }

  /** Returns the rows of the shard's buckets in {@code slice}, counted from the file's start. */
  RowRange getFileRows(int slice) {
    RowRange rows = index.slices().get(slice).rows();
    return new RowRange(
        Math.max(rows.start(), bucketRows.start()), Math.min(rows.end(), bucketRows.end()));
  }

  /** Returns whether all rows of {@code slice} belong to the shard. */
  boolean isWhole(int slice) {
    SectionIndex.Slice bounds = index.slices().get(slice);
    return getFileRows(slice).equals(bounds.rows())
        && (shard.stripeCount() == 1
            || Math.floorDiv(bounds.times().minMillis(), Shard.STRIPE_MILLIS)
                == Math.floorDiv(bounds.times().maxMillis(), Shard.STRIPE_MILLIS));
  }

  private boolean mayHaveStripeRows(TimeRange times) {
    return shard.stripeCount() == 1 || shard.overlapsTimes(times);
  }
}
