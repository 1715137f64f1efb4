package io.loglake.ingest.importer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends files through a table's topic and waits for the commit. It reads every file once before it
 * sends anything, so a file that cannot be read imports nothing.
 */
public final class FileImporter {
  private static final int MAX_REPORTED_REJECTIONS = 10;
  private static final int MAX_RECORD_BYTES = SourceTopics.MAX_MESSAGE_BYTES - (1 << 20);
  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_STALL = Duration.ofMinutes(5);

  private final Catalog catalog;
  private final SourceTopics topics;
  private final Consumer<String> messageConsumer;
  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
  private long recordCount;
  private long rejectedCount;

  /** The counts of committed records. Rejected ones are in {@code system.rejected_records}. */
  public record Result(long savedCount, long rejectedCount) {}

  /** {@code messageConsumer} receives progress, warnings and the first reasons for rejection. */
  public FileImporter(Catalog catalog, SourceTopics topics, Consumer<String> messageConsumer) {
    this.catalog = catalog;
    this.topics = topics;
    this.messageConsumer = messageConsumer;
  }

  public Result importFiles(String tableName, List<Path> paths, ImportOptions options)
      throws IOException, InterruptedException {
    TableDefinition table = findTable(tableName).getDefinition();
    List<Path> temporaryFiles = new ArrayList<>();
    try {
      List<InputFile> files = new ArrayList<>();
      for (Path path : paths) {
        files.add(new InputFile(path.toString(), makeRereadable(path, temporaryFiles), options));
      }
      recordCount = 0;
      rejectedCount = 0;
      files.forEach(file -> checkFile(file, table));
      topics.createTopicIfMissing(table);
      requireNoStoppedPartition(table);
      waitForCommit(table, sendFiles(files, table));
      if (Checkpoint.computeParsingFingerprint(findTable(table.name()).getDefinition())
          != Checkpoint.computeParsingFingerprint(table)) {
        messageConsumer.accept(
            "The table was altered during the import; system.rejected_records has the exact rejections");
      }
      return new Result(recordCount - rejectedCount, rejectedCount);
    } finally {
      for (Path file : temporaryFiles) {
        Files.delete(file);
      }
    }
  }

  /** Copies a pipe to a temporary file. */
  private static Path makeRereadable(Path path, List<Path> temporaryFiles) throws IOException {
    if (!Files.isReadable(path) || Files.isDirectory(path)) {
      throw new LogLakeException(ErrorCode.INVALID_PARAMETER_VALUE, path + ": not a readable file");
    }
    if (Files.isRegularFile(path)) {
      return path;
    }
    temporaryFiles.add(Files.createTempFile("loglake-import-", ""));
    try (InputStream input = Files.newInputStream(path);
        OutputStream output = Files.newOutputStream(temporaryFiles.getLast())) {
      input.transferTo(output);
    }
    return temporaryFiles.getLast();
  }

  /** Counts records with the writers' own converter; the line number stands in for the offset. */
  private void checkFile(InputFile file, TableDefinition table) {
    RecordConverter converter = new RecordConverter(table.schema(), EpochUnit.getTableUnit(table));
    file.readRecords(
        table.schema(),
        (record, lineNumber) -> {
          recordCount++;
          converter.addRecord(record, 0, record.length, 0, lineNumber, 0);
          if (converter.isFull()) {
            countRejections(file, converter);
            reportProgress(() -> "Checked %,d records".formatted(recordCount));
          }
        },
        messageConsumer);
    countRejections(file, converter);
  }

  private void countRejections(InputFile file, RecordConverter converter) {
    Batch rejected = converter.takeBatches().rejectedRows();
    LongVector lineNumbers =
        (LongVector)
            rejected.getColumn(
                TableSchema.REJECTED_RECORDS.getColumnIndex(Column.SOURCE_OFFSET.fieldId()));
    for (int row = 0; row < rejected.rowCount(); row++) {
      if (rejectedCount++ < MAX_REPORTED_REJECTIONS) {
        messageConsumer.accept(
            "%s: line %d is rejected: %s"
                .formatted(
                    file.getName(),
                    lineNumbers.values()[row],
                    ((BytesVector) rejected.getColumn(0)).getString(row)));
      }
    }
  }

  /** Returns the offset after the last sent record of each partition. */
  private Map<Integer, Long> sendFiles(List<InputFile> files, TableDefinition table) {
    Map<String, Object> properties = topics.createClientProperties();
    properties.putIfAbsent("compression.type", "zstd");
    properties.putIfAbsent("batch.size", 512 << 10);
    properties.putIfAbsent("linger.ms", 50);
    properties.put("max.request.size", SourceTopics.MAX_MESSAGE_BYTES);
    String topicName = SourceTopics.getTopicName(table);
    Map<Integer, Long> endOffsets = new ConcurrentHashMap<>();
    AtomicLong sentCount = new AtomicLong();
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (InputFile file : files) {
        file.readRecords(
            table.schema(),
            (record, _) -> {
              throwIfFailed(failure.get(), sentCount.get());
              // A record that Kafka cannot hold is cut; it is still over 1 MiB, and so rejected.
              var _ =
                  producer.send(
                      new ProducerRecord<>(
                          topicName,
                          record.length > MAX_RECORD_BYTES
                              ? Arrays.copyOf(record, MAX_RECORD_BYTES)
                              : record),
                      (metadata, exception) -> {
                        if (exception != null) {
                          failure.compareAndSet(null, exception);
                        } else {
                          endOffsets.merge(metadata.partition(), metadata.offset() + 1, Math::max);
                          sentCount.incrementAndGet();
                        }
                      });
              reportProgress(
                  () -> "Sent %,d of %,d records".formatted(sentCount.get(), recordCount));
            },
            _ -> {});
      }
    }
    throwIfFailed(failure.get(), sentCount.get());
    if (sentCount.get() != recordCount) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "A file changed during the import: checked %d records, sent %d"
              .formatted(recordCount, sentCount.get()));
    }
    return endOffsets;
  }

  private void throwIfFailed(@Nullable Exception failure, long sentCount) {
    if (failure != null) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Kafka failed after accepting at least %d of %d records, which will be saved: %s"
              .formatted(sentCount, recordCount, failure.getMessage()),
          failure);
    }
  }

  private void waitForCommit(TableDefinition table, Map<Integer, Long> endOffsets)
      throws InterruptedException {
    long previousRemaining = -1;
    long deadlineNanos = 0;
    while (true) {
      Map<Integer, SourcePosition> positions = findTable(table.name()).getSourcePositions();
      long remaining =
          endOffsets.entrySet().stream()
              .mapToLong(
                  end ->
                      Math.max(
                          0,
                          end.getValue()
                              - (positions.get(end.getKey()) instanceof SourcePosition position
                                  ? position.nextOffset()
                                  : 0)))
              .sum();
      if (remaining == 0) {
        return;
      }
      if (remaining != previousRemaining) {
        previousRemaining = remaining;
        deadlineNanos = System.nanoTime() + MAX_STALL.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "No writer committed for %d minutes. The records are in Kafka and will be saved; do not import them again"
                .formatted(MAX_STALL.toMinutes()));
      }
      reportProgress(() -> "Waiting for the commit of %,d offsets".formatted(remaining));
      Thread.sleep(COMMIT_POLL_INTERVAL);
    }
  }

  private void requireNoStoppedPartition(TableDefinition table) {
    for (IngestAdmin.PartitionStatus status :
        new IngestAdmin(catalog, topics).listPartitions(findTable(table.name()))) {
      if (status.state().equals("stopped")) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "Partition %d of table %s is stopped, so nothing was imported: %s"
                .formatted(status.partition(), table.name(), status.error()));
      }
    }
  }

  private void reportProgress(Supplier<String> message) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      messageConsumer.accept(message.get());
    }
  }

  private TableSnapshot findTable(String name) {
    try (CatalogSnapshot snapshot =
        CheckpointWriter.retryWhileUnavailable("catalog read", catalog::openLatestSnapshot)) {
      return snapshot
          .findTable(name)
          .or(() -> snapshot.findTable(name.toLowerCase(Locale.ROOT)))
          .orElseThrow(
              () ->
                  new LogLakeException(ErrorCode.UNDEFINED_TABLE, "Table does not exist: " + name));
    }
  }
}
