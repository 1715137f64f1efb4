package io.loglake.cache.stored;

import io.loglake.cache.column.FixedColumnSections.Layout;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.TimeRange;
import io.loglake.format.RowRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The slices of a section, and where each stream has each slice.
 *
 * @param maxSpanMillis the longest time between the first and the last row of a run
 * @param keys has only a stream if the bucket key is text
 * @param columns one for each field of the {@link SectionHeader}
 */
record SectionIndex(
    List<Slice> slices,
    int maxSpanMillis,
    SliceStream runs,
    SliceStream positions,
    SliceStream times,
    StoredColumn keys,
    List<StoredColumn> columns) {

  /** Consecutive {@code rows} of the file, which the section has in another order. */
  record Slice(RowRange rows, int runCount, TimeRange times) {}

  /** {@code offsets} has the start of each slice in the section, and the end of the last. */
  @SuppressWarnings("ArrayRecordComponent")
  record SliceStream(int[] offsets) {
    int getSizeBytes() {
      return offsets[offsets.length - 1] - offsets[0];
    }

    private static SliceStream read(ByteSource source, int sliceCount) {
      int[] offsets = new int[sliceCount + 1];
      for (int index = 0, offset = 0; index <= sliceCount; index++) {
        offset += source.readVarInt();
        offsets[index] = offset;
      }
      return new SliceStream(offsets);
    }

    private void write(ByteSink sink) {
      for (int index = 0; index < offsets.length; index++) {
        sink.writeVarLong(offsets[index] - (index == 0 ? 0 : offsets[index - 1]));
      }
    }
  }

  /**
   * A stored integer is 0 for NULL. Otherwise it is one more than a position in the {@code
   * dictionary} or, if that has no bytes, the value minus {@code base}.
   *
   * @param maxInteger the largest stored integer, unsigned
   * @param valueCount the number of rows that are not NULL
   */
  record StoredColumn(
      Layout layout,
      long base,
      long maxInteger,
      int valueCount,
      ByteRange dictionary,
      SliceStream stream) {
    private static final List<Layout> LAYOUTS = List.of(Layout.FLAT, Layout.RUNS, Layout.SPARSE);

    boolean hasDictionary() {
      return dictionary.length() > 0;
    }

    /** Returns the number of ints of a stored integer. */
    int getWidth() {
      return computeWidth(maxInteger);
    }

    static int computeWidth(long maxInteger) {
      return maxInteger >>> Integer.SIZE == 0 ? 1 : 2;
    }

    private static StoredColumn read(ByteSource source, int sliceCount) {
      return new StoredColumn(
          LAYOUTS.get(source.readByte()),
          source.readZigZag(),
          source.readVarLong(),
          source.readVarInt(),
          new ByteRange(source.readVarLong(), source.readVarInt()),
          SliceStream.read(source, sliceCount));
    }

    private void write(ByteSink sink) {
      sink.write(LAYOUTS.indexOf(layout));
      sink.writeZigZag(base);
      LongStream.of(maxInteger, valueCount, dictionary.offset(), dictionary.length())
          .forEach(sink::writeVarLong);
      stream.write(sink);
    }
  }

  static SectionIndex read(ByteSource source) {
    List<Slice> slices = new ArrayList<>();
    for (int remaining = source.readVarInt(), row = 0; remaining > 0; remaining--) {
      RowRange rows = new RowRange(row, row + source.readVarInt());
      row = rows.end();
      int runCount = source.readVarInt();
      long minMillis = source.readZigZag();
      slices.add(
          new Slice(rows, runCount, new TimeRange(minMillis, minMillis + source.readVarLong())));
    }
    return new SectionIndex(
        slices,
        source.readVarInt(),
        SliceStream.read(source, slices.size()),
        SliceStream.read(source, slices.size()),
        SliceStream.read(source, slices.size()),
        StoredColumn.read(source, slices.size()),
        source.readList(_ -> StoredColumn.read(source, slices.size())));
  }

  void write(ByteSink sink) {
    sink.writeList(
        slices,
        slice -> {
          sink.writeVarLong(slice.rows.getRowCount());
          sink.writeVarLong(slice.runCount);
          sink.writeZigZag(slice.times.minMillis());
          sink.writeVarLong(slice.times.maxMillis() - slice.times.minMillis());
        });
    sink.writeVarLong(maxSpanMillis);
    List.of(runs, positions, times).forEach(stream -> stream.write(sink));
    keys.write(sink);
    sink.writeList(columns, column -> column.write(sink));
  }

  long estimateHeapBytes() {
    return (long) slices.size() * (96 + Integer.BYTES * (4 + columns.size()));
  }
}
