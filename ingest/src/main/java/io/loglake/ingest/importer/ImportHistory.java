package io.loglake.ingest.importer;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link ImportState} of every file content that was imported into a table, by its digest. */
final class ImportHistory {
  static final String NEW_ID_HINT = "to load the whole file again, pass a new --import-id";

  /** CRLF in UTF-16. */
  private static final int MAX_LINE_BREAK_BYTES = 4;

  private final Catalog catalog;
  private final TableDefinition table;
  private final String keyPrefix;
  private final NavigableMap<Long, List<ImportState>> statesByByteCount = new TreeMap<>();
  private final Set<String> knownKeys = new HashSet<>();
  private final VersionedProperty<Registration> lastRegistration;
  private long registrationVersion;

  /**
   * The table's newest state. Writing it orders concurrent registrations, and whoever reads it
   * creates the state's own property.
   */
  record Registration(String key, ImportState state) {}

  /** A state with the key and version of its catalog property. */
  record Entry(String key, long version, ImportState state) {}

  ImportHistory(Catalog catalog, TableDefinition table, String importId) {
    this.catalog = catalog;
    this.table = table;
    keyPrefix =
        "%s%016x/"
            .formatted(
                getKeyPrefix(table),
                Hashing.sha256().hashString(importId, StandardCharsets.UTF_8).asLong());
    lastRegistration =
        new VersionedProperty<>(
            catalog,
            TableProperties.getKeyPrefix(table.tableId()) + "import_registration",
            Registration.class);
    readNewStates();
  }

  /** Returns the key prefix of the states of all import ids. */
  static String getKeyPrefix(TableDefinition table) {
    return TableProperties.getKeyPrefix(table.tableId()) + "import/";
  }

  /**
   * Returns the keys of the states that cover the records of {@code file}, in order: those of its
   * imported prefixes, if lines were appended since, and its own, which is created if missing.
   * Records that a longer file has saved need no state.
   */
  List<String> registerFile(CheckedFile file, ImportReporter reporter) {
    InputFile input = file.getInput();
    List<InputFile.Prefix> prefixes = input.digestPrefixes(statesByByteCount.navigableKeySet());
    input.requireUnchanged();
    List<String> keys = new ArrayList<>();
    ImportState.Content longestContent = null;
    for (InputFile.Prefix prefix : prefixes) {
      String key = keyPrefix + prefix.digest();
      boolean isWholeFile = prefix.equals(prefixes.getLast());
      if (!knownKeys.contains(key)) {
        int startIndex = longestContent == null ? 0 : longestContent.recordCount();
        if (!isWholeFile || startIndex == file.getRecordCount()) {
          continue;
        }
        requireSameLineNumbers(file, longestContent);
        List<Long> prefixHashes = file.hashRecordPrefixes(table, startIndex);
        ImportState state =
            new ImportState(
                new ImportState.Content(
                    input.getName(),
                    prefix.byteCount(),
                    startIndex,
                    file.getRecordCount(),
                    file.hashLineNumbers(table, file.getRecordCount()),
                    prefixHashes),
                new ImportState.Progress(0, startIndex, 0, "", "", Map.of()),
                null);
        if (findLongerCopy(input, state.content(), prefixHashes, prefix.endsLine())
            instanceof String fileName) {
          reporter.reportMessage(
              "%s: already loaded, as the start of %s; %s"
                  .formatted(input.getName(), fileName, NEW_ID_HINT));
          break;
        }
        if (!tryCreateState(key, state)) {
          return registerFile(file, reporter);
        }
      }
      ImportState.Content content = readEntry(key).state().content();
      if (!isWholeFile && !prefix.endsLine()) {
        throw input.createError(
            "it continues the last line of the imported file %s; put that line, if it was rejected, and the later ones in a file of their own, or, %s"
                .formatted(content.fileName(), NEW_ID_HINT));
      }
      if (content.recordCount() > file.getRecordCount()
          || (isWholeFile && content.recordCount() != file.getRecordCount())) {
        throw input.createError(
            "it has %d records, but had %d when it was imported with other options; %s"
                .formatted(file.getRecordCount(), content.recordCount(), NEW_ID_HINT));
      }
      keys.add(key);
      longestContent = content;
    }
    requireSameLineNumbers(file, longestContent);
    return keys;
  }

  /**
   * Returns once a catalog backup holds every registered state. After a restore, Kafka has the
   * progress of a state, but only the state leads a longer file to it.
   */
  void waitForBackup() {
    try {
      // Only a change of a definition is backed up at once.
      catalog.changeDefinitions(
          batch ->
              batch.setProperty(
                  TableProperties.getKeyPrefix(table.tableId()) + "import_backup", ""));
    } catch (LogLakeException exception) {
      throw new LogLakeException(
          exception.getErrorCode(),
          "Nothing was sent, because registering the files failed: " + exception.getMessage(),
          exception);
    }
  }

  /** Returns false if a concurrent import has registered a state that may share its records. */
  private boolean tryCreateState(String key, ImportState state) {
    while (!lastRegistration.compareAndSet(registrationVersion, new Registration(key, state))) {
      if (readNewStates().stream()
              .anyMatch(other -> other.content().hasSameFirstRecord(state.content()))
          || knownKeys.contains(key)) {
        return false;
      }
    }
    readNewStates();
    return true;
  }

  /** Returns the states that were registered since the last call. */
  private List<ImportState> readNewStates() {
    synchronizeCatalog();
    VersionedProperty.Entry<Registration> last = lastRegistration.read();
    registrationVersion = last.version();
    if (last.value() instanceof Registration(String key, ImportState state)
        && openProperty(key).read().value() == null) {
      openProperty(key).compareAndSet(0, state);
      synchronizeCatalog();
    }
    List<ImportState> newStates = new ArrayList<>();
    catalog
        .getProperties(keyPrefix)
        .forEach(
            (key, property) -> {
              if (knownKeys.add(key)) {
                ImportState state = VersionedProperty.decode(property.value(), ImportState.class);
                statesByByteCount
                    .computeIfAbsent(state.content().byteCount(), _ -> new ArrayList<>())
                    .add(state);
                newStates.add(state);
              }
            });
    return newStates;
  }

  private void synchronizeCatalog() {
    CheckpointWriter.retryWhileUnavailable("catalog read", catalog::openLatestSnapshot).close();
  }

  /**
   * Returns the name of a longer file that has saved all records of {@code content}. Throws if a
   * longer file starts with at least half of them, because its hashes do not cover the rest.
   */
  private @Nullable String findLongerCopy(
      InputFile input, ImportState.Content content, List<Long> prefixHashes, boolean endsLine) {
    int recordCount = content.recordCount() - content.startIndex();
    String problem = null;
    for (ImportState longer :
        Iterables.concat(statesByByteCount.tailMap(content.byteCount(), false).values())) {
      List<Long> longerHashes = longer.content().prefixHashes();
      // As many other records in fewer bytes are another export, unless the last line is
      // incomplete.
      boolean isShortened =
          !endsLine
              || prefixHashes.equals(longerHashes)
              || longer.content().recordCount() > content.recordCount()
              || longer.content().byteCount() - content.byteCount() <= MAX_LINE_BREAK_BYTES;
      if (!isShortened
          || longerHashes == null
          || longer.content().startIndex() != content.startIndex()) {
        continue;
      }
      int equalCount =
          RecordPrefixHasher.countEqualRecords(prefixHashes, recordCount, longerHashes);
      if (equalCount == recordCount && longer.areAllRecordsSaved()) {
        return longer.content().fileName();
      }
      // At exactly half, the hash of all records differs, which a truncated last line can explain.
      if (2L * equalCount > recordCount || (2L * equalCount == recordCount && !endsLine)) {
        problem =
            "it may be an earlier, shorter copy of the imported file %s, whose first %d records are the same; put any new lines in a file of their own, or, %s"
                .formatted(
                    longer.content().fileName(), content.startIndex() + equalCount, NEW_ID_HINT);
      }
    }
    if (problem != null) {
      throw input.createError(problem);
    }
    return null;
  }

  /** Progress is a record index, and options such as --quoting change which lines are records. */
  private void requireSameLineNumbers(CheckedFile file, ImportState.@Nullable Content content) {
    if (content != null
        && content.lineNumberHash() != file.hashLineNumbers(table, content.recordCount())) {
      throw file.getInput()
          .createError(
              "the lines imported from %s now form other records; use the options of that import, or put the missing lines in a file of their own"
                  .formatted(content.fileName()));
    }
  }

  /** Reads a state that is at least as new as every acknowledged change. */
  Entry readEntry(String key) {
    synchronizeCatalog();
    VersionedProperty.Entry<ImportState> entry = openProperty(key).read();
    if (entry.value() == null) {
      throw createDroppedTableError(table);
    }
    return new Entry(key, entry.version(), entry.value());
  }

  static LogLakeException createDroppedTableError(TableDefinition table) {
    return new LogLakeException(
        ErrorCode.UNDEFINED_TABLE,
        "Table %s was dropped or restored during the import".formatted(table.name()));
  }

  boolean compareAndSet(Entry expected, ImportState state) {
    return openProperty(expected.key()).compareAndSet(expected.version(), state);
  }

  private VersionedProperty<ImportState> openProperty(String key) {
    return new VersionedProperty<>(catalog, key, ImportState.class);
  }
}
