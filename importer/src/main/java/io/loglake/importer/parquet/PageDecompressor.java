package io.loglake.importer.parquet;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Parquet's compression codecs. No input makes one write past the expected length. */
final class PageDecompressor {
  private static final int HADOOP_HEADER_BYTES = 2 * Integer.BYTES;

  private PageDecompressor() {}

  static byte[] decompressPage(CompressionCodec codec, byte[] input, int expectedLength)
      throws IOException {
    byte[] output = codec == CompressionCodec.UNCOMPRESSED ? input : new byte[expectedLength];
    long length =
        input.length == 0
            ? 0
            : switch (codec) {
              case UNCOMPRESSED -> input.length;
              case SNAPPY ->
                  Snappy.uncompressedLength(input) == expectedLength
                      ? Snappy.uncompress(input, 0, input.length, output, 0)
                      : -1;
              case ZSTD -> Zstd.decompress(output, input);
              case GZIP ->
                  readStream(
                      new GZIPInputStream(new ByteArrayInputStream(input), input.length), output);
              case BROTLI ->
                  readStream(new BrotliInputStream(new ByteArrayInputStream(input)), output);
              case LZ4 ->
                  hasHadoopFrames(input, expectedLength)
                      ? decompressHadoopFrames(input, output)
                      : getLz4().decompress(input, output);
              case LZ4_RAW -> getLz4().decompress(input, output);
              case LZO -> throw new InvalidParquetException("LZO compression is not supported");
            };
    if (length != expectedLength) {
      throw new InvalidParquetException(
          "a page does not have its declared length: expectedBytes=" + expectedLength);
    }
    return output;
  }

  private static LZ4SafeDecompressor getLz4() {
    return LZ4Factory.safeInstance().safeDecompressor();
  }

  /** Returns the decompressed length, or -1 if it exceeds {@code output}. */
  private static int readStream(InputStream stream, byte[] output) throws IOException {
    try (stream) {
      int length = stream.readNBytes(output, 0, output.length);
      return stream.read() < 0 ? length : -1;
    }
  }

  /**
   * Spark writes the codec LZ4 as blocks that follow their two lengths, and others as one raw
   * block.
   */
  private static boolean hasHadoopFrames(byte[] input, int expectedLength) {
    ByteBuffer frames = ByteBuffer.wrap(input);
    return input.length >= HADOOP_HEADER_BYTES
        && Integer.compareUnsigned(frames.getInt(), expectedLength) <= 0
        && Integer.compareUnsigned(frames.getInt(), frames.remaining()) <= 0;
  }

  /** A frame is its decompressed length, and one or more blocks with their compressed lengths. */
  private static int decompressHadoopFrames(byte[] input, byte[] output) {
    ByteBuffer frames = ByteBuffer.wrap(input);
    int length = 0;
    while (frames.hasRemaining()) {
      int frameEnd = length + frames.getInt();
      while (length < frameEnd) {
        int blockBytes = frames.getInt();
        length += getLz4().decompress(input, frames.position(), blockBytes, output, length);
        frames.position(frames.position() + blockBytes);
      }
    }
    return length;
  }
}
