package io.loglake.importer.parquet;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** An open Parquet file and its footer. Thread-safe. */
public final class ParquetFile implements Closeable {
  private static final int MAX_FOOTER_BYTES = 64 << 20;
  private static final String MAGIC = "PAR1";
  private static final String ENCRYPTED_MAGIC = "PARE";
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length();

  /** Bounds the direct buffer that the JDK keeps for each reading thread. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final FileChannel channel;
  private final FileMetaData metadata;
  private final ParquetField root;

  /** The row index of each row group's start, followed by the row count. */
  private final int[] rowGroupStarts;

  private ParquetFile(FileChannel channel) throws IOException {
    this.channel = channel;
    metadata = readFooter(channel);
    if (metadata.isSetEncryption_algorithm()) {
      throw new InvalidParquetException("encrypted Parquet files are not supported");
    }
    root = ParquetField.parseSchema(metadata.getSchema());
    int leafCount = root.listLeaves().size();
    rowGroupStarts = new int[metadata.getRow_groupsSize() + 1];
    for (int index = 0; index < metadata.getRow_groupsSize(); index++) {
      RowGroup group = metadata.getRow_groups().get(index);
      if (group.getNum_rows() < 0 || group.getColumnsSize() != leafCount) {
        throw new InvalidParquetException("the footer is corrupt: rowGroupIndex=" + index);
      }
      if (group.getNum_rows() >= Integer.MAX_VALUE - rowGroupStarts[index]) {
        throw new InvalidParquetException(
            "it has %d rows or more; split it".formatted(Integer.MAX_VALUE));
      }
      rowGroupStarts[index + 1] = rowGroupStarts[index] + (int) group.getNum_rows();
    }
    // Some early writers left the total at 0.
    if (metadata.getNum_rows() != 0 && metadata.getNum_rows() != getRowCount()) {
      throw new InvalidParquetException(
          "the footer is corrupt: it counts %d rows, and its row groups %d"
              .formatted(metadata.getNum_rows(), getRowCount()));
    }
  }

  public static ParquetFile open(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      return new ParquetFile(channel);
    } catch (IOException | RuntimeException failure) {
      channel.close();
      throw failure;
    }
  }

  /** Returns whether a file starts with Parquet's magic number, and not with text that does. */
  public static boolean hasSignature(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.size() <= MAGIC.length()) {
        return false;
      }
      String magic = readMagic(channel, 0);
      // A page header or a footer follows, whose first field starts with this byte.
      return (magic.equals(MAGIC) || magic.equals(ENCRYPTED_MAGIC))
          && (readBytes(channel, MAGIC.length(), 1)[0] == 0x15
              || magic.equals(readMagic(channel, channel.size() - MAGIC.length())));
    }
  }

  public int getRowCount() {
    return rowGroupStarts[getRowGroupCount()];
  }

  public int getRowGroupCount() {
    return rowGroupStarts.length - 1;
  }

  /** Returns the index of a row group's first row, or the row count after the last row group. */
  public int getRowGroupStart(int rowGroupIndex) {
    return rowGroupStarts[rowGroupIndex];
  }

  List<ParquetField> getFields() {
    return root.children();
  }

  ColumnMetaData getChunk(int rowGroupIndex, ParquetField leaf) {
    ColumnChunk chunk =
        metadata.getRow_groups().get(rowGroupIndex).getColumns().get(leaf.firstLeafIndex());
    if (!chunk.isSetMeta_data() || !Strings.isNullOrEmpty(chunk.getFile_path())) {
      throw new InvalidParquetException("the column chunk is not in this file");
    }
    return chunk.getMeta_data();
  }

  /** Returns an unbuffered stream from {@code offset} to the end of the file. */
  InputStream openStream(long offset) {
    return new InputStream() {
      private long position = offset;

      @Override
      public int read() throws IOException {
        byte[] next = new byte[1];
        return read(next, 0, 1) < 0 ? -1 : next[0] & 0xFF;
      }

      @Override
      public int read(byte[] target, int start, int length) throws IOException {
        int count =
            channel.read(
                ByteBuffer.wrap(target, start, Math.min(length, MAX_TRANSFER_BYTES)), position);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static FileMetaData readFooter(FileChannel channel) throws IOException {
    long trailerOffset = channel.size() - TRAILER_BYTES;
    String magic =
        trailerOffset < MAGIC.length() ? "" : readMagic(channel, trailerOffset + Integer.BYTES);
    if (!magic.equals(MAGIC)) {
      throw new InvalidParquetException(
          magic.equals(ENCRYPTED_MAGIC)
              ? "encrypted Parquet files are not supported"
              : "it has no Parquet footer, so it is truncated or not a Parquet file");
    }
    long footerBytes =
        Integer.toUnsignedLong(
            Integer.reverseBytes(
                Ints.fromByteArray(readBytes(channel, trailerOffset, Integer.BYTES))));
    if (footerBytes > MAX_FOOTER_BYTES) {
      throw new InvalidParquetException(
          "a Parquet footer can have at most %d MiB: footerBytes=%d"
              .formatted(MAX_FOOTER_BYTES >> 20, footerBytes));
    }
    if (footerBytes > trailerOffset - MAGIC.length()) {
      throw new InvalidParquetException("the footer is corrupt: footerBytes=" + footerBytes);
    }
    byte[] footer = readBytes(channel, trailerOffset - footerBytes, (int) footerBytes);
    try {
      return Util.readFileMetaData(new ByteArrayInputStream(footer), Math.max(1, footer.length));
    } catch (IOException | RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      // Thrift recurses into unknown fields, and allocates a list before it reads the elements.
      throw new InvalidParquetException(
          "the footer is corrupt: " + Ascii.truncate(failure.toString(), 200, "..."), failure);
    }
  }

  private static String readMagic(FileChannel channel, long offset) throws IOException {
    return new String(readBytes(channel, offset, MAGIC.length()), StandardCharsets.ISO_8859_1);
  }

  /** Moves the position of {@code channel}, so it is not thread-safe. */
  private static byte[] readBytes(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    IOUtils.readFully(channel.position(offset), bytes);
    return bytes.array();
  }
}
