package io.loglake.compaction;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows in consecutive temporary files, which are read one at a time. They are never
 * committed, so garbage collection removes those that {@link #deleteFiles} does not.
 */
final class SortedRun {
  /** A file is closed once its pages take this part of the target size in heap. */
  private static final double FILE_SHARE = 0.125;

  private final MergeTask task;
  private final ObjectStore store;
  private final Supplier<String> pathAllocator;
  private final long dictionaryBytes;
  private final List<DataFile> files = new ArrayList<>();

  /** {@code dictionaryBytes} is the limit of all dictionaries of each file. */
  SortedRun(
      MergeTask task, ObjectStore store, Supplier<String> pathAllocator, long dictionaryBytes) {
    this.task = task;
    this.store = store;
    this.pathAllocator = pathAllocator;
    this.dictionaryBytes = dictionaryBytes;
  }

  void writeRows(ChunkMerger source, Runnable cancellationCheck) {
    List<Batch> chunk = source.readChunk();
    while (!chunk.isEmpty()) {
      DataFileWriter writer = new DataFileWriter(task.schema(), 0, dictionaryBytes);
      do {
        cancellationCheck.run();
        writer.appendRows(chunk, RowSorter.sortRows(task.schema(), chunk));
        chunk = source.readChunk();
      } while (!chunk.isEmpty()
          && writer.estimatePageHeapBytes() < FILE_SHARE * task.targetFileBytes());
      EncodedFile encoded = writer.finishFile(pathAllocator.get());
      files.add(encoded.file());
      Futures.await(store.writeObject(encoded.file().path(), encoded.content()));
    }
  }

  long countRows() {
    return files.stream().mapToLong(DataFile::rowCount).sum();
  }

  /** One request fetches about {@code windowBytes}. */
  BatchStream openStream(long windowBytes) {
    Iterator<DataFile> unreadFiles = files.iterator();
    return new BatchStream() {
      private @Nullable PageCursor cursor;

      @Override
      public @Nullable Batch readBatch() {
        Batch batch = cursor == null ? null : cursor.readBatch();
        if (batch != null || !unreadFiles.hasNext()) {
          return batch;
        }
        DataFileReader reader =
            Futures.await(DataFileReader.open(store, unreadFiles.next(), ReadPriority.BACKGROUND));
        cursor =
            new PageCursor(
                reader,
                task.schema().columns(),
                Futures.await(reader.findPages(BucketRange.ALL, ReadPriority.BACKGROUND)),
                windowBytes);
        return cursor.readBatch();
      }
    };
  }

  /** Does not wait for the deletions, whose failure must not fail the merge. */
  void deleteFiles() {
    for (DataFile file : files) {
      var _ = store.deleteObject(file.path());
    }
  }
}
