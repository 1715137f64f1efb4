package io.loglake.cache.stored;

import com.google.common.collect.Lists;
import io.loglake.cache.column.FixedColumnSections.Layout;
import io.loglake.cache.order.SortedBatches;
import io.loglake.cache.stored.ColumnWriter.EncodedColumn;
import io.loglake.cache.stored.SectionIndex.SliceStream;
import io.loglake.cache.stored.SectionIndex.StoredColumn;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.Column;
import io.loglake.format.FilePages;
import io.loglake.format.SegmentSection;
import io.loglake.format.encoding.PageCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the section of one file. Equal pages and arguments give equal bytes, on which the
 * recovery from a corrupt section relies. Not thread-safe.
 */
final class SectionWriter {
  private static final int SAMPLE_SLICE_COUNT = 8;

  private final FilePages file;
  private final int clusterFieldId;
  private final boolean splitsAtPauses;
  private final List<SortedSlice> slices = new ArrayList<>();
  private final SliceOutput runs = new SliceOutput();
  private final SliceOutput positions = new SliceOutput();
  private final SliceOutput times = new SliceOutput();
  private final Map<StoredField, EncodedColumn> columnByField = new LinkedHashMap<>();
  private final List<byte[]> parts = new ArrayList<>();
  private @Nullable EncodedColumn keys;
  private int maxSpanMillis;
  private int partBytes;

  SectionWriter(FilePages file, int clusterFieldId, boolean splitsAtPauses) {
    this.file = file;
    this.clusterFieldId = clusterFieldId;
    this.splitsAtPauses = splitsAtPauses;
  }

  /** Returns a few evenly spaced elements of {@code slices}. */
  static <T> List<T> selectSample(List<T> slices) {
    int count = Math.min(SAMPLE_SLICE_COUNT, slices.size());
    return IntStream.range(0, count)
        .mapToObj(index -> slices.get((int) ((2L * index + 1) * slices.size() / (2 * count))))
        .toList();
  }

  /**
   * Encodes the runs, positions, times and keys. Returns false if they need over {@code maxBytes},
   * or if the keys have no stored form.
   */
  boolean tryAddRowOrder(List<SliceBounds.Bounds> bounds, long maxBytes) {
    Column keyColumn = file.schema().getColumn(file.schema().bucketFieldId());
    if (!keyColumn.type().isLongBacked()) {
      keys = new EncodedColumn(Layout.RUNS, 0, 0, 0, new byte[0], new SliceOutput());
    }
    SliceSorter sorter = new SliceSorter(file, clusterFieldId);
    for (SliceBounds.Bounds slice : bounds) {
      SortedBatches batch = sorter.sortSlice(slice, splitsAtPauses);
      slices.add(SortedSlice.create(slice.rows(), batch));
      maxSpanMillis = Math.max(maxSpanMillis, RunSlice.write(batch, runs));
      PositionSlice.write(batch.getPositions(), batch.getRowCount(), positions);
      TimeSlice.write(batch, times);
      if (keys != null) {
        TextKeySlice.write(batch, keys.stream());
      }
      if (getSizeBytes() > maxBytes) {
        return false;
      }
    }
    if (keys == null) {
      keys = tryEncodeField(StoredField.of(keyColumn), slices, maxBytes - getSizeBytes());
    }
    return keys != null;
  }

  /** Returns infinity for a field that needs over {@code maxBytes} or has no stored form. */
  double estimateFieldBytes(StoredField field, long maxBytes) {
    List<SortedSlice> sample = selectSample(slices);
    double share =
        (double) sample.stream().mapToInt(SortedSlice::getRowCount).sum() / file.getRowCount();
    EncodedColumn column = tryEncodeField(field, sample, (long) (share * maxBytes));
    return column == null ? Double.POSITIVE_INFINITY : column.getSizeBytes() / share;
  }

  /** Adds {@code field}, unless it needs over {@code maxBytes} or has no stored form. */
  void tryAddField(StoredField field, long maxBytes) {
    if (tryEncodeField(field, slices, maxBytes) instanceof EncodedColumn column) {
      columnByField.put(field, column);
    }
  }

  long getSizeBytes() {
    return runs.getSizeBytes()
        + positions.getSizeBytes()
        + times.getSizeBytes()
        + (keys == null ? 0 : keys.getSizeBytes())
        + columnByField.values().stream().mapToLong(EncodedColumn::getSizeBytes).sum();
  }

  /** Must follow a successful {@link #tryAddRowOrder}. The writer cannot be used afterwards. */
  SegmentSection.Content finishSection() {
    SliceStream runStream = appendStream(runs);
    SliceStream positionStream = appendStream(positions);
    CRC32C orderChecksum = new CRC32C();
    // The CRC of bytes and their own CRC is a constant, so the latter are left out.
    parts.forEach(part -> orderChecksum.update(part, 0, part.length - Integer.BYTES));
    SectionIndex index =
        new SectionIndex(
            Lists.transform(slices, SortedSlice::slice),
            maxSpanMillis,
            runStream,
            positionStream,
            appendStream(times),
            appendColumn(Objects.requireNonNull(keys)),
            columnByField.values().stream().map(this::appendColumn).toList());
    try (PageCodec codec = PageCodec.acquire()) {
      index.write(codec.startBody());
      SectionHeader header =
          new SectionHeader(
              clusterFieldId,
              splitsAtPauses,
              (int) orderChecksum.getValue(),
              List.copyOf(columnByField.keySet()),
              appendPart(codec.finishBlock()));
      return new SegmentSection.Content(header.toBytes(), parts);
    }
  }

  private @Nullable EncodedColumn tryEncodeField(
      StoredField field, List<SortedSlice> encodedSlices, long maxBytes) {
    return new ColumnWriter(file, field, encodedSlices, selectSample(encodedSlices), maxBytes)
        .tryEncodeColumn();
  }

  private StoredColumn appendColumn(EncodedColumn column) {
    return new StoredColumn(
        column.layout(),
        column.base(),
        column.maxInteger(),
        column.valueCount(),
        appendPart(column.dictionary()),
        appendStream(column.stream()));
  }

  private SliceStream appendStream(SliceOutput stream) {
    int[] offsets = new int[slices.size() + 1];
    for (int index = 0; index < slices.size(); index++) {
      offsets[index] = (int) appendPart(stream.getSlices().get(index)).offset();
    }
    offsets[slices.size()] = partBytes;
    return new SliceStream(offsets);
  }

  private ByteRange appendPart(byte[] part) {
    ByteRange location = new ByteRange(partBytes, part.length);
    parts.add(part);
    partBytes = Math.addExact(partBytes, part.length);
    return location;
  }
}
