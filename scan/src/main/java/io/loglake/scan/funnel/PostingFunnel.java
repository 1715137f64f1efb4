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
  final List<Cursor> cursors;

  final long[] flagsByCode;

  private final PostingScan scan;

  /** What the lists of one segment share. */
  static final class Segment {
    final SegmentReader reader;
    final PostingIndex index;
    final CodedRows rows;
    final RunBoundaries boundaries;
    final long runOrdinals;

    /** The runs that pass the other conditions, or null for all. */
    final long @Nullable [] selectedRuns;

    /** As {@link #flagsByCode}, by class. */
    final long[] flagsByClass = new long[PostingIndex.CLASS_MASK + 1];

    Segment(
        SegmentReader reader,
        PostingIndex index,
        CodedRows rows,
        long @Nullable [] selectedRuns,
        long[] flagsByCode) {
      this.reader = reader;
      this.index = index;
      this.rows = rows;
      this.selectedRuns = selectedRuns;
      boundaries = new RunBoundaries(reader);
      runOrdinals = reader.getKeyOrdinals().getRunOrdinals(reader);
      for (int stepClass = 0; stepClass < PostingIndex.OTHER_CLASS; stepClass++) {
        flagsByClass[stepClass] = flagsByCode[index.getStepCode(stepClass)];
      }
      flagsByClass[PostingIndex.OTHER_CLASS] = SELECTED | UNKNOWN;
    }

    int findFirstRow(int part) {
      return rows.runs().getStart(new BucketParts(reader).findFirstRun(part));
    }
  }

  /** The postings of one code in one segment that no part has read yet. */
  static final class Cursor {
    final Segment segment;
    final int end;
    int next;

    /** The row from which the distance of the posting {@link #next} counts. */
    int row;

    Cursor(Segment segment, int code) {
      this.segment = segment;
      next = segment.index.getListStart(code);
      end = segment.index.getListStart(code + 1);
    }
  }

  PostingFunnel(KeyOrdinals ordinals, List<Cursor> cursors, long[] flagsByCode, PostingScan scan) {
    this.ordinals = ordinals;
    this.cursors = cursors;
    this.flagsByCode = flagsByCode;
    this.scan = scan;
  }

  @Override
  public long getSelectedCount() {
    return sumLongs(cursors, cursor -> cursor.end - cursor.next);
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
