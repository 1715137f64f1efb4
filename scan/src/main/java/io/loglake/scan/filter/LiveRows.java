package io.loglake.scan.filter;

import static io.loglake.core.ShortLists.mapList;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyState;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the rows of segments that are in no deletion vector of one snapshot. A segment and its
 * indexes keep all rows of its files, so they serve every snapshot.
 */
record LiveRows(KeyState keyState) {
  /**
   * The key of the block of a {@link BitmapFilter}. Later vectors of the same files have more rows.
   */
  private record Key(List<String> vectorPaths, long deletedRowCount) implements BlockKey.Index {
    @Override
    public long estimateHeapBytes() {
      return 128L * (1 + vectorPaths.size());
    }
  }

  RowFilter bindSegment(SegmentReader reader) {
    Segment segment = reader.getSegment();
    List<DeletionVector> vectors =
        segment.getFiles().stream().map(keyState::findVector).filter(Objects::nonNull).toList();
    if (vectors.isEmpty()) {
      return RowFilter.ALL_ROWS;
    }
    Key key =
        new Key(
            mapList(vectors, DeletionVector::path), sumLongs(vectors, DeletionVector::rowCount));
    Block block =
        reader.getDerivedBlock(
            key,
            () -> {
              reader
                  .getTable()
                  .getBlocks()
                  .dropBlocks(
                      segment.getBlocks(),
                      other ->
                          TableCodecs.unqualifyKey(other) instanceof Key earlier
                              && earlier.deletedRowCount < key.deletedRowCount);
              return buildBlock(reader);
            });
    return block.getHeader(0) == 0 ? RowFilter.ALL_ROWS : new BitmapFilter(block, reader.getRuns());
  }

  /** The header is the number of deleted rows in the segment's part of its files. */
  private Block buildBlock(SegmentReader reader) {
    List<CompletableFuture<BitSet>> reads =
        mapList(
            reader.getSegment().getFiles(),
            file ->
                keyState.findVector(file) instanceof DeletionVector vector
                    ? reader.getTable().getReaders().readDeletedRows(vector)
                    : CompletableFuture.completedFuture(new BitSet()));
    List<List<RowRange>> fileRows = reader.getOrigin().fileRows();
    long[] livePositions =
        new long[Math.toIntExact(sumLongs(fileRows, RowRange::countRows) / Long.SIZE + 2)];
    Arrays.fill(livePositions, -1);
    long deletedCount = 0;
    int firstPosition = 0;
    for (int file = 0; file < fileRows.size(); file++) {
      BitSet deletedRows = reader.getContext().await(reads.get(file));
      for (RowRange range : fileRows.get(file)) {
        long[] words = deletedRows.get(range.start(), range.end()).toLongArray();
        for (int word = 0; word < words.length; word++) {
          int target = (firstPosition >>> 6) + word;
          livePositions[target] &= ~(words[word] << firstPosition);
          // Shifts twice, because a shift by 64 would change nothing.
          livePositions[target + 1] &= ~(words[word] >>> 1 >>> ~firstPosition);
          deletedCount += Long.bitCount(words[word]);
        }
        firstPosition += range.getRowCount();
      }
    }
    if (deletedCount == 0) {
      return Block.allocate(new long[1]);
    }
    long[] rows = Selection.selectAll(reader.getRuns()).createRowBitmap(reader);
    reader.getSourceRows().gatherBits(livePositions, reader.getRuns().getRowCount(), rows);
    return BitmapFilter.createBlock(reader, new long[] {deletedCount}, rows);
  }
}
