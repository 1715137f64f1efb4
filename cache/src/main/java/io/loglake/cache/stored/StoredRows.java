package io.loglake.cache.stored;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey.Structure;
import io.loglake.cache.block.IntRanges;
import io.loglake.cache.column.FixedColumnSections;
import io.loglake.cache.column.FixedColumnSections.Layout;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.RunKeys;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.stored.SectionIndex.SliceStream;
import io.loglake.cache.stored.SectionIndex.StoredColumn;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.format.RowRange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the blocks of one segment from the slices of a {@link StoredSegment}. The caller selects
 * columns, calls {@link #fetchSlices} once, and then builds each block. Not thread-safe.
 */
public final class StoredRows implements AutoCloseable {
  private static final int MAX_SLICE_ROWS = 2 * SliceBounds.SLICE_ROWS;

  private final Section section;
  private final SectionIndex index;
  private final TableSchema schema;
  private final SliceSelection selection;
  private final ReadPriority priority;
  private final VectorSliceInput input;
  private final Map<StoredField, SelectedColumn> columnByField = new HashMap<>();

  private final Map<StoredField, byte[]> dictionaryByField = new HashMap<>();

  /** Has only the slices that are not whole. */
  private final Map<Integer, SlicePieces> piecesBySlice = new HashMap<>();

  private @Nullable FetchedSlices fetched;
  private int rowCount;
  private int runCount;

  /** {@code translation} is null for numbers without a dictionary in the file. */
  private record SelectedColumn(
      StoredColumn stored, ValueDictionary dictionary, @Nullable Translation translation) {}

  StoredRows(Section section, TableSchema schema, SliceSelection selection, ReadPriority priority) {
    this.section = section;
    this.schema = schema;
    this.selection = selection;
    this.priority = priority;
    index = section.getIndex();
    input = new VectorSliceInput(section.getPath());
  }

  /** Saves {@link #trySelectColumn} a request for each of {@code fields}. */
  public void fetchDictionaries(List<StoredField> fields) {
    List<StoredField> missing =
        section.getFields().stream()
            .filter(
                field -> fields.contains(field) && !section.getTranslations().containsKey(field))
            .filter(field -> Objects.requireNonNull(section.findColumn(field)).hasDictionary())
            .toList();
    if (missing.size() > 1) {
      List<byte[]> blocks =
          section.readDictionaries(
              missing.stream()
                  .map(field -> Objects.requireNonNull(section.findColumn(field)))
                  .toList(),
              priority);
      for (int position = 0; position < missing.size(); position++) {
        dictionaryByField.put(missing.get(position), blocks.get(position));
      }
    }
  }

  /**
   * Returns whether {@link #buildColumn} can build {@code field} as a load from pages would: with
   * the codes of {@code dictionary} unless that is full.
   */
  public boolean trySelectColumn(StoredField field, ValueDictionary dictionary) {
    StoredColumn stored = section.findColumn(field);
    if (stored == null) {
      return false;
    }
    Translation translation =
        stored.hasDictionary() ? findTranslation(field, stored, dictionary) : null;
    if (stored.hasDictionary() ? translation == null : !dictionary.isFull()) {
      return false;
    }
    columnByField.put(field, new SelectedColumn(stored, dictionary, translation));
    return true;
  }

  /** Reads {@code structures} and the selected columns in one request, and returns its size. */
  public long fetchSlices(Set<Structure> structures, Waiter waiter) {
    int[] partialSlices =
        Arrays.stream(selection.slices).filter(slice -> !selection.isWhole(slice)).toArray();
    Map<SliceStream, int[]> slicesByStream = new IdentityHashMap<>();
    slicesByStream.put(index.runs(), partialSlices);
    if (selection.shard.stripeCount() > 1) {
      slicesByStream.put(index.times(), partialSlices);
    }
    structures.forEach(structure -> slicesByStream.put(getStream(structure), selection.slices));
    columnByField
        .values()
        .forEach(column -> slicesByStream.put(column.stored.stream(), selection.slices));
    fetched = section.fetchSlices(slicesByStream, priority, waiter);
    int[] timeSums =
        new int[selection.shard.stripeCount() > 1 ? MAX_SLICE_ROWS + IntRanges.PADDING : 0];
    for (int slice : partialSlices) {
      piecesBySlice.put(slice, findPieces(slice, timeSums));
    }
    for (int slice : selection.slices) {
      SlicePieces pieces = piecesBySlice.get(slice);
      rowCount += pieces == null ? getRowCount(slice) : pieces.getRanges().getRowCount();
      runCount += countRuns(slice);
    }
    return fetched.getSizeBytes();
  }

  /** Returns the rows of the file among which the block {@code SOURCE_ROWS} has positions. */
  public List<RowRange> listFileRows() {
    List<RowRange> ranges = new ArrayList<>();
    for (int slice : selection.slices) {
      RowRange rows = selection.getFileRows(slice);
      RowRange.appendRows(ranges, rows.start(), rows.end());
    }
    return ranges;
  }

  public Block buildRuns() {
    RunSlice wholeRuns = new RunSlice();
    try (Runs.Builder builder = new Runs.Builder(runCount)) {
      for (int slice : selection.slices) {
        SlicePieces pieces = piecesBySlice.get(slice);
        (pieces == null ? readRuns(slice, wholeRuns) : pieces.getRuns()).appendTo(builder);
      }
      return builder.build();
    }
  }

  /** {@code runs} is a result of {@link #buildRuns}. */
  public Block buildTimes(Runs runs) {
    int[] sums = new int[MAX_SLICE_ROWS + IntRanges.PADDING];
    int[] runStarts = new int[0];
    int firstRun = 0;
    try (TimeColumn.Builder builder = new TimeColumn.Builder(rowCount, index.maxSpanMillis())) {
      for (int slice : selection.slices) {
        TimeSlice.read(openSlice(index.times(), slice), getRowCount(slice), sums);
        retainRows(slice, sums);
        int count = countRuns(slice);
        runStarts = IntArrays.grow(runStarts, count + 1, 0);
        for (int run = 0, firstRow = runs.getStart(firstRun); run <= count; run++) {
          runStarts[run] = runs.getStart(firstRun + run) - firstRow;
        }
        builder.addRuns(sums, runStarts, count);
        firstRun += count;
      }
      return builder.build();
    }
  }

  public Block buildKeys() {
    DataType type = schema.getColumn(schema.bucketFieldId()).type();
    if (type.isLongBacked()) {
      return buildNumbers(index.keys());
    }
    try (RunKeys keys = new RunKeys(type)) {
      for (int slice : selection.slices) {
        TextKeySlice text =
            TextKeySlice.read(
                openSlice(index.keys().stream(), slice), index.slices().get(slice).runCount());
        int[] runKeys = text.runKeys();
        if (piecesBySlice.get(slice) instanceof SlicePieces pieces) {
          runKeys = new int[countRuns(slice)];
          Arrays.setAll(runKeys, piece -> text.runKeys()[pieces.getRanges().getRun(piece)]);
        }
        if (countRuns(slice) > 0) {
          keys.addPackedRuns(text.packedKeys(), runKeys, countRuns(slice));
        }
      }
      return keys.build();
    }
  }

  /** Returns the {@link RowExtents} of the positions among {@link #listFileRows}. */
  public Block buildPositions() {
    int[] positions = new int[MAX_SLICE_ROWS + IntRanges.PADDING];
    int earlierRowCount = 0;
    try (RowExtents.Builder builder = new RowExtents.Builder(rowCount)) {
      for (int slice : selection.slices) {
        RowRange fileRows = selection.getFileRows(slice);
        int skippedRowCount = fileRows.start() - index.slices().get(slice).rows().start();
        PositionSlice.read(
            openSlice(index.positions(), slice), earlierRowCount - skippedRowCount, positions);
        builder.addRows(positions, retainRows(slice, positions));
        earlierRowCount += fileRows.getRowCount();
      }
      return builder.build();
    }
  }

  /** {@code field} must be selected. */
  public Block buildColumn(StoredField field) {
    SelectedColumn column = Objects.requireNonNull(columnByField.get(field));
    Translation translation = column.translation;
    if (translation == null) {
      return buildNumbers(column.stored);
    }
    try (FixedColumnSections sections =
        createSections(
            column.stored, translation.computeBits(column.dictionary), translation.width)) {
      copySlices(column.stored, translation, sections);
      return translation.buildBlock(sections);
    }
  }

  @Override
  public void close() {
    input.close();
  }

  private @Nullable Translation findTranslation(
      StoredField field, StoredColumn stored, ValueDictionary dictionary) {
    Translation known = section.getTranslations().get(field);
    if (known != null && known.isCurrent(dictionary)) {
      return known;
    }
    boolean isText = !field.getType(schema).isLongBacked();
    if (isText && dictionary.isFull()) {
      return null;
    }
    Translation translation =
        Translation.tryCreate(
            dictionaryByField.remove(field) instanceof byte[] block
                ? SectionDictionary.decodeBlock(section.getPath(), block, isText)
                : section.readDictionary(stored, isText, priority),
            index.slices().getLast().rows().end(),
            stored.valueCount(),
            dictionary);
    section.getTranslations().compute(field, (_, _) -> translation);
    return translation;
  }

  private Block buildNumbers(StoredColumn stored) {
    int bits = FixedColumnSections.computeNumberBits(stored.maxInteger());
    try (FixedColumnSections sections = createSections(stored, bits, stored.getWidth())) {
      copySlices(stored, null, sections);
      return sections.buildNumbers(stored.base());
    }
  }

  private FixedColumnSections createSections(StoredColumn stored, int bits, int width) {
    return new FixedColumnSections(
        stored.layout(), bits, width, runCount, stored.layout() == Layout.FLAT ? rowCount : 0);
  }

  private void copySlices(
      StoredColumn stored, @Nullable Translation translation, FixedColumnSections sections) {
    ColumnSlice values = new ColumnSlice(stored.layout(), stored.getWidth());
    for (int slice : selection.slices) {
      values.read(openSlice(stored.stream(), slice), index.slices().get(slice));
      if (piecesBySlice.get(slice) instanceof SlicePieces pieces) {
        values.retainPieces(pieces);
      }
      if (translation != null) {
        values.translateIntegers(translation.table, translation.width);
      }
      values.appendTo(sections);
    }
  }

  private SlicePieces findPieces(int slice, int[] timeSums) {
    int firstRow = index.slices().get(slice).rows().start();
    RowRange fileRows = selection.getFileRows(slice);
    return new SlicePieces(
        readRuns(slice, new RunSlice()),
        new RowRange(fileRows.start() - firstRow, fileRows.end() - firstRow),
        selection.shard,
        () -> {
          TimeSlice.read(openSlice(index.times(), slice), getRowCount(slice), timeSums);
          return timeSums;
        });
  }

  private RunSlice readRuns(int slice, RunSlice target) {
    return target.read(openSlice(index.runs(), slice), index.slices().get(slice).runCount());
  }

  /** Keeps those {@code values} of a slice's rows that are in the segment; returns their count. */
  private int retainRows(int slice, int[] values) {
    SlicePieces pieces = piecesBySlice.get(slice);
    return pieces == null ? getRowCount(slice) : pieces.retainRows(values, 1);
  }

  private int countRuns(int slice) {
    SlicePieces pieces = piecesBySlice.get(slice);
    return pieces == null ? index.slices().get(slice).runCount() : pieces.getRanges().getCount();
  }

  private int getRowCount(int slice) {
    return index.slices().get(slice).rows().getRowCount();
  }

  private SliceStream getStream(Structure structure) {
    return switch (structure) {
      case RUNS -> index.runs();
      case TIMES -> index.times();
      case KEYS -> index.keys().stream();
      case SOURCE_ROWS -> index.positions();
    };
  }

  private SliceInput openSlice(SliceStream stream, int slice) {
    return Objects.requireNonNull(fetched).openSlice(stream, slice, input);
  }
}
