package io.loglake.cache.shard;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.block.NativeArray;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.dictionary.Repeats;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.DensePage;
import io.loglake.format.HashedPages;
import io.loglake.format.RowRange;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A block with a Bloom filter of one column's values for each page of a {@link FileSet}. It finds a
 * rare value without the column or the row order in the cache. A value sets bits in two words of a
 * filter, and an absent one matches about 1 page in 5,000.
 */
final class PageFilters {
  private static final int VALUES_PER_WORD = 3;

  /** The ints that describe a page. */
  private static final int FILE = 0;

  private static final int START_ROW = 1;
  private static final int END_ROW = 2;
  private static final int WORD_COUNT = 3;
  private static final int FIELD_COUNT = 4;

  record Name(int fieldId) implements BlockKey.Index {}

  private PageFilters() {}

  /** Reads {@code column} of the rows of {@code shard} in {@code files}, on the calling thread. */
  static Block buildBlock(FileReaders readers, List<DataFile> files, Shard shard, Column column) {
    try (Builder builder = new Builder()) {
      for (; builder.file < files.size(); builder.file++) {
        DataFileReader reader = Futures.await(readers.openReader(files.get(builder.file)));
        List<RowRange> rows =
            Futures.await(
                reader.findRowsByPageTimes(
                    shard.buckets(), shard::overlapsTimes, FileReaders.INDEX_PRIORITY));
        new HashedPages(builder)
            .scanRows(reader, column, rows, ReadPriority.BACKGROUND, Futures::await);
      }
      return Block.create(
          new long[] {builder.pages.size() / FIELD_COUNT},
          MemorySegment.ofArray(builder.pages.toIntArray()),
          builder.filters.asSegment().asSlice(0, builder.filterBytes));
    }
  }

  /**
   * Returns, by the index of their file, the pages of {@code block} that may have one of {@code
   * hashes}.
   */
  static SortedMap<Integer, List<RowRange>> findCandidates(Block block, long[] hashes) {
    SortedMap<Integer, List<RowRange>> rowsByFile = new TreeMap<>();
    long[] probes = Arrays.stream(hashes).map(HashCommon::murmurHash3).toArray();
    long filter = block.getSection(1);
    for (long index = 0; index < block.getHeader(0); index++) {
      long page = block.getSection(0) + Integer.BYTES * FIELD_COUNT * index;
      int wordCount = NativeMemory.getInt(page, WORD_COUNT);
      if (containsAny(filter, wordCount, probes)) {
        RowRange.appendRows(
            rowsByFile.computeIfAbsent(NativeMemory.getInt(page, FILE), _ -> new ArrayList<>()),
            NativeMemory.getInt(page, START_ROW),
            NativeMemory.getInt(page, END_ROW));
      }
      filter += (long) Long.BYTES * wordCount;
    }
    return rowsByFile;
  }

  private static boolean containsAny(long filter, int wordCount, long[] probes) {
    for (long probe : probes) {
      if (hasProbe(filter, wordCount, probe)
          && hasProbe(filter, wordCount, HashCommon.mix(probe))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasProbe(long filter, int wordCount, long probe) {
    return (selectBits(probe) & ~NativeMemory.getLong(filter, selectWord(probe, wordCount))) == 0;
  }

  /** Scales the high half of {@code probe} to below {@code wordCount}. */
  private static int selectWord(long probe, int wordCount) {
    return (int) ((probe >>> Integer.SIZE) * wordCount >>> Integer.SIZE);
  }

  /** Returns up to five bits. A shift uses only the low 6 bits of its distance. */
  private static long selectBits(long probe) {
    return 1L << probe
        | 1L << (probe >>> 6)
        | 1L << (probe >>> 12)
        | 1L << (probe >>> 18)
        | 1L << (probe >>> 24);
  }

  private static final class Builder implements HashedPages.PageConsumer, AutoCloseable {
    private final IntArrayList pages = new IntArrayList();
    private final NativeArray filters = new NativeArray();
    private final Repeats repeats = new Repeats();
    private long filterBytes;
    private long[] words = new long[0];
    private int file;

    @Override
    public boolean acceptPage(int firstRow, DensePage page, long[] hashes) {
      int count = page.values().size();
      if (count == 0) {
        return true;
      }

      // A few more words cost little, and make a page with few values match far less often.
      int wordCount =
          repeats.findSequences(new LongVector(hashes, null, count)) / VALUES_PER_WORD + Byte.SIZE;
      words = LongArrays.grow(words, wordCount, 0);
      Arrays.fill(words, 0, wordCount, 0);
      addValues(hashes, count, wordCount);
      filters.ensureCapacity(filterBytes + (long) Long.BYTES * wordCount);
      MemorySegment.copy(
          words, 0, filters.asSegment(), ValueLayout.JAVA_LONG, filterBytes, wordCount);
      filterBytes += (long) Long.BYTES * wordCount;
      pages.addElements(
          pages.size(), new int[] {file, firstRow, firstRow + page.rowCount(), wordCount});
      return true;
    }

    @Override
    public void close() {
      filters.close();
    }

    private void addValues(long[] hashes, int count, int wordCount) {
      for (int index = 0; index < count; index++) {
        if (index == 0 || hashes[index] != hashes[index - 1]) {
          long probe = HashCommon.murmurHash3(hashes[index]);
          words[selectWord(probe, wordCount)] |= selectBits(probe);
          probe = HashCommon.mix(probe);
          words[selectWord(probe, wordCount)] |= selectBits(probe);
        }
      }
    }
  }
}
