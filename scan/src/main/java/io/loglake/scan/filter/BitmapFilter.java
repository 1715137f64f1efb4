package io.loglake.scan.filter;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext.Counter;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The cached result of a filter: one bit per row and two per run. */
public final class BitmapFilter implements RowFilter {
  private final Runs runs;
  private final long anyBitmap;
  private final long allBitmap;
  private final long rowBitmap;

  /** The rows that pass a condition on one coded column. */
  public static final class Type extends ConditionIndexType {
    private final ConditionDefinition definition;

    public Type(ConditionDefinition definition) {
      super(definition.getName());
      this.definition = definition;
    }

    @Override
    protected List<ConditionDefinition> listConditions() {
      return List.of(definition);
    }

    @Override
    public void buildTogether(SegmentReader reader, List<IndexType> types) {
      IndexBuilds.tryBuildEach(reader, types);
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      Condition condition = definition.createCondition(reader);
      // The column is loaded first, so that the dictionary has all codes of the segment.
      if (reader.getColumn(condition.getColumns().getFirst()) instanceof FixedColumn column
          && column.isCoded()
          && condition.findCodes(column.getDictionary(), 0) instanceof IntegerSet codes) {
        return BitmapFilter.buildBlock(reader, column, codes);
      }
      throw new KernelDeclinedException(
          Counter.DECLINED_DATA_ERROR, "The matching codes of the condition cannot be listed");
    }
  }

  public BitmapFilter(Block block, Runs runs) {
    this.runs = runs;
    anyBitmap = block.getSection(0);
    allBitmap = block.getSection(1);
    rowBitmap = block.getSection(2);
  }

  /** Finds all rows of {@code column} that have one of {@code codes}. */
  private static Block buildBlock(SegmentReader reader, FixedColumn column, IntegerSet codes) {
    long[] rows = Selection.selectAll(reader.getRuns()).createRowBitmap(reader);
    StoredValueScan.restrictRowsOnce(reader, column, codes, rows);
    return createBlock(reader, new long[0], rows);
  }

  /** {@code rows} is a subset of a result of {@link Selection#createRowBitmap}. */
  static Block createBlock(SegmentReader reader, long[] header, long[] rows) {
    Selection selection = Selection.selectAll(reader.getRuns()).selectRows(rows, reader);
    return Block.create(
        header,
        MemorySegment.ofArray(selection.getAnyRuns()),
        MemorySegment.ofArray(selection.getAllRuns()),
        MemorySegment.ofArray(rows));
  }

  /** Returns the address of the bitmap of matching rows. */
  public long getRowBitmap() {
    return rowBitmap;
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    for (int word = 0; word < anyRuns.length; word++) {
      anyRuns[word] &= NativeMemory.getLong(anyBitmap, word);
      allRuns[word] &= NativeMemory.getLong(allBitmap, word);
    }
  }

  @Override
  public long matchRows(int run, int offset) {
    return NativeMemory.getBits(rowBitmap, runs.getStart(run) + offset);
  }

  @Override
  public boolean hasRowWords() {
    return true;
  }

  @Override
  public void restrictRowWords(long[] candidates) {
    for (int word = 0; word < candidates.length; word++) {
      candidates[word] &= NativeMemory.getLong(rowBitmap, word);
    }
  }

  @Override
  public void prefetchRows(int run, Prefetcher prefetcher) {
    prefetcher.addAddress(rowBitmap + (runs.getStart(run) >>> 3));
  }
}
