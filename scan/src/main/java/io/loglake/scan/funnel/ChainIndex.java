package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.sumLongs;

import com.google.common.base.Preconditions;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.cost.IndexEstimate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest chains of each key in the large segments of a shard, for the prefixes of repeated
 * funnels. It decides a funnel by key whose time range ends after those segments, without a row.
 *
 * <p>Keys are numbered by their last time, latest first. A <em>chain</em> is an int with its start
 * since {@link #baseMillis} above its {@link SpanLimits} class. For each node of the {@link
 * PrefixTree}, an array has the chain of each key that starts last, and a list has the earlier
 * chains that are shorter than all later ones.
 */
final class ChainIndex {
  /** The index has the rows of its last this many milliseconds, which are 37 hours. */
  static final int MAX_MILLIS = 1 << 27;

  static final int CLASS_BITS = 4;
  static final int CLASS_MASK = (1 << CLASS_BITS) - 1;
  static final int NO_CHAIN = -1;

  /** An element of a key's runs has the index of its segment above this many bits of the run. */
  static final int RUN_BITS = 24;

  static final int MAX_SEGMENT_COUNT = 1 << (Integer.SIZE - RUN_BITS);

  /**
   * For each row of all its segments. Both times are three times those measured: a miss counts only
   * the third of the rows that a mean range has, but competes with indexes that count all.
   */
  static final IndexEstimate ROW_ESTIMATE = new IndexEstimate(2.4, 150, 3);

  final long baseMillis;

  /** The index has all rows from this time on, except those with a NULL time. */
  final long firstCompleteMillis;

  final int keyCount;

  /** The number of leading nodes of the tree that the index has. */
  final int nodeCount;

  private final int ordinalLimit;
  private final long keys;
  private final long lastOffsets;
  private final Block block;

  /**
   * The block is cached in the first of {@code segments}, and is a function of the rows of all. A
   * segment equals only itself, and so does {@code tree}.
   *
   * @param numbering the identity of the key ordinals
   * @param segments newest first
   */
  record Type(int fieldId, Object numbering, List<Segment> segments, PrefixTree tree)
      implements IndexType {
    @Override
    public List<Integer> listInputs() {
      return List.of(fieldId);
    }

    @Override
    public IndexEstimate getEstimate() {
      double scale = (double) countRows() / Math.max(1, segments.getFirst().getEstimatedRowCount());
      return new IndexEstimate(
          scale * ROW_ESTIMATE.savedNanos(),
          scale * ROW_ESTIMATE.buildNanos(),
          scale * ROW_ESTIMATE.sizeBytes());
    }

    long countRows() {
      return 1 + sumLongs(segments, Segment::getEstimatedRowCount);
    }

    @Override
    public @Nullable IndexType adaptTo(SegmentReader reader) {
      return reader.getSegment().equals(segments.getFirst())
              && reader.getKeyOrdinals().getIdentity().equals(numbering)
              && segments.stream().noneMatch(segment -> segment.getBlocks().isDropped())
          ? this
          : null;
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      Preconditions.checkState(
          reader.getKeyOrdinals().getIdentity().equals(numbering),
          "The reader has other key ordinals");
      return ChainIndexBuilder.buildBlock(reader, this);
    }
  }

  ChainIndex(Block block) {
    this.block = block;
    baseMillis = block.getHeader(0);
    firstCompleteMillis = block.getHeader(1);
    keyCount = (int) block.getHeader(2);
    nodeCount = (int) block.getHeader(3);
    ordinalLimit = (int) block.getHeader(4);
    keys = block.getSection(0);
    lastOffsets = block.getSection(2);
  }

  long getMaxMillis() {
    return baseMillis + MAX_MILLIS - 1;
  }

  /** Returns a time that the rows of few keys exceed. */
  long getEndMillis() {
    return baseMillis + getLastOffset(keyCount / 100);
  }

  /** Returns the number of the key with {@code ordinal}, or {@link #keyCount} if it has no row. */
  int findKey(int ordinal) {
    return NativeMemory.getInt(keys, Math.min(ordinal, ordinalLimit));
  }

  /** Returns the address of the ordinal of each key. */
  long getOrdinals() {
    return block.getSection(1);
  }

  int getLastOffset(int key) {
    return NativeMemory.getInt(lastOffsets, key);
  }

  /** Returns the number of keys that have a row at or after {@code offset}. */
  int countKeysSince(int offset) {
    int low = 0;
    for (int high = keyCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getLastOffset(middle) >= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the first index of {@link #getRun} for {@code key}. The run that ends last is first.
   */
  int getFirstRun(int key) {
    return NativeMemory.getInt(block.getSection(3), key);
  }

  int getRun(int index) {
    return NativeMemory.getInt(block.getSection(4), index);
  }

  /** Returns the address of the latest chain of each key, or {@link #NO_CHAIN}. */
  long getLatestChains(int node) {
    return block.getSection(5) + (long) Integer.BYTES * keyCount * node;
  }

  /**
   * Returns the address of the earlier chains of {@code node}: pairs of a key and a chain, by key.
   */
  long getEarlierChains(int node) {
    return block.getSection(7) + (long) Long.BYTES * NativeMemory.getInt(block.getSection(6), node);
  }
}
