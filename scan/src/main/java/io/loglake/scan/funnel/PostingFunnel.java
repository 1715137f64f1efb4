package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.RunBoundaries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The posting path, which sorts the few rows that a condition selects. */
final class PostingFunnel implements ShardFunnel {
  /** Above the steps of a code, the flag of one that the WHERE clause selects. */
  static final long SELECTED = 1L << Integer.SIZE;

  /** The flag of a row whose code has not been read yet. */
  static final long UNKNOWN = Long.MIN_VALUE;

  final KeyOrdinals ordinals;

  /** Oldest segment first. */
  final List<PostingCursor> cursors;

  final long[] flagsByCode;

  private final PostingScan scan;

  /**
   * @param selectedRuns the runs that pass the other conditions, or null for all
   */
  record Segment(
      SegmentReader reader,
      CodedRows rows,
      RunBoundaries boundaries,
      long runOrdinals,
      long @Nullable [] selectedRuns) {
    Segment(SegmentReader reader, CodedRows rows, long @Nullable [] selectedRuns) {
      this(
          reader,
          rows,
          new RunBoundaries(reader),
          reader.getKeyOrdinals().getRunOrdinals(reader),
          selectedRuns);
    }

    int findFirstRow(int part) {
      return rows.runs().getStart(new BucketParts(reader).findFirstRun(part));
    }
  }

  PostingFunnel(
      KeyOrdinals ordinals, List<PostingCursor> cursors, long[] flagsByCode, PostingScan scan) {
    this.ordinals = ordinals;
    this.cursors = cursors;
    this.flagsByCode = flagsByCode;
    this.scan = scan;
  }

  @Override
  public long getSelectedCount() {
    return sumLongs(cursors, PostingCursor::countRemaining);
  }

  @Override
  public UnitResults computePart(int endPart) {
    return scan.computeLevels(this, endPart);
  }

  @Override
  public int getPartSize() {
    return scan.getRowCount();
  }
}
