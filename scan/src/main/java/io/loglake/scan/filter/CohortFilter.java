package io.loglake.scan.filter;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.ColumnVector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** A {@link Cohort} as a bitmap of the key ordinals of one shard. */
public final class CohortFilter {
  private final KeyOrdinals ordinals;
  private final boolean isExcluded;
  private long[] members = new long[0];

  /**
   * If {@code isExcluded}, the filter keeps the rows of all other keys instead, the NULL key
   * included.
   */
  public CohortFilter(KeyOrdinals ordinals, boolean isExcluded) {
    this.ordinals = ordinals;
    this.isExcluded = isExcluded;
  }

  /** Adds those of the flat {@code keys} that are in the shard's {@code buckets}. */
  public void addKeys(ColumnVector keys, BucketRange buckets) {
    int[] positions =
        IntStream.range(0, keys.size())
            .filter(
                position ->
                    !keys.isNull(position)
                        && buckets.contains(Buckets.computeBucket(keys, position)))
            .toArray();
    int[] memberOrdinals = ordinals.assignOrdinals(keys.gather(positions, positions.length));
    ensureCapacity();
    Arrays.stream(memberOrdinals).forEach(ordinal -> Bitmaps.setBit(members, ordinal));
  }

  /** Adds the keys of the rows of {@code selection}. */
  public void addRows(SegmentReader reader, Selection selection) {
    addRowsWithNullKey(
        reader,
        selection.findRowBitmap() instanceof long[] rows
            ? rows
            : selection.createRowBitmap(reader));
    members[0] &= ~(1L << KeyOrdinals.NULL_ORDINAL);
  }

  /** Adds the keys of the bitmap {@code rows}. Only this method can make the NULL key a member. */
  public void addRowsWithNullKey(SegmentReader reader, long[] rows) {
    long[] runs = Bitmaps.createEmpty(reader.getRuns().getRunCount());
    new RunBoundaries(reader).markRuns(rows, runs);
    long runOrdinals = ordinals.getRunOrdinals(reader);
    ensureCapacity();
    forEachBatch(
        runs,
        (batch, count) -> {
          for (int index = 0; index < count; index++) {
            Bitmaps.setBit(members, NativeMemory.getInt(runOrdinals, batch[index]));
          }
        });
  }

  RowFilter bind(SegmentReader reader) {
    return new RowFilter() {
      @Override
      public void restrictRuns(long[] anyRuns, long[] allRuns) {
        restrictToMembers(reader, anyRuns);
      }

      @Override
      public long matchRows(int run, int offset) {
        return -1;
      }
    };
  }

  /** Clears the {@code rows} that fail this filter, and reads only the ordinals of their runs. */
  public void restrictRows(SegmentReader reader, long[] rows) {
    RunBoundaries boundaries = new RunBoundaries(reader);
    long[] runs = Bitmaps.createEmpty(reader.getRuns().getRunCount());
    boundaries.markRuns(rows, runs);
    restrictToMembers(reader, runs);
    boundaries.restrictRows(runs, rows);
  }

  private void restrictToMembers(SegmentReader reader, long[] runs) {
    long runOrdinals = ordinals.getRunOrdinals(reader);
    ensureCapacity();
    long passingBit = isExcluded ? 0 : 1;
    forEachBatch(
        runs,
        (batch, count) -> {
          for (int index = 0; index < count; index++) {
            int run = batch[index];
            int ordinal = NativeMemory.getInt(runOrdinals, run);
            runs[run >>> 6] ^= ((members[ordinal >>> 6] >>> ordinal & 1) ^ passingBit) << run;
          }
        });
  }

  /** Passes the set bits of {@code runs} to {@code consumer}, as an array and a count. */
  private static void forEachBatch(long[] runs, ObjIntConsumer<int[]> consumer) {
    int[] batch = new int[Long.SIZE * (Math.min(Long.SIZE, runs.length) + 1)];
    for (int first = 0; first < runs.length; first += Long.SIZE) {
      consumer.accept(
          batch,
          Bitmaps.listBits(
              runs, first, Bitmaps.matchNonzeroWords(runs, first), first << 6, batch, 0));
    }
  }

  /** Extends {@link #members} to all ordinals so far. */
  private void ensureCapacity() {
    members = LongArrays.grow(members, ordinals.getLimit() / Long.SIZE + 1);
  }
}
