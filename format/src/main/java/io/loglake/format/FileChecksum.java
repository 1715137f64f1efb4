package io.loglake.format;

import io.loglake.core.Futures;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.format.encoding.PageCodec;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Checks the CRC-32 of all bytes of a data file outside its {@link FileDirectory}. It also covers
 * the parts that only other Parquet readers or rare queries read.
 */
public final class FileChecksum {
  private static final int FETCH_BYTES = 8 << 20;

  private FileChecksum() {}

  /**
   * Reads all of {@code file} and returns whether it differs from its checksum; false for a file
   * without one. Throws {@code DATA_CORRUPTED} if the directory is corrupt.
   */
  public static boolean hasMismatch(ObjectStore store, DataFile file) {
    long tailOffset = file.sizeBytes() - file.footerBytes();
    byte[] tail = readRange(store, file, tailOffset, file.footerBytes());
    FileDirectory directory =
        PageCodec.decode(file.path(), codec -> FileDirectory.read(file.path(), tail, codec));
    if (directory.fileChecksum().isEmpty()) {
      return false;
    }
    CRC32 checksum = new CRC32();
    for (long offset = 0; offset < tailOffset; offset += FETCH_BYTES) {
      checksum.update(
          readRange(store, file, offset, (int) Math.min(FETCH_BYTES, tailOffset - offset)));
    }
    int directoryBytes = FileDirectory.readSizeBytes(tail);
    checksum.update(tail, directoryBytes, tail.length - directoryBytes);
    return checksum.getValue() != directory.fileChecksum().getAsLong();
  }

  private static byte[] readRange(ObjectStore store, DataFile file, long offset, int length) {
    return Futures.await(
            store.readRanges(
                file.path(), List.of(new ByteRange(offset, length)), ReadPriority.BACKGROUND))
        .getFirst();
  }
}
