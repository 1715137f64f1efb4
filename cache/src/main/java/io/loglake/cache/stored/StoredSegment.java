package io.loglake.cache.stored;

import com.google.common.base.Throwables;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.format.DataFileReader;
import io.loglake.format.RowRange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored segment of one open file. If it is corrupt, it is encoded again from the file's pages
 * and kept on the heap. Methods that read block the calling thread. Thread-safe.
 */
public final class StoredSegment {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredSegment.class);

  private final DataFileReader file;

  private volatile @Nullable Section section;
  private volatile boolean isRebuilt;

  /** The file must {@link SegmentEncoder#hasSegment have a segment}. Reads nothing yet. */
  public StoredSegment(DataFileReader file) {
    this.file = file;
  }

  /**
   * Passes one of {@code partCount} parts of the rows of {@code shard} to {@code action}. If that
   * meets corrupt bytes, it is called again; the blocks that it has built stay valid. Returns
   * whether the rows came from the pages for that reason.
   */
  public boolean readRows(
      TableSchema schema,
      Shard shard,
      int partIndex,
      int partCount,
      ReadPriority priority,
      Consumer<StoredRows> action) {
    RowRange bucketRows = Futures.await(file.findBucketRows(shard.buckets(), ReadPriority.LOOKUP));
    Consumer<Section> reader =
        open -> {
          SliceSelection slices =
              new SliceSelection(open.getIndex(), shard, bucketRows, partIndex, partCount);
          try (StoredRows rows = new StoredRows(open, schema, slices, priority)) {
            action.accept(rows);
          }
        };
    boolean wasRebuilt = isRebuilt;
    try {
      reader.accept(openSection());
      return wasRebuilt;
    } catch (LogLakeException failure) {
      if (wasRebuilt || !isCausedByCorruption(failure)) {
        throw failure;
      }
      reader.accept(rebuildSection(schema, priority, failure));
      return true;
    }
  }

  /** Returns the heap that this retains. It grows as dictionaries are translated. */
  public long estimateHeapBytes() {
    Section open = section;
    return open == null
        ? 0
        : open.estimateHeapBytes() + (isRebuilt ? file.getFile().segmentBytes() : 0);
  }

  /** A store that finds only corrupt replicas of a range reports it as unavailable. */
  private static boolean isCausedByCorruption(LogLakeException failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof LogLakeException known
                    && known.getErrorCode() == ErrorCode.DATA_CORRUPTED);
  }

  private synchronized Section openSection() {
    Section open = section == null ? Section.open(file) : section;
    section = open;
    return open;
  }

  private synchronized Section rebuildSection(
      TableSchema schema, ReadPriority priority, LogLakeException cause) {
    if (!isRebuilt) {
      LOGGER.warn("Encoding a stored segment again from its pages: {}", cause.getMessage());

      section = Section.rebuild(file, schema, priority);
      isRebuilt = true;
    }
    return openSection();
  }
}
