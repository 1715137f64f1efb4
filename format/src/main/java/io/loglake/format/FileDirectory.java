package io.loglake.format;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.TimeRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.PageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The root of a file's index, which precedes the Parquet footer. See
 * docs/internals/storage-format.md.
 *
 * @param fileChecksum see {@link FileChecksum}; the directory of an older file ends before it
 */
record FileDirectory(
    List<Chunk> chunks,
    List<Segment> segments,
    SecondaryIndexes secondaryIndexes,
    OptionalLong fileChecksum,
    Optional<SegmentSection> segmentSection) {
  static final int FORMAT_VERSION = 2;
  private static final int MAGIC = 0x58494C4C; // "LLIX"
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * A column chunk. Only its first {@code dictionaryPageCount} data pages can use the dictionary at
   * {@code offset}.
   */
  record Chunk(
      int fieldId,
      int maxDefinitionLevel,
      long offset,
      int dictionaryBytes,
      int dictionaryPageCount) {}

  /** The position of an {@link IndexSegment} and the bounds of its rows. */
  record Segment(ByteRange location, RowRange rows, BucketRange buckets, TimeRange times) {}

  /** Returns the index of the chunk of {@code fieldId}, or -1. */
  int findChunk(int fieldId) {
    for (int index = 0; index < chunks.size(); index++) {
      if (chunks.get(index).fieldId == fieldId) {
        return index;
      }
    }
    return -1;
  }

  void write(ByteSink target, PageCodec codec) {
    ByteSink sink = codec.startBody();
    sink.writeVarLong(chunks.size());
    for (Chunk chunk : chunks) {
      LongStream.of(
              chunk.fieldId,
              chunk.maxDefinitionLevel,
              chunk.offset,
              chunk.dictionaryBytes,
              chunk.dictionaryPageCount)
          .forEach(sink::writeVarLong);
    }
    sink.writeVarLong(segments.size());
    for (Segment segment : segments) {
      LongStream.of(
              segment.location.offset(),
              segment.location.length(),
              segment.rows.start(),
              segment.rows.end(),
              segment.buckets.start(),
              segment.buckets.end(),
              segment.times.minMillis(),
              segment.times.maxMillis())
          .forEach(sink::writeVarLong);
    }
    secondaryIndexes.write(sink);
    fileChecksum.ifPresent(sink::writeVarLong);
    segmentSection.ifPresent(section -> section.write(sink));
    byte[] block = codec.finishBlock();
    target.writeInt(MAGIC);
    target.writeInt(FORMAT_VERSION);
    target.writeInt(block.length);
    target.write(block);
  }

  /**
   * Reads the directory from the last {@link DataFile#footerBytes} bytes of the file at {@code
   * path}.
   */
  static FileDirectory read(String path, byte[] tail, PageCodec codec) {
    ByteSource header = new ByteSource(tail);
    if (header.readInt() != MAGIC) {
      throw new IllegalStateException("Index magic number is missing");
    }
    int version = header.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Unsupported data file version: path=%s, version=%d, supportedVersion=%d"
              .formatted(path, version, FORMAT_VERSION));
    }
    int blockBytes = header.readInt();
    ByteSource source = codec.readBlock(tail, HEADER_BYTES, blockBytes);
    List<Chunk> chunks = new ArrayList<>();
    for (int remaining = source.readVarInt(); remaining > 0; remaining--) {
      chunks.add(
          new Chunk(
              source.readVarInt(),
              source.readVarInt(),
              source.readVarLong(),
              source.readVarInt(),
              source.readVarInt()));
    }
    List<Segment> segments = new ArrayList<>();
    for (int remaining = source.readVarInt(); remaining > 0; remaining--) {
      segments.add(
          new Segment(
              new ByteRange(source.readVarLong(), source.readVarInt()),
              new RowRange(source.readVarInt(), source.readVarInt()),
              new BucketRange(source.readVarInt(), source.readVarInt()),
              new TimeRange(source.readVarLong(), source.readVarLong())));
    }
    long endPosition = PageCodec.getBlockContentBytes(tail, HEADER_BYTES, blockBytes);
    return new FileDirectory(
        chunks,
        segments,
        source.getPosition() < endPosition
            ? SecondaryIndexes.read(source, endPosition)
            : SecondaryIndexes.NONE,
        source.getPosition() < endPosition
            ? OptionalLong.of(source.readVarLong())
            : OptionalLong.empty(),
        source.getPosition() < endPosition
            ? Optional.of(SegmentSection.read(source))
            : Optional.empty());
  }

  /** Returns the stored size of the directory at the start of {@code tail}. */
  static int readSizeBytes(byte[] tail) {
    return HEADER_BYTES + (int) ByteSink.INTS.get(tail, HEADER_BYTES - Integer.BYTES);
  }
}
