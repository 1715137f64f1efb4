package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.cost.IndexEstimate;
import io.loglake.scan.filter.IndexBuilds;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each code of a column that varies within runs, a <em>posting</em> of 16 bits for each of its
 * rows, in row order: the distance from the previous row, above the row's <em>class</em>. That
 * stands for one of the most frequent codes in the column of a funnel's steps, or for any other.
 * Rows with a NULL value or time have no posting.
 */
final class PostingIndex {
  static final int MAX_CODE_COUNT = 1 << 16;

  static final int CLASS_BITS = 4;
  static final int CLASS_MASK = (1 << CLASS_BITS) - 1;
  static final int DISTANCE_BITS = Character.SIZE - CLASS_BITS;

  /** The class of an element without a row, whose distance is shifted by {@link #DISTANCE_BITS}. */
  static final int SKIP_CLASS = CLASS_MASK;

  /** The class of the rows whose code must be read from the column. */
  static final int OTHER_CLASS = SKIP_CLASS - 1;

  private static final int MAX_DISTANCE = (1 << DISTANCE_BITS) - 1;
  private static final int FIRST_CLASS_HEADER = 1;
  private static final int SAMPLE_ROWS = 1 << 15;
  private static final IndexEstimate ESTIMATE = new IndexEstimate(0.33, 8, 1.9);

  private final Block block;
  private final int listCount;
  private final long listStarts;
  private final long postings;

  record Type(int conditionFieldId, int stepFieldId) implements IndexType {
    @Override
    public List<Integer> listInputs() {
      return List.of(conditionFieldId, stepFieldId);
    }

    @Override
    public IndexEstimate getEstimate() {
      return ESTIMATE;
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      Block block =
          CodedRows.tryOpen(reader, conditionFieldId) instanceof CodedRows values
                  && CodedRows.tryOpen(reader, stepFieldId) instanceof CodedRows rows
              ? tryBuild(rows, values.column())
              : null;
      return block != null ? block : Block.create(new long[0]);
    }
  }

  private PostingIndex(Block block) {
    this.block = block;
    listCount = (int) block.getHeader(0);
    listStarts = block.getSection(0);
    postings = block.getSection(1);
  }

  /** Returns null if the segment does not have the index yet, or cannot have it. */
  static @Nullable PostingIndex requestIndex(SegmentReader reader, Type type) {
    // A smaller segment is merged before a build is amortized.
    return reader.getEstimatedRowCount()
                >= Math.min(
                    SegmentLoader.SMALL_SEGMENT_ROWS, reader.getTable().getSegmentRows() / 8)
            && IndexBuilds.requestIndex(reader, type) instanceof Block block
            && block.getSizeBytes() > 0
        ? new PostingIndex(block)
        : null;
  }

  /** Returns the index of the first posting of {@code code}, where those of the code before end. */
  int getListStart(int code) {
    return NativeMemory.getInt(listStarts, Math.min(code, listCount));
  }

  int getPosting(int index) {
    return NativeMemory.getUnsignedShort(postings, index);
  }

  /** {@code stepClass} must be below {@link #OTHER_CLASS}. */
  int getStepCode(int stepClass) {
    return (int) block.getHeader(FIRST_CLASS_HEADER + stepClass);
  }

  private static @Nullable Block tryBuild(CodedRows rows, FixedColumn values) {
    Runs runs = rows.runs();
    int listCount = values.getDictionary().getCodeLimit();
    int stepCodeLimit = rows.column().getDictionary().getCodeLimit();
    if (listCount > MAX_CODE_COUNT || stepCodeLimit > MAX_CODE_COUNT) {
      return null;
    }
    int[] codes = new int[Runs.MAX_RUN_LENGTH];
    int[] starts = new int[listCount + 1];
    int[] lastRows = new int[listCount];
    for (int run = 0; run < runs.getRunCount(); run++) {
      int length = countListedRows(runs, run);
      values.readCodes(run, 0, length, codes, 0);
      for (int offset = 0, start = runs.getStart(run); offset < length; offset++) {
        int code = codes[offset];
        int skippedCount = (start + offset - lastRows[code]) >>> DISTANCE_BITS;
        starts[code + 1] += 1 + (skippedCount + MAX_DISTANCE - 1) / MAX_DISTANCE;
        lastRows[code] = start + offset;
      }
    }
    starts[1] = 0;
    Arrays.parallelPrefix(starts, Integer::sum);

    long[] header = new long[FIRST_CLASS_HEADER + OTHER_CLASS];
    header[0] = listCount;
    byte[] classByStepCode = new byte[stepCodeLimit];
    Arrays.fill(classByStepCode, (byte) OTHER_CLASS);
    int[] frequentCodes = listFrequentCodes(rows, stepCodeLimit);
    for (int stepClass = 0; stepClass < frequentCodes.length; stepClass++) {
      header[FIRST_CLASS_HEADER + stepClass] = frequentCodes[stepClass];
      classByStepCode[frequentCodes[stepClass]] = (byte) stepClass;
    }
    char[] postings = encodePostings(rows, values, starts.clone(), classByStepCode);
    return Block.create(header, MemorySegment.ofArray(starts), MemorySegment.ofArray(postings));
  }

  private static int countListedRows(Runs runs, int run) {
    return runs.getMinTime(run) == Long.MIN_VALUE ? 0 : runs.getLength(run);
  }

  /** Returns up to {@link #OTHER_CLASS} codes, by their counts in a sample of the runs. */
  private static int[] listFrequentCodes(CodedRows rows, int codeLimit) {
    Runs runs = rows.runs();
    int[] counts = new int[codeLimit];
    int[] codes = new int[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < runs.getRunCount(); run += 1 + runs.getRowCount() / SAMPLE_ROWS) {
      rows.column().readCodes(run, 0, runs.getLength(run), codes, 0);
      for (int offset = 0; offset < runs.getLength(run); offset++) {
        counts[codes[offset]]++;
      }
    }
    return IntStream.range(0, codeLimit)
        .filter(code -> counts[code] > 0)
        .mapToLong(code -> (long) -counts[code] << Integer.SIZE | code)
        .sorted()
        .limit(OTHER_CLASS)
        .mapToInt(sortKey -> (int) sortKey)
        .toArray();
  }

  private static char[] encodePostings(
      CodedRows rows, FixedColumn values, int[] nextIndexes, byte[] classByStepCode) {
    Runs runs = rows.runs();
    char[] postings = new char[nextIndexes[nextIndexes.length - 1]];
    int[] lastRows = new int[nextIndexes.length];
    int[] codes = new int[Runs.MAX_RUN_LENGTH];
    int[] stepCodes = new int[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < runs.getRunCount(); run++) {
      int length = countListedRows(runs, run);
      values.readCodes(run, 0, length, codes, 0);
      rows.column().readCodes(run, 0, length, stepCodes, 0);
      for (int offset = 0, start = runs.getStart(run); offset < length; offset++) {
        int code = codes[offset];
        if (code == 0) {
          continue;
        }
        int distance = start + offset - lastRows[code];
        lastRows[code] = start + offset;
        for (int rest = distance >>> DISTANCE_BITS; rest > 0; rest -= MAX_DISTANCE) {
          postings[nextIndexes[code]++] =
              (char) (Math.min(rest, MAX_DISTANCE) << CLASS_BITS | SKIP_CLASS);
        }
        postings[nextIndexes[code]++] =
            (char) (distance << CLASS_BITS | classByStepCode[stepCodes[offset]]);
      }
    }
    return postings;
  }
}
