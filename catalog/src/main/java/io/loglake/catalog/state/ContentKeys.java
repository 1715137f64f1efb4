package io.loglake.catalog.state;

import com.google.common.hash.Hashing;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyChange;
import java.util.List;
import java.util.stream.Stream;

/** Identifies a file commit by its content, so that a repeated one receives its first result. */
final class ContentKeys {
  private ContentKeys() {}

  /** Returns an empty string for a command that commits no files. */
  static String computeContentKey(Command command) {
    var hasher = Hashing.murmur3_128().newHasher();
    Stream<DataFile> files;
    switch (command) {
      case Command.CommitCheckpoint(Checkpoint checkpoint) -> {
        hasher.putLong(checkpoint.tableId());
        checkpoint
            .ranges()
            .forEach(
                range ->
                    hasher
                        .putInt(range.partition())
                        .putLong(range.startOffset())
                        .putLong(range.end().nextOffset())
                        .putUnencodedChars(range.end().topicId()));
        files = Stream.concat(checkpoint.dataFiles().stream(), checkpoint.rejectedFiles().stream());
      }
      case Command.ReplaceFiles(TableUpdate update, _) -> {
        hasher.putLong(-update.tableId());
        // A publication of duplicates adds no file.
        if (update.keyChange() instanceof KeyChange change) {
          change.publishedBatchIds().forEach(hasher::putLong);
        }
        files =
            Stream.of(
                    update.removedFiles().stream().map(TableUpdate.RemovedFile::file).toList(),
                    update.addedFiles(),
                    update.removedRejectedFiles(),
                    update.addedRejectedFiles())
                .flatMap(List::stream);
      }
      default -> {
        return "";
      }
    }
    files.forEach(file -> hasher.putUnencodedChars(file.path()));
    return hasher.hash().toString();
  }
}
