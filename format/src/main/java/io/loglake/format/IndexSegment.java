package io.loglake.format;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.TimeRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;

/**
 * The index of up to {@link #PAGE_COUNT} consecutive pages. All columns start pages at the same
 * rows.
 *
 * @param buckets the buckets that have rows in these pages, ascending
 * @param bucketEndRows for each bucket, the end of its rows within these pages
 * @param pageOffsets for each column chunk, the file offset of each page and the end of the last
 * @param pageTags for each column chunk, {@link #createPageTag} of each page
 */
record IndexSegment(
    List<Page> pages, int[] buckets, int[] bucketEndRows, int[][] pageOffsets, int[][] pageTags) {
  static final int PAGE_COUNT = 32;

  /** The rows of a page. The key bounds are those of {@link SortKeys#createKeyBound}. */
  record Page(RowRange rows, TimeRange times, byte[] firstKey, byte[] lastKey) {}

  /** Packs the header fields that decoding depends on, which the page CRC does not cover. */
  static int createPageTag(DataPageHeader header, int rowCount) {
    return (header.getNum_values() - rowCount) << 4 | header.getEncoding().getValue();
  }

  static Encoding getEncoding(int pageTag) {
    return Encoding.findByValue(pageTag & 15);
  }

  /** Returns the first row of this segment whose bucket is at least {@code bucket}, or its end. */
  int findFirstRow(int bucket) {
    int index = Arrays.binarySearch(buckets, bucket);
    index = index < 0 ? -index - 1 : index;
    return index == 0 ? pages.getFirst().rows.start() : bucketEndRows[index - 1];
  }

  /** Returns the buckets of {@code range} that pass {@code filter} with the times of their page. */
  List<PageBuckets> selectPages(BucketRange range, BiPredicate<BucketRange, TimeRange> filter) {
    List<PageBuckets> selected = new ArrayList<>();
    int index = 0;
    for (Page page : pages) {
      PageBuckets found = new PageBuckets(new IntArrayList(), new IntArrayList());
      for (int start = page.rows.start(), end; start < page.rows.end(); start = end) {
        end = Math.min(page.rows.end(), bucketEndRows[index]);
        int bucket = buckets[index];
        if (range.contains(bucket)
            && filter.test(new BucketRange(bucket, bucket + 1), page.times)) {
          found.buckets().add(bucket);
          found.bounds().add(start);
          found.bounds().add(end);
        }
        index += end == bucketEndRows[index] ? 1 : 0;
      }
      if (!found.buckets().isEmpty()) {
        selected.add(found);
      }
    }
    return selected;
  }

  long getSizeBytes() {
    return computeSizeBytes(pageOffsets.length, pages.size(), buckets.length);
  }

  static long computeSizeBytes(int chunkCount, int pageCount, int bucketCount) {
    return (160L + 8L * chunkCount) * pageCount + 8L * bucketCount;
  }

  void write(ByteSink sink) {
    sink.writeVarLong(pages.size());
    long previousMillis = 0;
    for (Page page : pages) {
      sink.writeVarLong(page.rows.getRowCount());
      sink.writeZigZag(page.times.minMillis() - previousMillis);
      sink.writeVarLong(page.times.maxMillis() - page.times.minMillis());
      previousMillis = page.times.minMillis();
      sink.writeLengthPrefixed(page.firstKey);
      sink.writeLengthPrefixed(page.lastKey);
    }
    writeDeltas(buckets, sink);
    writeDeltas(bucketEndRows, sink);
    for (int[] offsets : pageOffsets) {
      writeDeltas(offsets, sink);
    }
    for (int[] tags : pageTags) {
      Arrays.stream(tags).forEach(sink::writeVarLong);
    }
  }

  static IndexSegment read(ByteSource source, int firstRow, int chunkCount) {
    List<Page> pages = new ArrayList<>();
    int row = firstRow;
    long minMillis = 0;
    for (int remaining = source.readVarInt(); remaining > 0; remaining--) {
      RowRange rows = new RowRange(row, row + source.readVarInt());
      row = rows.end();
      minMillis += source.readZigZag();
      pages.add(
          new Page(
              rows,
              new TimeRange(minMillis, minMillis + source.readVarLong()),
              source.readLengthPrefixed(),
              source.readLengthPrefixed()));
    }
    int[] buckets = readDeltas(source);
    int[] bucketEndRows = readDeltas(source);
    int[][] pageOffsets = new int[chunkCount][];
    Arrays.setAll(pageOffsets, _ -> readDeltas(source));
    int[][] pageTags = new int[chunkCount][pages.size()];
    for (int[] tags : pageTags) {
      Arrays.setAll(tags, _ -> source.readVarInt());
    }
    return new IndexSegment(pages, buckets, bucketEndRows, pageOffsets, pageTags);
  }

  private static void writeDeltas(int[] values, ByteSink sink) {
    sink.writeVarLong(values.length);
    for (int index = 0; index < values.length; index++) {
      sink.writeVarLong(values[index] - (index == 0 ? 0 : values[index - 1]));
    }
  }

  private static int[] readDeltas(ByteSource source) {
    int[] values = new int[source.readVarInt()];
    for (int index = 0, value = 0; index < values.length; index++) {
      value += source.readVarInt();
      values[index] = value;
    }
    return values;
  }
}
