package io.loglake.format;

import com.google.common.collect.Maps;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.encoding.ParquetSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The compressed pages of some rows. Decoding is CPU work on the calling thread. Thread-safe. */
public final class FetchedRows {
  private final FileDecoder decoder;
  private final List<Column> columns;
  private final int rowCount;
  private final Map<Integer, FetchedChunk> chunksByFieldId;
  private final long fetchedBytes;

  /** Whether all columns start their pages at the same rows. */
  private final boolean hasAlignedPages;

  FetchedRows(
      FileDecoder decoder,
      List<Column> columns,
      int rowCount,
      Map<Integer, FetchedChunk> chunksByFieldId,
      long fetchedBytes) {
    this(decoder, columns, rowCount, chunksByFieldId, fetchedBytes, true);
  }

  private FetchedRows(
      FileDecoder decoder,
      List<Column> columns,
      int rowCount,
      Map<Integer, FetchedChunk> chunksByFieldId,
      long fetchedBytes,
      boolean hasAlignedPages) {
    this.hasAlignedPages = hasAlignedPages;
    this.decoder = decoder;
    this.columns = columns;
    this.rowCount = rowCount;
    this.chunksByFieldId = chunksByFieldId;
    this.fetchedBytes = fetchedBytes;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the size of the data pages, without index segments and dictionaries. */
  public long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns the heap of the dictionaries from a {@link DictionaryCache}, once they are decoded. */
  public long getDictionaryBytes() {
    return chunksByFieldId.values().stream()
        .mapToLong(
            chunk -> chunk.dictionary() instanceof DictionaryPage page ? page.getSizeBytes() : 0)
        .sum();
  }

  /** Returns {@code allColumns} of these rows; those that were not fetched are NULL. */
  public FetchedRows withColumns(List<Column> allColumns) {
    return new FetchedRows(
        decoder, allColumns, rowCount, chunksByFieldId, fetchedBytes, hasAlignedPages);
  }

  PageTotals getPageTotals() {
    return new PageTotals(
        chunksByFieldId.values().stream().mapToLong(chunk -> chunk.pages().size()).sum(),
        fetchedBytes);
  }

  /** Returns {@code allColumns} of the same rows, each of which is in this or in {@code other}. */
  FetchedRows joinColumns(FetchedRows other, List<Column> allColumns) {
    Map<Integer, FetchedChunk> chunks = new HashMap<>(chunksByFieldId);
    chunks.putAll(other.chunksByFieldId);
    return new FetchedRows(
        decoder, allColumns, rowCount, chunks, fetchedBytes + other.fetchedBytes, false);
  }

  /**
   * Returns the rows of each page apart, so that they can be decoded in bounded memory. The file
   * must have a requested column. The rows of a partition index are not split.
   */
  public List<FetchedRows> splitByPage() {
    if (!hasAlignedPages) {
      return List.of(this);
    }
    List<FetchedChunk.Page> pages = listPages();
    return IntStream.range(0, pages.size())
        .mapToObj(
            index ->
                new FetchedRows(
                    decoder,
                    columns,
                    RowRange.countRows(pages.get(index).rows()),
                    Maps.transformValues(chunksByFieldId, chunk -> chunk.selectPage(index)),
                    fetchedBytes / pages.size()))
        .toList();
  }

  /**
   * For a result of {@link #splitByPage}, returns parts that each decode to about the size of a
   * page. The NULLs of columns that were added after the file was written can multiply that size.
   */
  public List<FetchedRows> splitByDecodedSize() {
    int maxRowCount = PageSplitter.computeMaxRowCount(columns.size());
    if (rowCount <= 2 * maxRowCount) {
      return List.of(this);
    }
    List<FetchedRows> parts = new ArrayList<>();
    for (RowRange range : getRowsInPage()) {
      for (int start = range.start(); start < range.end(); start += maxRowCount) {
        RowRange rows = new RowRange(start, Math.min(range.end(), start + maxRowCount));
        parts.add(
            new FetchedRows(
                decoder,
                columns,
                rows.getRowCount(),
                Maps.transformValues(
                    chunksByFieldId, chunk -> chunk.selectRowsOfPage(List.of(rows))),
                fetchedBytes * rows.getRowCount() / rowCount));
      }
    }
    return parts;
  }

  /** For a result of {@link #splitByPage}, returns its rows within {@link #selectWholePage}. */
  public List<RowRange> getRowsInPage() {
    return listPages().getFirst().rows();
  }

  /** For a result of {@link #splitByPage}, returns all rows of its page, which decode faster. */
  public FetchedRows selectWholePage() {
    int pageRowCount = listPages().getFirst().rowCount();
    return pageRowCount == rowCount
        ? this
        : new FetchedRows(
            decoder,
            columns,
            pageRowCount,
            Maps.transformValues(chunksByFieldId, FetchedChunk::selectWholePage),
            fetchedBytes);
  }

  private List<FetchedChunk.Page> listPages() {
    return chunksByFieldId.values().iterator().next().pages();
  }

  /** Throws unless every page matches its checksum and its header. */
  void verifyPages() {
    var _ =
        decoder.decode(
            codec -> {
              for (FetchedChunk chunk : chunksByFieldId.values()) {
                chunk.pages().forEach(page -> page.decompress(codec));
              }
              return true;
            });
  }

  public Batch decodeBatch() {
    return new Batch(
        IntStream.range(0, columns.size()).mapToObj(this::decodeColumn).toList(), rowCount);
  }

  /**
   * Decodes one of the requested columns; one that the file lacks is all NULL. Text is a {@link
   * DictionaryVector} if all its pages use the dictionary, which is one instance per reader and
   * column.
   */
  public ColumnVector decodeColumn(int columnIndex) {
    return decodeColumn(columnIndex, null);
  }

  /**
   * As {@link #decodeColumn(int)}, but may overwrite the arrays of {@code unused}, so that a reader
   * of many pages works within the CPU cache. The values of NULL rows are then arbitrary.
   */
  public ColumnVector decodeColumn(int columnIndex, @Nullable ColumnVector unused) {
    DataType type = columns.get(columnIndex).type();
    List<ParquetSchema.Leaf> leaves = ParquetSchema.getLeaves(columns.get(columnIndex));
    FetchedChunk chunk = chunksByFieldId.get(leaves.getFirst().fieldId());
    if (chunk == null || rowCount == 0) {
      return createNulls(type);
    }
    return decoder.decode(
        codec ->
            switch (type.kind()) {
              case VARCHAR, BINARY -> chunk.decodeText(rowCount, unused, codec);
              case MAP ->
                  chunk.decodeMaps(
                      Objects.requireNonNull(chunksByFieldId.get(leaves.getLast().fieldId())),
                      codec);
              case DOUBLE -> toDoubles(chunk.decodeNumbers(type, rowCount, null, codec));
              default -> chunk.decodeNumbers(type, rowCount, unused, codec);
            });
  }

  /** As {@link #decodeColumn(int, ColumnVector)}, but a whole page costs nothing for its NULLs. */
  public DensePage decodeDensePage(int columnIndex, @Nullable DensePage unused) {
    Column column = columns.get(columnIndex);
    // The chunks of a map have other field ids than the column.
    FetchedChunk chunk = chunksByFieldId.get(column.fieldId());
    if (chunk == null || chunk.pages().size() != 1 || !chunk.pages().getFirst().isFullySelected()) {
      return DensePage.of(decodeColumn(columnIndex));
    }
    return decoder.decode(codec -> chunk.decodeDensePage(column.type(), unused, codec));
  }

  /**
   * Opens a map column, or returns null unless these rows are in one of its pages. Invalidates
   * {@code unused}.
   */
  public @Nullable MapPage tryOpenMapPage(int columnIndex, @Nullable MapPage unused) {
    List<ParquetSchema.Leaf> leaves = ParquetSchema.getLeaves(columns.get(columnIndex));
    FetchedChunk keys = chunksByFieldId.get(leaves.getFirst().fieldId());
    FetchedChunk values = chunksByFieldId.get(leaves.getLast().fieldId());
    return keys == null || values == null || keys.pages().size() != 1
        ? null
        : decoder.decode(codec -> new MapPage(keys, values, unused, codec));
  }

  static DoubleVector toDoubles(LongVector bits) {
    double[] values = new double[bits.size()];
    Arrays.setAll(values, row -> Double.longBitsToDouble(bits.values()[row]));
    return new DoubleVector(values, bits.nulls(), bits.size());
  }

  private ColumnVector createNulls(DataType type) {
    int[] positions = new int[rowCount];
    Arrays.fill(positions, -1);
    return new VectorBuilder(type).build().gather(positions, rowCount);
  }
}
