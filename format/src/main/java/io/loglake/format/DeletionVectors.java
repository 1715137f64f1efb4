package io.loglake.format;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores and reads the object of a {@link DeletionVector}; see docs/internals/primary-keys.md. */
public final class DeletionVectors {
  /** "LLDV" in little-endian order. */
  private static final int MAGIC = 0x56444c4c;

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 5;
  private static final int COMPRESSION_LEVEL = 1;

  private DeletionVectors() {}

  /**
   * Stores {@code positions} of {@code file} beside {@code newFilePath}, an unused path of a data
   * file.
   */
  public static DeletionVector writeVector(
      ObjectStore store, String newFilePath, DataFile file, BitSet positions, long erasureId) {
    byte[] frame;
    try (var compressor = new ZstdCompressCtx()) {
      frame =
          compressor
              .setLevel(COMPRESSION_LEVEL)
              .setChecksum(true)
              .compress(positions.toByteArray());
    }
    byte[] content =
        ByteBuffer.allocate(HEADER_BYTES + frame.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(MAGIC)
            .put(FORMAT_VERSION)
            .put(frame)
            .array();
    String path = newFilePath.substring(0, newFilePath.lastIndexOf('.')) + ".deletions";
    Futures.await(store.writeObject(path, content));
    return new DeletionVector(
        path, content.length, positions.cardinality(), file.rowCount(), erasureId);
  }

  /** Returns a new bitmap, which is empty if {@code vector} is null. */
  public static CompletableFuture<BitSet> readPositions(
      ObjectStore store, @Nullable DeletionVector vector, ReadPriority priority) {
    return vector == null
        ? CompletableFuture.completedFuture(new BitSet())
        : store
            .readRanges(vector.path(), List.of(new ByteRange(0, vector.sizeBytes())), priority)
            .thenApply(parts -> decodePositions(vector, parts.getFirst()));
  }

  private static BitSet decodePositions(DeletionVector vector, byte[] content) {
    ByteBuffer header = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    if (content.length <= HEADER_BYTES
        || header.getInt() != MAGIC
        || header.get() != FORMAT_VERSION) {
      throw createCorruptionError(vector, "expected format version " + FORMAT_VERSION);
    }
    byte[] bitmap = new byte[Math.toIntExact(Math.ceilDiv(vector.fileRowCount(), Byte.SIZE))];
    int length;
    try (var decompressor = new ZstdDecompressCtx()) {
      length =
          decompressor.decompressByteArray(
              bitmap, 0, bitmap.length, content, HEADER_BYTES, content.length - HEADER_BYTES);
    } catch (ZstdException exception) {
      throw createCorruptionError(vector, String.valueOf(exception.getMessage()));
    }
    // Zstandard may leave other bytes after its output.
    BitSet positions = BitSet.valueOf(ByteBuffer.wrap(bitmap, 0, length));
    if (positions.cardinality() != vector.rowCount()) {
      throw createCorruptionError(
          vector,
          "expectedRowCount=%d, rowCount=%d".formatted(vector.rowCount(), positions.cardinality()));
    }
    return positions;
  }

  private static LogLakeException createCorruptionError(DeletionVector vector, String cause) {
    return new LogLakeException(
        ErrorCode.DATA_CORRUPTED,
        "A deletion vector is corrupt: path=%s, %s".formatted(vector.path(), cause));
  }
}
