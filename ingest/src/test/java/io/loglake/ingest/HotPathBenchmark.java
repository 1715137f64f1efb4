package io.loglake.ingest;

import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Prints the single-thread CPU cost of each stage from Kafka batches to a level-0 file. */
final class HotPathBenchmark {
  private static final TableSchema SCHEMA = EventSchema.TABLE_SCHEMA;
  private static final int PARTITION_COUNT = 16;
  private static final int KAFKA_BATCH_RECORDS = 1000;

  private record SourceBatch(int partition, MemoryRecords records) {}

  private HotPathBenchmark() {}

  /** Arguments: the seconds of traffic in the file, at 125,000 records/s, and the pass count. */
  public static void main(String[] arguments) {
    List<SourceBatch> source = generateBatches(Integer.parseInt(arguments[0]));
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    long[] bestNanos = new long[4];
    Arrays.fill(bestNanos, Long.MAX_VALUE);
    try (BatchDecoder decoder = new BatchDecoder()) {
      for (int pass = Integer.parseInt(arguments[1]); pass > 0; pass--) {
        long start = getCpuNanos();
        source.forEach(batch -> decodeBatch(decoder, batch, (_, _, _, _, _) -> {}));
        long decompressed = getCpuNanos();
        List<Batch> batches = convertBatches(source, decoder, converter);
        long parsed = getCpuNanos();
        int[] positions = RowSorter.sortRows(SCHEMA, batches);
        long sorted = getCpuNanos();
        DataFileWriter writer = new DataFileWriter(SCHEMA, 0);
        writer.appendRows(batches, positions);
        EncodedFile file = writer.finishFile("file");
        long[] nanos = {
          decompressed - start, parsed - decompressed, sorted - parsed, getCpuNanos() - sorted
        };
        Arrays.setAll(bestNanos, stage -> Math.min(bestNanos[stage], nanos[stage]));
        if (pass == 1) {
          System.out.printf(
              "best ns/row: decompress %d, parse %d, sort %d, encode %d; B/row: memory %d, file %.2f; checksum %x%n",
              bestNanos[0] / positions.length,
              (bestNanos[1] - bestNanos[0]) / positions.length,
              bestNanos[2] / positions.length,
              bestNanos[3] / positions.length,
              batches.stream().mapToLong(Batch::getSizeBytes).sum() / positions.length,
              (double) file.content().length / positions.length,
              file.file().rowChecksum());
        }
      }
    }
  }

  private static List<Batch> convertBatches(
      List<SourceBatch> source, BatchDecoder decoder, RecordConverter converter) {
    List<Batch> batches = new ArrayList<>();
    for (SourceBatch batch : source) {
      decodeBatch(
          decoder,
          batch,
          (offset, timestampMillis, bytes, start, length) -> {
            converter.addRecord(bytes, start, length, batch.partition(), offset, timestampMillis);
            if (converter.isFull()) {
              batches.add(converter.takeBatches().rows());
            }
          });
    }
    batches.add(converter.takeBatches().rows());
    return batches;
  }

  private static void decodeBatch(
      BatchDecoder decoder, SourceBatch batch, BatchDecoder.RecordConsumer consumer) {
    ByteBuffer bytes = batch.records().buffer();
    decoder.decodeBatch(batch.records().batches().iterator().next(), bytes, consumer);
  }

  private static List<SourceBatch> generateBatches(int seconds) {
    long startMillis = 1_800_000_000_000L;
    List<SourceBatch> batches = new ArrayList<>();
    List<List<SimpleRecord>> pendingRecords =
        Stream.<List<SimpleRecord>>generate(ArrayList::new).limit(PARTITION_COUNT).toList();
    long[] nextOffsets = new long[PARTITION_COUNT];
    EventJsonEncoder encoder = new EventJsonEncoder();
    new EventStream(EventGenerator.create(1, 125_000), startMillis, _ -> true)
        .advanceTo(
            startMillis + 1000L * seconds,
            event -> {
              int partition = Math.floorMod(event.getUserId(), PARTITION_COUNT);
              List<SimpleRecord> records = pendingRecords.get(partition);
              records.add(
                  new SimpleRecord(startMillis + 8L * batches.size(), encoder.encodeEvent(event)));
              if (records.size() == KAFKA_BATCH_RECORDS) {
                batches.add(
                    new SourceBatch(
                        partition,
                        MemoryRecords.withRecords(
                            nextOffsets[partition],
                            Compression.zstd().level(1).build(),
                            records.toArray(SimpleRecord[]::new))));
                nextOffsets[partition] += records.size();
                records.clear();
              }
            });
    return batches;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
