package io.loglake.core.table;

/**
 * The unit of cache ownership and of parallel execution: the rows of a bucket range. A hot bucket
 * is divided further into {@code stripeCount} shards by time; all other shards have one stripe.
 */
public record Shard(BucketRange buckets, int stripeIndex, int stripeCount) {
  public static final long STRIPE_MILLIS = 30_000;

  public static Shard of(BucketRange buckets) {
    return new Shard(buckets, 0, 1);
  }

  /** Returns a number that identifies this shard among the shards of one layout. */
  public long getId() {
    return (long) buckets.start() << 16 | stripeIndex;
  }

  /**
   * Returns whether a row of these buckets belongs to this shard. NULL is {@code Long.MIN_VALUE}.
   */
  public boolean containsTime(long timeMillis) {
    return Math.floorMod(Math.floorDiv(timeMillis, STRIPE_MILLIS), stripeCount) == stripeIndex;
  }

  /** Returns whether {@link #containsTime} holds for any time in {@code times}. */
  public boolean overlapsTimes(TimeRange times) {
    long first = Math.floorDiv(times.minMillis(), STRIPE_MILLIS);
    long last = Math.floorDiv(times.maxMillis(), STRIPE_MILLIS);
    return Math.floorMod(stripeIndex - first, stripeCount) <= last - first;
  }

  /** Returns the share of the stripe intervals of {@code times} that belong to this shard. */
  public double computeTimeShare(TimeRange times) {
    long first = Math.floorDiv(times.minMillis(), STRIPE_MILLIS);
    long last = Math.floorDiv(times.maxMillis(), STRIPE_MILLIS);
    long ownCount =
        Math.floorDiv(last - stripeIndex, stripeCount)
            - Math.floorDiv(first - 1 - stripeIndex, stripeCount);
    return (double) ownCount / Math.max(1, last - first + 1);
  }
}
