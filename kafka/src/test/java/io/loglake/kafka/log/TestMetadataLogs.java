package io.loglake.kafka.log;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.SnapshotFooterRecord;
import org.apache.kafka.common.message.SnapshotHeaderRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Writes the files of a metadata log, with epoch 1 and one record in each batch. */
final class TestMetadataLogs {
  private TestMetadataLogs() {}

  static Path writeSegment(Path directory, long baseOffset, ApiMessage... messages)
      throws IOException {
    Path file = Files.createDirectories(directory).resolve("%020d.log".formatted(baseOffset));
    try (OutputStream output = Files.newOutputStream(file)) {
      writeBatches(output, baseOffset, messages);
    }
    return file;
  }

  static Path writeSnapshot(Path directory, long endOffset, ApiMessage... messages)
      throws IOException {
    Path file =
        Files.createDirectories(directory)
            .resolve("%020d-%010d.checkpoint".formatted(endOffset, 1));
    try (OutputStream output = Files.newOutputStream(file)) {
      writeRecords(
          output,
          MemoryRecords.withSnapshotHeaderRecord(
              0, 0, 1, ByteBuffer.allocate(256), new SnapshotHeaderRecord()));
      writeBatches(output, 1, messages);
      writeRecords(
          output,
          MemoryRecords.withSnapshotFooterRecord(
              messages.length + 1, 0, 1, ByteBuffer.allocate(256), new SnapshotFooterRecord()));
    }
    return file;
  }

  static void flipBit(Path file, long position) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[Math.toIntExact(position)] ^= 1;
    Files.write(file, content);
  }

  private static void writeBatches(OutputStream output, long baseOffset, ApiMessage... messages)
      throws IOException {
    for (int index = 0; index < messages.length; index++) {
      var message = new ApiMessageAndVersion(messages[index], (short) 0);
      var cache = new ObjectSerializationCache();
      byte[] value = new byte[MetadataRecordSerde.INSTANCE.recordSize(message, cache)];
      MetadataRecordSerde.INSTANCE.write(
          message, cache, new ByteBufferAccessor(ByteBuffer.wrap(value)));
      writeRecords(
          output,
          MemoryRecords.withRecords(
              baseOffset + index, Compression.NONE, 1, new SimpleRecord(0, value)));
    }
  }

  private static void writeRecords(OutputStream output, MemoryRecords records) throws IOException {
    output.write(Utils.toArray(records.buffer()));
  }
}
