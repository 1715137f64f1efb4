package io.loglake.core.table;

/** The virtual buckets from {@code start} (inclusive) to {@code end} (exclusive). */
public record BucketRange(int start, int end) {
  public static final BucketRange ALL = new BucketRange(0, Buckets.BUCKET_COUNT);

  public BucketRange {
    if (start < 0 || end <= start || end > Buckets.BUCKET_COUNT) {
      throw new IllegalArgumentException(
          "Expected 0 <= start < end <= 65536: start=%d, end=%d".formatted(start, end));
    }
  }

  public int getBucketCount() {
    return end - start;
  }

  public boolean contains(int bucket) {
    return bucket >= start && bucket < end;
  }

  public boolean overlaps(BucketRange other) {
    return start < other.end && other.start < end;
  }
}
