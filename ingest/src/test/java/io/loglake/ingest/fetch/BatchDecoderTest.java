package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the decoder with Kafka's own record iterator on random batches. */
class BatchDecoderTest {
  @ParameterizedTest
  @CsvSource({"none,2", "gzip,2", "snappy,2", "lz4,2", "zstd,2", "gzip,1"})
  void agreesWithKafka(String compression, byte magic) {
    SplittableRandom random = new SplittableRandom(compression.hashCode());
    try (BatchDecoder decoder = new BatchDecoder()) {
      for (int round = 0; round < 60; round++) {
        MemoryRecords records = generateBatch(random, compression, magic, round == 0);
        RecordBatch batch = records.batches().iterator().next();
        List<List<Object>> expected = new ArrayList<>();
        batch.forEach(
            record ->
                expected.add(
                    Arrays.asList(
                        record.offset(),
                        record.timestamp(),
                        record.hasValue()
                            ? record
                                .value()
                                .slice(
                                    0, Math.min(record.valueSize(), BatchDecoder.MAX_VALUE_BYTES))
                                .hashCode()
                            : null)));
        List<List<Object>> actual = new ArrayList<>();

        decoder.decodeBatch(
            batch,
            records.buffer(),
            (offset, timestampMillis, bytes, start, length) ->
                actual.add(
                    Arrays.asList(
                        offset,
                        timestampMillis,
                        bytes == null ? null : ByteBuffer.wrap(bytes, start, length).hashCode())));

        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  private static MemoryRecords generateBatch(
      SplittableRandom random, String compression, byte magic, boolean hasHugeValue) {
    long offset = random.nextLong(1L << 40);
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            magic,
            Compression.of(compression).build(),
            random.nextBoolean() ? TimestampType.CREATE_TIME : TimestampType.LOG_APPEND_TIME,
            offset,
            12345);
    for (int count = 2 + random.nextInt(300); count > 0; count--) {
      Header[] headers =
          magic == 2 && random.nextInt(4) == 0
              ? new Header[] {new RecordHeader("name", generateBytes(random))}
              : new Header[0];
      byte[] value =
          hasHugeValue && magic == 2 && count == 2
              ? new byte[BatchDecoder.MAX_VALUE_BYTES + 300_000]
              : generateBytes(random);
      builder.appendWithOffset(
          offset, random.nextLong(1L << 50), generateBytes(random), value, headers);
      offset += 1 + random.nextInt(3);
    }
    return builder.build();
  }

  private static byte[] generateBytes(SplittableRandom random) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    byte[] bytes =
        new byte[random.nextInt(random.nextInt(500) == 0 ? 3 << 20 : 1 << random.nextInt(11))];
    for (int index = 0; index < bytes.length; index += 1 + index / 50) {
      bytes[index] = (byte) random.nextInt();
    }
    return bytes;
  }
}
