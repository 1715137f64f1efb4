package io.loglake.ingest.importer;

import com.google.common.base.Throwables;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * Sends files through a table's topic, each record exactly once, and waits for the commit. It reads
 * every file before it sends anything, so a file that cannot be read imports nothing.
 */
public final class FileImporter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_STALL = Duration.ofMinutes(5);

  /** The transactions of a small file mostly wait for round trips. */
  private static final int MAX_CONCURRENT_FILES = 8;

  /** How long a state must be unchanged before a failed or fenced attempt is repeated. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(4);

  private final Catalog catalog;
  private final SourceTopics topics;
  private final ImportReporter reporter;
  private final AtomicLong savedCount = new AtomicLong();

  /**
   * The counts of the files' records, all of which are committed.
   *
   * @param savedCount the rows that this call added
   * @param rejectedCount the records that are in {@code system.rejected_records} only
   * @param alreadyLoadedCount the rows that an earlier or concurrent import added
   */
  public record Result(long savedCount, long rejectedCount, long alreadyLoadedCount) {}

  /** {@code messageConsumer} receives progress, warnings and the first reasons for rejection. */
  public FileImporter(Catalog catalog, SourceTopics topics, Consumer<String> messageConsumer) {
    this.catalog = catalog;
    this.topics = topics;
    reporter = new ImportReporter(messageConsumer);
  }

  public Result importFiles(String tableName, List<Path> paths, ImportOptions options)
      throws IOException, InterruptedException {
    TableDefinition table = findTable(tableName).getDefinition();
    List<Path> temporaryFiles = new ArrayList<>();
    try {
      List<CheckedFile> files = new ArrayList<>();
      for (Path path : paths) {
        InputFile input =
            new InputFile(path.toString(), makeRereadable(path, temporaryFiles), options);
        files.add(CheckedFile.checkFile(input, table, reporter));
      }
      topics.createTopicIfMissing(table);
      requireNoStoppedPartition(table);
      Result result =
          loadFiles(files, table, new ImportHistory(catalog, table, options.importId()));
      if (Checkpoint.computeParsingFingerprint(findTable(table.name()).getDefinition())
          != Checkpoint.computeParsingFingerprint(table)) {
        reporter.reportMessage(
            "The table was altered during the import; system.rejected_records has the exact rejections");
      }
      return result;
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

  private Result loadFiles(List<CheckedFile> files, TableDefinition table, ImportHistory history)
      throws InterruptedException {
    String topicName = SourceTopics.getTopicName(table);
    SourceTopics.Topic topic =
        topics
            .findTopic(topicName)
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.UNAVAILABLE, "Topic does not exist: " + topicName));
    savedCount.set(0);
    List<String> keys = new ArrayList<>();
    Map<String, CheckedFile> filesByKey = new LinkedHashMap<>();
    for (CheckedFile file : files) {
      List<ImportState> states = new ArrayList<>();
      for (String key : history.registerFile(file)) {
        keys.add(key);
        states.add(history.readEntry(key).state());
        requireSameTopic(file, states.getLast().committed(), topic);
        if (filesByKey.putIfAbsent(key, file) instanceof CheckedFile original) {
          reporter.reportMessage(
              "%s: repeats the content of %s, which is loaded once"
                  .formatted(file.getInput().getName(), original.getInput().getName()));
        }
      }
      reportEarlierImports(file, states);
    }
    Map<String, Future<ImportHistory.Entry>> entriesByKey = new HashMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_FILES)) {
      filesByKey.forEach(
          (key, file) ->
              entriesByKey.put(
                  key, executor.submit(() -> sendRecords(file, table, topic, history, key))));
      try {
        long rejectedCount = 0;
        for (String key : keys) {
          ImportHistory.Entry entry = Futures.await(Objects.requireNonNull(entriesByKey.get(key)));
          waitUntilSaved(table, history, entry);
          rejectedCount += entry.state().committed().rejectedCount();
        }
        long recordCount = files.stream().mapToLong(CheckedFile::getRecordCount).sum();
        return new Result(
            savedCount.get(), rejectedCount, recordCount - savedCount.get() - rejectedCount);
      } finally {
        entriesByKey.values().forEach(entry -> entry.cancel(false));
      }
    }
  }

  private void waitUntilSaved(
      TableDefinition table, ImportHistory history, ImportHistory.Entry entry)
      throws InterruptedException {
    ImportState.Progress progress = entry.state().committed();
    if (!progress.endOffsets().isEmpty()) {
      waitForCommit(table, progress.endOffsets());
      history.compareAndSet(entry, entry.state().withCommitted(progress.withoutEndOffsets()));
    }
  }

  private void reportEarlierImports(CheckedFile file, List<ImportState> states) {
    String name = file.getInput().getName();
    long sentCount =
        states.stream()
            .mapToLong(state -> state.committed().nextIndex() - state.content().startIndex())
            .sum();
    if (sentCount == 0) {
      return;
    }
    reporter.reportMessage(
        states.stream().anyMatch(state -> state.hasRecordsToSend(file))
            ? "%s: resuming; an earlier import sent %,d of its %,d records"
                .formatted(name, sentCount, file.getRecordCount())
            : "%s: already loaded, from %s; %s"
                .formatted(name, states.getLast().content().fileName(), ImportHistory.NEW_ID_HINT));
  }

  private static void requireSameTopic(
      CheckedFile file, ImportState.Progress progress, SourceTopics.Topic topic) {
    if (!progress.endOffsets().isEmpty() && !progress.topicId().equals(topic.topicId())) {
      throw file.getInput()
          .createError(
              "an interrupted import sent %d records to a topic that was replaced, so not all may be saved; %s"
                  .formatted(progress.nextIndex(), ImportHistory.NEW_ID_HINT));
    }
  }

  /** Returns the entry after this import, or a concurrent one, has sent all of its records. */
  private ImportHistory.Entry sendRecords(
      CheckedFile file,
      TableDefinition table,
      SourceTopics.Topic topic,
      ImportHistory history,
      String key)
      throws InterruptedException {
    ImportHistory.Entry entry = history.readEntry(key);
    // The delay doubles, so that two imports that are slow to start stop fencing each other.
    Duration retryDelay = RETRY_DELAY;
    long progressNanos = System.nanoTime();
    while (entry.state().hasRecordsToSend(file)) {
      try (ImportProducer producer = new ImportProducer(topics, topic, entry.key())) {
        new ImportAttempt(history, entry, producer, file, topic.topicId(), this::addSavedCount)
            .sendRecords(table);
        entry = history.readEntry(entry.key());
      } catch (KafkaException | ConcurrentModificationException exception) {
        if (!history.readEntry(entry.key()).state().committed().equals(entry.state().committed())) {
          progressNanos = System.nanoTime();
          retryDelay = RETRY_DELAY;
        }
        Throwable cause = Throwables.getRootCause(exception);
        if (cause instanceof InvalidConfigurationException
            || cause instanceof RecordTooLargeException
            || System.nanoTime() - progressNanos > MAX_STALL.toNanos()) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Kafka failed; repeat the command to resume: " + cause.getMessage(),
              exception);
        }
        reporter.reportMessage(
            "%s: waiting to resume after a concurrent import or a Kafka failure: %s"
                .formatted(file.getInput().getName(), cause.getMessage()));
        entry = waitUntilIdle(file, history, entry, retryDelay);
        retryDelay = retryDelay.multipliedBy(2);
      }
    }
    return entry;
  }

  private void addSavedCount(int count) {
    savedCount.addAndGet(count);
    reporter.reportProgress(() -> "Sent %,d records".formatted(savedCount.get()));
  }

  /** Waits until the entry has no records to send, or is unchanged for {@code idleDuration}. */
  private static ImportHistory.Entry waitUntilIdle(
      CheckedFile file,
      ImportHistory history,
      ImportHistory.Entry initialEntry,
      Duration idleDuration)
      throws InterruptedException {
    ImportHistory.Entry entry = initialEntry;
    long changeNanos = System.nanoTime();
    while (entry.state().hasRecordsToSend(file)
        && System.nanoTime() - changeNanos < idleDuration.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      ImportHistory.Entry latest = history.readEntry(entry.key());
      changeNanos = latest.version() == entry.version() ? changeNanos : System.nanoTime();
      entry = latest;
    }
    return entry;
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
            "No writer committed for %d minutes. The records are in Kafka and will be saved; repeat the command to wait for them"
                .formatted(MAX_STALL.toMinutes()));
      }
      reporter.reportProgress(() -> "Waiting for the commit of %,d offsets".formatted(remaining));
      Thread.sleep(POLL_INTERVAL);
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
