package io.loglake.format;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts rows into pages of bounded row count and bounded decoded size, so that readers need bounded
 * memory.
 */
public final class PageSplitter {
  /**
   * The limit of the fixed-width bytes, and of the variable-length bytes, of a page's rows, over
   * all columns. One row may exceed it.
   */
  private static final long MAX_PAGE_BYTES = 1 << 20;

  /** Shorter dictionary entries count as fixed-width values. A power of two. */
  private static final int SHORT_ENTRY_BYTES = 32;

  private PageSplitter() {}

  /** Returns the number of rows whose fixed-width values fill a page. */
  static int computeMaxRowCount(int columnCount) {
    return (int) Math.max(1, MAX_PAGE_BYTES / Long.BYTES / columnCount);
  }

  /**
   * Estimates the heap of {@code rowCount} decoded rows of a page, after {@link
   * FetchedRows#splitByDecodedSize}. If the file has text, the page is taken to be full of it, and
   * to end with a row of {@code widestColumnBytes}.
   */
  public static long estimateDecodedBytes(int columnCount, int rowCount, int widestColumnBytes) {
    return Math.min(MAX_PAGE_BYTES, (long) Long.BYTES * columnCount * rowCount)
        + (widestColumnBytes == 0 ? 0 : MAX_PAGE_BYTES + widestColumnBytes);
  }

  /** Returns ranges of {@code positions}, which count through all {@code batches}. */
  static List<RowRange> splitRows(
      List<Batch> batches, int inputRowCount, int[] positions, int maxPageRows) {
    int rowLimit = Math.min(computeMaxRowCount(batches.getFirst().columns().size()), maxPageRows);
    int pageRows = Math.ceilDiv(positions.length, Math.ceilDiv(positions.length, rowLimit));
    int[] rowBytes = new int[inputRowCount];
    int firstRow = 0;
    for (Batch batch : batches) {
      for (ColumnVector column : batch.columns()) {
        addLengths(column, batch.rowCount(), rowBytes, firstRow);
      }
      firstRow += batch.rowCount();
    }
    List<RowRange> pages = new ArrayList<>();
    for (int start = 0, end = 0; start < positions.length; start = end) {
      int limit = Math.min(positions.length, start + pageRows);
      for (long pageBytes = 0; end < limit && pageBytes < MAX_PAGE_BYTES; end++) {
        pageBytes += rowBytes[positions[end]];
      }
      pages.add(new RowRange(start, end));
    }
    return pages;
  }

  /**
   * Returns false without checking if that would take longer than adding {@code valueCount}
   * lengths.
   */
  private static boolean hasOnlyShortEntries(BytesVector dictionary, int valueCount) {
    if (dictionary.size() > 8L * valueCount) {
      return false;
    }
    int[] offsets = dictionary.offsets();
    int lengthBits = 0;
    for (int entry = 0; entry < dictionary.size(); entry++) {
      lengthBits |= offsets[entry + 1] - offsets[entry];
    }
    return lengthBits < SHORT_ENTRY_BYTES;
  }

  private static void addLengths(ColumnVector vector, int count, int[] target, int offset) {
    switch (vector) {
      case BytesVector text -> {
        int[] offsets = text.offsets();
        for (int row = 0; row < count; row++) {
          target[offset + row] += offsets[row + 1] - offsets[row];
        }
      }
      case DictionaryVector encoded -> {
        int[] codes = encoded.codes();
        if (hasOnlyShortEntries(encoded.dictionary(), count)) {
          return;
        }
        for (int row = 0; row < count; row++) {
          target[offset + row] += codes[row] < 0 ? 0 : encoded.dictionary().getLength(codes[row]);
        }
      }
      case MapVector maps -> {
        int[] offsets = maps.offsets();
        int[] sums = new int[offsets[count] + 1];
        addLengths(maps.keys(), offsets[count], sums, 1);
        addLengths(maps.values(), offsets[count], sums, 1);
        for (int entry = 1; entry < sums.length; entry++) {
          sums[entry] += sums[entry - 1] + Long.BYTES;
        }
        for (int row = 0; row < count; row++) {
          target[offset + row] += sums[offsets[row + 1]] - sums[offsets[row]];
        }
      }
      default -> {}
    }
  }
}
