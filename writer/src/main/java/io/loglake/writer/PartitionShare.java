package io.loglake.writer;

/**
 * The offsets of one source partition that one task reads: every stripe whose number modulo {@code
 * stripeCount} is {@code stripeIndex}.
 */
record PartitionShare(int partition, long stripeLength, int stripeIndex, int stripeCount) {
  static PartitionShare ofWholePartition(int partition) {
    return new PartitionShare(partition, Long.MAX_VALUE, 0, 1);
  }

  boolean isStriped() {
    return stripeCount > 1;
  }

  /** Returns the lowest offset of this share that is at least {@code offset}. */
  long findNextOffset(long offset) {
    long stripe = offset / stripeLength;
    int distance = Math.floorMod(stripeIndex - stripe, stripeCount);
    return distance == 0 ? offset : (stripe + distance) * stripeLength;
  }

  /** Returns the end, exclusive, of the stripe that holds {@code offset}. */
  long getStripeEnd(long offset) {
    return (offset / stripeLength + 1) * stripeLength;
  }
}
