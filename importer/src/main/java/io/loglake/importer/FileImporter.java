package io.loglake.importer;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.MaterializedViewKeys;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.format.RowInsertion;
import io.loglake.importer.parquet.HivePartitions;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.SourceTopics;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * Loads files into a table, each record exactly once, and returns once a catalog backup holds them.
 * It reads every file before it commits anything, so a file that cannot be read imports nothing.
 */
public final class FileImporter {
  static final ThreadFactory THREAD_FACTORY =
      Thread.ofPlatform().daemon().name("import-", 0).factory();

  /** The other half of the heap is for the pages of the input and for garbage. */
  static final RowInsertion.Resources RESOURCES =
      RowInsertion.Resources.createWithin(
          Runtime.getRuntime().maxMemory() / 2,
          Runtime.getRuntime().availableProcessors(),
          THREAD_FACTORY);

  private static final Duration PART_DURATION = Duration.ofSeconds(5);
  private static final Duration MAX_STALL = Duration.ofMinutes(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final ObjectStore store;
  private final KafkaImportMigration migration;
  private final ImportReporter reporter;
  private final Duration maxPartDuration;

  /**
   * The counts of the files' records, all of which are committed.
   *
   * @param savedCount the rows that this call added
   * @param rejectedCount the records that are in {@code system.rejected_records} only
   * @param alreadyLoadedCount the rows that an earlier or concurrent import added
   */
  public record Result(long savedCount, long rejectedCount, long alreadyLoadedCount) {}

  /**
   * {@code messageConsumer} receives progress, warnings and the first reasons for rejection. {@code
   * topics} is used only for the unfinished imports of earlier versions.
   */
  public FileImporter(
      Catalog catalog, ObjectStore store, SourceTopics topics, Consumer<String> messageConsumer) {
    this(catalog, store, topics, messageConsumer, PART_DURATION);
  }

  /** Each commit holds the records that were read within {@code maxPartDuration}. */
  FileImporter(
      Catalog catalog,
      ObjectStore store,
      SourceTopics topics,
      Consumer<String> messageConsumer,
      Duration maxPartDuration) {
    this.catalog = catalog;
    this.store = store;
    this.maxPartDuration = maxPartDuration;
    migration = new KafkaImportMigration(catalog, store, topics);
    reporter = new ImportReporter(messageConsumer);
  }

  public Result importFiles(String tableName, List<Path> paths, ImportOptions options)
      throws IOException, InterruptedException {
    TableDefinition table = findTable(tableName).getDefinition();
    List<Path> temporaryFiles = new ArrayList<>();
    try {
      List<InputFile> inputs = new ArrayList<>();
      SparkSinkLogs sinkLogs = new SparkSinkLogs();
      for (Path path : paths) {
        if (Files.isDirectory(path)
            && (options.format() == null || options.format() == ImportOptions.Format.PARQUET)) {
          for (Path file : InputDirectory.listFiles(path)) {
            if (isUncommitted(file, sinkLogs)) {
              continue;
            }
            inputs.add(
                new InputFile(
                    file.toString(),
                    makeRereadable(file, temporaryFiles),
                    options.withFormat(ImportOptions.Format.PARQUET),
                    path));
          }
        } else if (!isUncommitted(path, sinkLogs)) {
          inputs.add(new InputFile(path.toString(), makeRereadable(path, temporaryFiles), options));
        }
      }
      if (inputs.isEmpty() && !paths.isEmpty()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE, "Spark has committed none of the files");
      }
      TableFormatDetector formatDetector = new TableFormatDetector();
      for (InputFile input : inputs) {
        if (input.isParquet()) {
          formatDetector.requirePlainFile(input);
        }
      }
      return importWithRetries(table, inputs, options.importId());
    } finally {
      for (Path file : temporaryFiles) {
        Files.delete(file);
      }
    }
  }

  private boolean isUncommitted(Path file, SparkSinkLogs sinkLogs) throws IOException {
    Path log = sinkLogs.findLogWithoutFile(file);
    if (log != null) {
      reporter.reportMessage(
          "%s: skipping the file, as Spark does, because %s does not list it".formatted(file, log));
    }
    return log != null;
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

  private Result importWithRetries(
      TableDefinition initialTable, List<InputFile> inputs, String importId)
      throws InterruptedException {
    TableDefinition table = initialTable;
    List<ImportFile> files = checkFiles(table, inputs);
    SavedRowCounter savedRows = new SavedRowCounter(reporter);
    Duration partDuration = maxPartDuration;
    long stallCommitCount = -1;
    long stallStartNanos = 0;
    while (true) {
      try {
        ImportHistory history = new ImportHistory(catalog, table, importId);
        if (!ImportPart.hasSameConversion(table, history.getTable().getDefinition())) {
          table = history.getTable().getDefinition();
          files = checkFiles(table, inputs);
        }
        Result result = loadFiles(files, inputs, history, partDuration, savedRows);
        PublicationWait.waitForStagedRecords(catalog, table, reporter);
        return result;
      } catch (ConcurrentModificationException conflict) {
        reporter.reportOnce(conflict.getMessage() + "; reading the files again");
      } catch (LogLakeException failure) {
        switch (failure.getErrorCode()) {
          // A file of the part has outlasted catalog.upload_timeout.
          case SERIALIZATION_FAILURE -> partDuration = partDuration.dividedBy(2);
          case UNAVAILABLE, OVERLOADED -> {}
          case DISK_FULL -> throw createResumableError(failure);
          default -> throw failure;
        }
        if (stallCommitCount != savedRows.getCommitCount()) {
          stallCommitCount = savedRows.getCommitCount();
          stallStartNanos = System.nanoTime();
        } else if (System.nanoTime() - stallStartNanos > MAX_STALL.toNanos()) {
          throw createResumableError(failure);
        }
        reporter.reportProgress(() -> "Retrying: " + failure.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static LogLakeException createResumableError(LogLakeException cause) {
    return new LogLakeException(
        cause.getErrorCode(),
        "The import is unfinished; repeat the command to resume it: " + cause.getMessage(),
        cause);
  }

  /** A text file is compared exactly only with the shorter files that precede it in the result. */
  private List<ImportFile> checkFiles(TableDefinition table, List<InputFile> inputs) {
    if (catalog.findPropertyValue(MaterializedViewKeys.getKey(table.tableId())).isPresent()) {
      throw new LogLakeException(
          ErrorCode.WRONG_OBJECT_TYPE,
          "Only REFRESH changes a materialized view: table=" + table.name());
    }
    if (!PrimaryKey.findKey(table).equals(PrimaryKey.findCanonicalKey(table))) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "An import is not supported with the column types of this primary key; use COPY: table="
              + table.name());
    }
    List<InputFile> parquetInputs = new ArrayList<>();
    List<ImportFile> files = new ArrayList<>();
    for (InputFile input : inputs) {
      if (input.isParquet()) {
        parquetInputs.add(input);
      } else {
        files.add(CheckedFile.checkFile(input, table, reporter));
      }
    }
    files.sort(Comparator.comparingInt(ImportFile::getRecordCount));
    // These keep their order, which for a directory is usually that of their days.
    files.addAll(
        ParquetImportFile.checkFiles(parquetInputs, table, reporter, RESOURCES.parallelism()));
    return files;
  }

  private Result loadFiles(
      List<ImportFile> files,
      List<InputFile> inputs,
      ImportHistory history,
      Duration partDuration,
      SavedRowCounter savedRows) {
    ListMultimap<String, ImportFile> filesByKey = LinkedListMultimap.create();
    Map<String, InputFile> inputsByLastKey = new HashMap<>();
    FileIdentities identities = new FileIdentities(history.getTable().getDefinition(), files);
    long remainingCount = 0;
    for (ImportFile file : files) {
      List<ImportHistory.Entry> entries = registerFile(file, history, identities);
      if (file.getRecordCount() > 0 && !entries.isEmpty()) {
        requireSameFile(
            file.getInput(),
            inputsByLastKey.computeIfAbsent(entries.getLast().key(), _ -> file.getInput()));
      }
      for (ImportHistory.Entry entry : entries) {
        if (filesByKey.containsKey(entry.key())) {
          reporter.reportOnce(
              "%s: repeats the content of %s, which is loaded once"
                  .formatted(
                      file.getInput().getName(),
                      filesByKey.get(entry.key()).getFirst().getInput().getName()));
        } else {
          remainingCount +=
              entry.state().content().recordCount() - entry.state().committed().nextIndex();
        }
        filesByKey.put(entry.key(), file);
      }
      if (!savedRows.hasStartedCommit()) {
        reportEarlierImports(file, entries.stream().map(ImportHistory.Entry::state).toList());
      }
    }
    savedRows.setRemainingCount(remainingCount);
    long rejectedCount = 0;
    try (ImportAttempt attempt =
        new ImportAttempt(
            catalog,
            store,
            history.getTable().getDefinition(),
            history::requireCurrentStates,
            partDuration,
            savedRows,
            reporter)) {
      for (String key : sortKeys(filesByKey, inputs, history.getTable().getDefinition())) {
        List<ImportFile> copies = filesByKey.get(key);
        ImportHistory.Entry entry =
            copies.getFirst() instanceof ParquetImportFile file
                ? history.readParquetEntry(file, identities)
                : history.readEntry(key);
        rejectedCount += (long) copies.size() * attempt.loadRecords(copies.getFirst(), entry);
      }
      attempt.commitPart();
    }
    long rowCount = files.stream().mapToLong(ImportFile::getRecordCount).sum() - rejectedCount;
    // A row is committed twice if a restore of an older backup removed it in between.
    long savedCount = Math.min(savedRows.getRowCount(), rowCount);
    return new Result(savedCount, rejectedCount, rowCount - savedCount);
  }

  /** With a primary key, the order of the arguments decides which record of a key remains. */
  private static List<String> sortKeys(
      ListMultimap<String, ImportFile> filesByKey, List<InputFile> inputs, TableDefinition table) {
    List<String> keys = new ArrayList<>(filesByKey.keySet());
    if (PrimaryKey.findKey(table).isPresent()) {
      Map<InputFile, Integer> indexesByInput = new IdentityHashMap<>();
      inputs.forEach(input -> indexesByInput.put(input, indexesByInput.size()));
      keys.sort(
          Comparator.comparingInt(
              key ->
                  filesByKey.get(key).stream()
                      .mapToInt(file -> Objects.requireNonNull(indexesByInput.get(file.getInput())))
                      .min()
                      .orElseThrow()));
    }
    return keys;
  }

  /** Two arguments with equal content may be copies, or parts of one export. */
  private static void requireSameFile(InputFile input, InputFile equalInput) {
    if (!input.getRealPath().equals(equalInput.getRealPath())) {
      throw input.createError(
          "it has the same content as %s; omit it if it is a copy; else import it with an --import-id of its own, or pass the directory of both Parquet files"
              .formatted(equalInput.getName()));
    }
  }

  /** Returns the states that cover the records of {@code file}. */
  private List<ImportHistory.Entry> registerFile(
      ImportFile file, ImportHistory history, FileIdentities identities) {
    return switch (file) {
      case ParquetImportFile parquet -> List.of(history.readParquetEntry(parquet, identities));
      case CheckedFile text -> {
        List<ImportHistory.Entry> entries = history.registerFile(text, identities, reporter);
        entries.forEach(entry -> migration.migrateState(history.getTable(), text, entry));
        checkOmittedDirectories(text, history, entries);
        yield entries;
      }
    };
  }

  /**
   * Earlier versions saved text files without the values of their directories. Throws if one of
   * them left such an import unfinished, and reports a finished one.
   */
  private void checkOmittedDirectories(
      CheckedFile file, ImportHistory history, List<ImportHistory.Entry> entries) {
    InputFile input = file.getInput();
    if (input.getDirectoryValues().isEmpty()) {
      return;
    }
    // The migration may have changed the progress of an entry.
    List<ImportState> earlierStates =
        entries.stream()
            .filter(entry -> entry.state().content().digest() == null)
            .map(entry -> history.readEntry(entry.key()).state())
            .filter(ImportState::hasEarlierVersionRecords)
            .toList();
    if (earlierStates.isEmpty()) {
      return;
    }
    TableDefinition table = history.getTable().getDefinition();
    int recordCount = earlierStates.getLast().content().recordCount();
    for (HivePartitions.Directory directory :
        Set.copyOf(HivePartitions.matchColumns(table, input.getDirectoryValues()).values())) {
      if (file.dependsOnDirectory(
          table, directory.name(), HivePartitions.NULL_VALUE, recordCount)) {
        String message =
            "the rows that an earlier version saved from it lack the value of the directory %s=%s; delete the file's rows, and, %s"
                .formatted(directory.name(), directory.value(), ImportHistory.NEW_ID_HINT);
        if (earlierStates.stream()
            .anyMatch(state -> state.committed().nextIndex() < state.content().recordCount())) {
          throw input.createError(message);
        }
        reporter.reportOnce(input.getName() + ": " + message);
      }
    }
  }

  private void reportEarlierImports(ImportFile file, List<ImportState> states) {
    String name = file.getInput().getName();
    long committedCount =
        states.stream()
            .mapToLong(state -> state.committed().nextIndex() - state.content().startIndex())
            .sum();
    if (committedCount == 0) {
      return;
    }
    reporter.reportOnce(
        states.stream().anyMatch(state -> state.hasRecordsToLoad(file))
            ? "%s: resuming; an earlier import committed %,d of its %,d records"
                .formatted(name, committedCount, file.getRecordCount())
            : "%s: already loaded, from %s; %s"
                .formatted(name, states.getLast().content().fileName(), ImportHistory.NEW_ID_HINT));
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
