package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The position of a data file that is stored inside another one as a secondary index. */
record EmbeddedFile(long offset, int sizeBytes, int footerBytes, int rowCount) {
  /**
   * Appends {@code encoded} to {@code sink}, which starts at {@code sinkOffset} in the outer file.
   */
  static EmbeddedFile appendFile(EncodedFile encoded, ByteSink sink, long sinkOffset) {
    long offset = sinkOffset + sink.size();
    sink.write(encoded.content());
    return new EmbeddedFile(
        offset,
        encoded.content().length,
        encoded.file().footerBytes(),
        (int) encoded.file().rowCount());
  }

  static EmbeddedFile read(ByteSource source) {
    return new EmbeddedFile(
        source.readVarLong(), source.readVarInt(), source.readVarInt(), source.readVarInt());
  }

  void write(ByteSink sink) {
    LongStream.of(offset, sizeBytes, footerBytes, rowCount).forEach(sink::writeVarLong);
  }

  CompletableFuture<DataFileReader> openReader(
      ObjectStore store,
      String outerPath,
      ReadPriority priority,
      @Nullable DictionaryCache dictionaryCache) {
    ObjectStore shiftedStore =
        new ForwardingObjectStore(store) {
          @Override
          public CompletableFuture<List<byte[]>> readRanges(
              String path, List<ByteRange> ranges, ReadPriority readPriority) {
            return super.readRanges(
                path,
                ranges.stream()
                    .map(range -> new ByteRange(offset + range.offset(), range.length()))
                    .toList(),
                readPriority);
          }
        };
    return DataFileReader.open(
        shiftedStore,
        new DataFile(
            outerPath,
            0,
            rowCount,
            sizeBytes,
            footerBytes,
            BucketRange.ALL,
            TimeRange.ALL,
            0,
            Map.of()),
        priority,
        dictionaryCache);
  }
}
