package io.loglake.core.storage;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a data file after its bucket range, by which the blob service places it. */
public final class BucketPaths {
  private static final Pattern SUFFIX = Pattern.compile("_b(\\d{1,5})_(\\d{1,5})\\.parquet$");

  private BucketPaths() {}

  /** Returns {@code path}, which ends in {@code .parquet}, with {@code buckets} in its name. */
  public static String addBuckets(String path, BucketRange buckets) {
    return path.substring(0, path.lastIndexOf('.'))
        + "_b"
        + buckets.start()
        + "_"
        + buckets.end()
        + ".parquet";
  }

  /** Returns the range that {@link #addBuckets} added to {@code path}, if any. */
  public static Optional<BucketRange> parseBuckets(String path) {
    Matcher matcher = SUFFIX.matcher(path);
    if (!matcher.find()) {
      return Optional.empty();
    }
    int start = Integer.parseInt(matcher.group(1));
    int end = Integer.parseInt(matcher.group(2));
    return start < end && end <= Buckets.BUCKET_COUNT
        ? Optional.of(new BucketRange(start, end))
        : Optional.empty();
  }
}
