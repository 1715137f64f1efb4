package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.Column;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The part of a data file that repeats some of its columns in the form that queries scan. This
 * module only embeds it; see docs/internals/storage-format.md.
 *
 * @param version the format of {@code header} and of the bytes at {@code location}
 * @param header stored in the file's directory, so it is readable whenever the file is
 */
@SuppressWarnings("ArrayRecordComponent")
public record SegmentSection(int version, ByteRange location, byte[] header) {

  /** A section that is not yet part of a file. Its bytes are the concatenation of {@code parts}. */
  public record Content(byte[] header, List<byte[]> parts) {
    public int getSizeBytes() {
      return parts.stream().mapToInt(part -> part.length).reduce(0, Math::addExact);
    }
  }

  /** Computes the section of a file from its pages. */
  public interface Encoder {
    /** Writes no section, and leaves {@link DataFile#segmentVersion} at 0. */
    Encoder NONE =
        new Encoder() {
          @Override
          public int getVersion() {
            return 0;
          }

          @Override
          public Optional<Content> encodeSection(
              FilePages pages, ToLongFunction<Column> chunkBytes, int widestColumnBytes) {
            return Optional.empty();
          }
        };

    int getVersion();

    /**
     * Returns nothing if a section is not worth its size.
     *
     * @param chunkBytes returns the compressed size of a column in the file
     * @param widestColumnBytes see {@link DataFile}
     */
    Optional<Content> encodeSection(
        FilePages pages, ToLongFunction<Column> chunkBytes, int widestColumnBytes);
  }

  /** Returns the directory entry of {@code content} at {@code offset} in its file. */
  static SegmentSection locateContent(int version, Content content, long offset) {
    return new SegmentSection(
        version, new ByteRange(offset, content.getSizeBytes()), content.header);
  }

  static int getSizeBytes(Optional<SegmentSection> section) {
    return section.map(present -> present.location.length()).orElse(0);
  }

  static SegmentSection read(ByteSource source) {
    return new SegmentSection(
        source.readVarInt(),
        new ByteRange(source.readVarLong(), source.readVarInt()),
        source.readLengthPrefixed());
  }

  void write(ByteSink sink) {
    LongStream.of(version, location.offset(), location.length()).forEach(sink::writeVarLong);
    sink.writeLengthPrefixed(header);
  }
}
