package io.loglake.cache.segment;

import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.derived.DerivedColumns;
import io.loglake.cache.dictionary.DictionaryEncoder;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Decides whether scans read a wide column of a segment from the files' pages, or load it. */
public final class WideColumns {
  /** The third scan loads the column, which costs about three times as much as streaming it. */
  private static final double STREAMS_PER_LOAD = 1.8;

  /** Shorter values may get codes although they seldom repeat. */
  private static final int MIN_SAMPLED_BYTES_PER_ROW = 41;

  /** Enough rows to fill a dictionary, if a quarter of them have a new value. */
  private static final int SAMPLE_ROWS = 1 << 18;

  /** Stored text of over half this size also fills a dictionary. */
  private static final long MAX_SAMPLE_BYTES = 32 << 20;

  private WideColumns() {}

  /** Returns whether to stream {@code column}, which is not cached. */
  public static boolean shouldStream(
      Segment segment, Column column, ColumnCodec codec, ReadContext context) {
    sampleWidth(segment, column, codec, context::await);
    if (!codec.isWide() || segment.isPartial()) {
      return false;
    }
    long rowCount = segment.getEstimatedRowCount();

    AtomicLong streamedRowCount = segment.getStreamedRowCount(column);
    if ((isLarge(segment) && streamedRowCount.get() < STREAMS_PER_LOAD * rowCount)
        || !segment
            .getTable()
            .getBlocks()
            .hasCapacityForWideColumn(codec.getWideBytesPerRow() * rowCount)) {
      return true;
    }
    streamedRowCount.set(0);
    return false;
  }

  /**
   * Tells {@code codec} whether a text column that has never been loaded is wide: whether the
   * values of a file's first pages are long and fill its dictionary.
   *
   * @param waiter blocks until a read completes
   */
  public static void sampleWidth(
      Segment segment,
      Column column,
      ColumnCodec codec,
      Function<CompletableFuture<FetchedRows>, FetchedRows> waiter) {
    if (column.type().kind() != TypeKind.VARCHAR
        || DerivedColumns.isDerived(column)
        || codec.hasWidth()
        || !isLarge(segment)) {
      return;
    }
    DictionaryEncoder encoder = new DictionaryEncoder(codec.getDictionary());
    long remainingWeight = SAMPLE_ROWS;
    for (DataFile file : segment.getFiles()) {
      int rowCount =
          (int) Math.min(file.rowCount(), remainingWeight / RowWeights.computeRowWeight(file));
      if (rowCount == 0
          || file.widestColumnBytes() < MIN_SAMPLED_BYTES_PER_ROW
          || codec.hasWidth()) {
        continue;
      }
      remainingWeight -= (long) rowCount * RowWeights.computeRowWeight(file);
      samplePages(
          waiter.apply(
              segment
                  .getTable()
                  .getReaders()
                  .openReader(file)
                  .thenCompose(reader -> fetchSample(reader, List.of(column), rowCount))),
          codec,
          encoder);
    }
    if (!codec.hasWidth()) {
      codec.setWideBytesPerRow(0);
    }
  }

  /** Fetches the first {@code rowCount} rows, or fewer if their pages exceed the limit. */
  private static CompletableFuture<FetchedRows> fetchSample(
      DataFileReader reader, List<Column> columns, int rowCount) {
    return SourceRows.splitByPageBytes(
            List.of(new RowRange(0, rowCount)),
            MAX_SAMPLE_BYTES,
            rows -> reader.measureFetch(columns, rows, ReadPriority.SCAN))
        .thenCompose(parts -> reader.fetchRows(columns, parts.getFirst(), ReadPriority.SCAN));
  }

  private static void samplePages(FetchedRows rows, ColumnCodec codec, DictionaryEncoder encoder) {
    DensePage values = null;
    for (FetchedRows page :
        rows.getFetchedBytes() == 0 ? List.<FetchedRows>of() : rows.splitByPage()) {
      values = page.decodeDensePage(0, values);
      if (!(values.values() instanceof BytesVector text)
          || text.offsets()[text.size()] / page.getRowCount() < MIN_SAMPLED_BYTES_PER_ROW) {
        return;
      }
      var _ = encoder.encodePart(values);
      if (codec.getDictionary().isFull()) {
        codec.setWideBytesPerRow(text.offsets()[text.size()] / page.getRowCount() + Integer.BYTES);
        return;
      }
    }
  }

  private static boolean isLarge(Segment segment) {
    return !segment.isPartial()
        && segment.getEstimatedRowCount() >= SegmentLoader.SMALL_SEGMENT_ROWS;
  }
}
