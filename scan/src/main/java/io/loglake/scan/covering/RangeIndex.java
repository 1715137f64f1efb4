package io.loglake.scan.covering;

import static io.loglake.core.ShortLists.concatLists;

import com.github.benmanes.caffeine.cache.Interner;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.cost.IndexEstimate;
import io.loglake.scan.filter.IndexBuilds;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link CoveringIndex} with their results for one {@link Shape} of aggregate, in
 * the order of their first times. The entries that a time range has whole are then mostly adjacent,
 * and a scan copies their subentries and values without reading a row or another block.
 */
public final class RangeIndex extends EntryLists {
  /** A link is the {@link #getSource source}, the first pair, and each column's first value. */
  static final int FIRST_VALUE_LINK = 2;

  private static final int FIRST_VALUE_HEADER = 7;
  private static final int FIRST_VALUE_SECTION = 6;
  private static final IndexEstimate ESTIMATE = new IndexEstimate(0.15, 3, 1);

  private static final long SAVED_NANOS_PER_SEGMENT = 2000;
  private static final long SAVED_NANOS_PER_ENTRY = 25;
  private static final long SAVED_NANOS_PER_ROW = 3;

  final Type type;

  /** Whether all {@link #pairs} are {@link PackedPairs packed}; otherwise none is. */
  final boolean hasPackedPairs;

  final long subentries;
  final long pairs;
  private final Block block;
  private final long marks;
  private final long links;
  private final int linkWidth;

  /**
   * What the results of an entry depend on.
   *
   * @param fieldId the column of the covering index
   * @param isMerged whether all codes share the first list, for scans that select all of them
   * @param isByKey whether the key is a group too, which packed pairs do not support
   * @param valueFieldIds the long-backed columns whose values are aggregated
   */
  public record Shape(
      int fieldId,
      boolean isMerged,
      boolean isByKey,
      EntryGroups.Source groups,
      List<Integer> valueFieldIds) {
    /** Equal shapes are one object, so that a block lookup does not compare their parts. */
    private static final Interner<Shape> SHAPES = Interner.newWeakInterner();

    public Shape intern() {
      return SHAPES.intern(this);
    }
  }

  /**
   * The key of the block.
   *
   * @param shapeHash the hash of {@code shape}, which a scan computes once
   * @param numbering the identity of the shard's key ordinals
   */
  public record Type(Shape shape, int shapeHash, boolean isOfNulls, Object numbering)
      implements IndexType {
    @Override
    public List<Integer> listInputs() {
      return concatLists(
          concatLists(List.of(shape.fieldId), shape.groups.listInputs()), shape.valueFieldIds);
    }

    @Override
    public IndexEstimate getEstimate() {
      return ESTIMATE;
    }

    @Override
    public Type adaptTo(SegmentReader reader) {
      return new Type(shape, shapeHash, isOfNulls, reader.getKeyOrdinals().getIdentity());
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      return new RangeIndexBuilder(CoveringIndex.open(reader, shape.fieldId, isOfNulls), shape)
          .buildBlock();
    }

    @Override
    public void buildTogether(SegmentReader reader, List<IndexType> types) {
      IndexBuilds.tryBuildEach(reader, types);
    }

    @Override
    public int hashCode() {
      return 2 * shapeHash + (isOfNulls ? 1 : 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Type type
          && isOfNulls == type.isOfNulls
          && numbering.equals(type.numbering)
          && Objects.equals(shape, type.shape);
    }
  }

  /**
   * The values of one column, in the order of the entries.
   *
   * @param records has a long for each: from the lowest bit, its group, its offset in the entry,
   *     and the low half of its distance from {@code base}
   * @param highHalves has an int for each, or is 0 if the distances have only 32 bits
   */
  record Values(long records, long highHalves, long base) {
    long getRecord(int value) {
      return NativeMemory.getLong(records, value);
    }

    long getHighBits(int value) {
      return highHalves == 0 ? 0 : (long) NativeMemory.getInt(highHalves, value) << Integer.SIZE;
    }
  }

  private RangeIndex(SegmentReader reader, Type type, Block block) {
    super(reader, block);
    this.type = type;
    this.block = block;
    hasPackedPairs = block.getHeader(5) != 0;
    marks = block.getSection(2);
    subentries = block.getSection(3);
    links = block.getSection(4);
    pairs = block.getSection(5);
    linkWidth = FIRST_VALUE_LINK + type.shape.valueFieldIds.size();
  }

  /** Returns null if the segment does not have the index yet, or cannot have it. */
  public static @Nullable RangeIndex findIndex(SegmentReader reader, Type type) {
    return isLargeEnough(reader) && reader.findBlock(type) instanceof Block block
        ? tryOpen(reader, type, block)
        : null;
  }

  /**
   * Records what the index, cached or not, is worth to a scan that has called {@link #findIndex}.
   */
  public static void recordSaving(SegmentReader reader, Type type, long savedNanos) {
    if (isLargeEnough(reader)) {
      IndexBuilds.tryRun(() -> reader.recordSaving(type, SAVED_NANOS_PER_SEGMENT + savedNanos));
    }
  }

  /** {@code rowCount} is the number of the entries' rows whose groups are read one by one. */
  static long estimateSavedNanos(long entryCount, long rowCount) {
    return SAVED_NANOS_PER_ENTRY * entryCount + SAVED_NANOS_PER_ROW * rowCount;
  }

  /** Smaller segments are merged before a build is amortized. */
  private static boolean isLargeEnough(SegmentReader reader) {
    return reader.getEstimatedRowCount()
        >= Math.min(SegmentLoader.SMALL_SEGMENT_ROWS, reader.getTable().getSegmentRows() / 8);
  }

  static @Nullable RangeIndex tryOpen(SegmentReader reader, Type type, Block block) {
    return block.getSizeBytes() > 0 ? new RangeIndex(reader, type, block) : null;
  }

  /** Returns whether the lists of {@code codeRanges} have exactly the entries of those codes. */
  public boolean canSelect(int[] codeRanges) {
    return !type.shape.isMerged
        || (codeRanges.length == 2
            && countLists(codeRanges[0]) == 0
            && countLists(codeRanges[1]) == getListCount());
  }

  /** Returns the mean of {@link #estimateSavedNanos} over the entries. */
  long getSavedNanosPerEntry() {
    return block.getHeader(6);
  }

  int getFirstMark(int entry) {
    return NativeMemory.getUnsignedShort(marks, 2L * entry);
  }

  int getLastMark(int entry) {
    return NativeMemory.getUnsignedShort(marks, 2L * entry + 1);
  }

  /** Returns the first entry in {@code [from, to)} of one list that starts above {@code mark}. */
  int findEntryAbove(int from, int to, int mark) {
    int low = from;
    for (int length = to - from + 1; length > 1; length -= length >>> 1) {
      low += (getFirstMark(low + (length >>> 1) - 1) - mark - 1) >> 31 & length >>> 1;
    }
    return low;
  }

  /** Returns the subentry of all rows. Its target, unless it is a group, indexes {@link #pairs}. */
  long getSubentry(int entry) {
    return NativeMemory.getLong(subentries, entry);
  }

  /**
   * Returns the run of an entry that is a whole run in one group, and otherwise the complement of
   * its entry in the covering index.
   */
  int getSource(int entry) {
    return NativeMemory.getInt(links, (long) linkWidth * entry);
  }

  /** Returns the first element of {@link #pairs} of {@code entry}, which may be the entry count. */
  int getFirstPair(int entry) {
    return NativeMemory.getInt(links, (long) linkWidth * entry + 1);
  }

  int getFirstValue(int entry, int column) {
    return NativeMemory.getInt(links, (long) linkWidth * entry + FIRST_VALUE_LINK + column);
  }

  Values getValues(int column) {
    int section = FIRST_VALUE_SECTION + 2 * column;
    int header = FIRST_VALUE_HEADER + 2 * column;
    return new Values(
        block.getSection(section),
        block.getHeader(header) > Integer.BYTES ? block.getSection(section + 1) : 0,
        block.getHeader(header + 1));
  }
}
