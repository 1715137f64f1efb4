package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.PageCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects the buckets, keys and times of the pages of a file and writes its index segments. */
final class IndexBuilder {
  private static final int MAX_HOT_BUCKET_COUNT = 16;

  /** A hot bucket has this many times the mean row count of the file's buckets. */
  private static final int HOT_BUCKET_FACTOR = 4;

  /** A hot bucket also has at least one in this many of the file's rows. */
  private static final int HOT_BUCKET_SHARE_DIVISOR = 512;

  private final List<IndexSegment.Page> pages = new ArrayList<>();
  private final List<byte[]> keyBounds = new ArrayList<>();
  private final List<TimeRange> pageTimes = new ArrayList<>();
  private int[] buckets = new int[64];
  private int[] bucketEndRows = new int[64];
  private int bucketCount;
  private int rowCount;

  List<IndexSegment.Page> getPages() {
    return pages;
  }

  /** Adds the bucket keys of the next page that has none yet. */
  void addKeys(ColumnVector keys) {
    for (int position = 0; position < keys.size(); position++) {
      int bucket = Buckets.computeBucket(keys, position);
      if (bucketCount == 0 || bucket != buckets[bucketCount - 1]) {
        startBucket(bucket);
      }
      bucketEndRows[bucketCount - 1] = ++rowCount;
    }
    keyBounds.add(SortKeys.createKeyBound(keys, 0));
    keyBounds.add(SortKeys.createKeyBound(keys, keys.size() - 1));
  }

  /** Returns whether the key bounds of a page, whose keys have been added, are equal. */
  boolean hasSingleKey(int page) {
    return Arrays.equals(keyBounds.get(2 * page), keyBounds.get(2 * page + 1));
  }

  private void startBucket(int bucket) {
    if (bucketCount > 0 && bucket < buckets[bucketCount - 1]) {
      throw new IllegalArgumentException(
          "Rows are not sorted: row=%d, bucket=%d, previousBucket=%d"
              .formatted(rowCount, bucket, buckets[bucketCount - 1]));
    }
    if (bucketCount == buckets.length) {
      buckets = Arrays.copyOf(buckets, 2 * bucketCount);
      bucketEndRows = Arrays.copyOf(bucketEndRows, 2 * bucketCount);
    }
    buckets[bucketCount++] = bucket;
  }

  /** Adds the times of the next page that has none yet. */
  void addTimes(LongVector times) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int position = 0; position < times.size(); position++) {
      long time = times.isNull(position) ? Long.MIN_VALUE : times.values()[position];
      min = Math.min(min, time);
      max = Math.max(max, time);
    }
    pageTimes.add(new TimeRange(min, max));
  }

  /** Completes the next page, whose keys and times have been added. */
  void finishPage(int pageRowCount) {
    int page = pages.size();
    int start = page == 0 ? 0 : pages.getLast().rows().end();
    pages.add(
        new IndexSegment.Page(
            new RowRange(start, start + pageRowCount),
            pageTimes.get(page),
            keyBounds.get(2 * page),
            keyBounds.get(2 * page + 1)));
  }

  BucketRange getBuckets() {
    return new BucketRange(buckets[0], buckets[bucketCount - 1] + 1);
  }

  TimeRange getTimes() {
    return joinTimes(pageTimes);
  }

  private static TimeRange joinTimes(List<TimeRange> ranges) {
    return new TimeRange(
        ranges.stream().mapToLong(TimeRange::minMillis).min().orElseThrow(),
        ranges.stream().mapToLong(TimeRange::maxMillis).max().orElseThrow());
  }

  Map<Integer, Long> findHotBuckets() {
    int width = getBuckets().getBucketCount();
    long minRowCount =
        Math.max(
            Math.min(rowCount / 2, (long) HOT_BUCKET_FACTOR * Math.ceilDiv(rowCount, width)),
            rowCount / HOT_BUCKET_SHARE_DIVISOR);
    return IntStream.range(0, bucketCount)
        .filter(index -> getBucketRowCount(index) > minRowCount)
        .boxed()
        .sorted(Comparator.comparingLong(index -> -getBucketRowCount(index)))
        .limit(MAX_HOT_BUCKET_COUNT)
        .collect(Collectors.toUnmodifiableMap(index -> buckets[index], this::getBucketRowCount));
  }

  private long getBucketRowCount(int index) {
    return bucketEndRows[index] - (index == 0 ? 0 : bucketEndRows[index - 1]);
  }

  /** Appends the segments to {@code sink}, which starts at {@code sinkOffset} in the file. */
  List<FileDirectory.Segment> writeSegments(
      List<ColumnChunkWriter> writers,
      List<FileDirectory.Chunk> chunks,
      ByteSink sink,
      long sinkOffset,
      PageCodec codec) {
    int[] nextOffsets =
        chunks.stream()
            .mapToInt(chunk -> Math.toIntExact(chunk.offset() + chunk.dictionaryBytes()))
            .toArray();
    List<FileDirectory.Segment> segments = new ArrayList<>();
    for (int first = 0; first < pages.size(); first += IndexSegment.PAGE_COUNT) {
      int end = Math.min(pages.size(), first + IndexSegment.PAGE_COUNT);
      int[][] pageOffsets = new int[chunks.size()][end - first + 1];
      int[][] pageTags = new int[chunks.size()][end - first];
      for (int chunk = 0; chunk < chunks.size(); chunk++) {
        pageOffsets[chunk][0] = nextOffsets[chunk];
        for (int page = first; page < end; page++) {
          nextOffsets[chunk] += writers.get(chunk).getPageBytes(page);
          pageOffsets[chunk][page - first + 1] = nextOffsets[chunk];
          pageTags[chunk][page - first] =
              IndexSegment.createPageTag(
                  writers.get(chunk).getPageHeader(page), pages.get(page).rows().getRowCount());
        }
      }
      RowRange rows =
          new RowRange(pages.get(first).rows().start(), pages.get(end - 1).rows().end());
      int firstBucket = findBucketIndex(rows.start());
      int lastBucket = findBucketIndex(rows.end() - 1);
      int[] endRows = Arrays.copyOfRange(bucketEndRows, firstBucket, lastBucket + 1);
      endRows[endRows.length - 1] = rows.end();
      new IndexSegment(
              pages.subList(first, end),
              Arrays.copyOfRange(buckets, firstBucket, lastBucket + 1),
              endRows,
              pageOffsets,
              pageTags)
          .write(codec.startBody());
      byte[] block = codec.finishBlock();
      segments.add(
          new FileDirectory.Segment(
              new ByteRange(sinkOffset + sink.size(), block.length),
              rows,
              new BucketRange(buckets[firstBucket], buckets[lastBucket] + 1),
              joinTimes(pageTimes.subList(first, end))));
      sink.write(block);
    }
    return segments;
  }

  private int findBucketIndex(int row) {
    int index = Arrays.binarySearch(bucketEndRows, 0, bucketCount, row);
    return index < 0 ? -index - 1 : index + 1;
  }
}
