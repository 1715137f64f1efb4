package io.loglake.importer;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ImportState} of every file content that was imported into a table since its last
 * TRUNCATE, by its digest.
 */
final class ImportHistory {
  static final String NEW_ID_HINT = "to load the whole file again, pass a new --import-id";

  /** CRLF in UTF-16. */
  private static final int MAX_LINE_BREAK_BYTES = 4;

  private final Catalog catalog;
  private final String incarnationId;
  private final long snapshotId;
  private final TableSnapshot tableSnapshot;
  private final TableDefinition table;
  private final String importPrefix;
  private final String keyPrefix;
  private final NavigableMap<Long, List<Entry>> entriesByByteCount = new TreeMap<>();
  private final Set<String> knownKeys = new HashSet<>();
  private final VersionedProperty<Registration> lastRegistration;
  private long registrationVersion;

  /**
   * The table's newest state. Writing it orders concurrent registrations, and whoever reads it
   * creates the state's own property.
   */
  record Registration(String key, ImportState state) {}

  /**
   * A catalog property and the state that its {@code value} encodes, which is null if it is absent.
   */
  record Entry(String key, long version, @Nullable String value, ImportState state) {
    Entry(String key, Catalog.Property property) {
      this(
          key,
          property.version(),
          property.value(),
          VersionedProperty.decode(property.value(), ImportState.class));
    }
  }

  /** Looks {@code knownTable} up by id, because a re-created table has the same name. */
  ImportHistory(Catalog catalog, TableDefinition knownTable, String importId) {
    this.catalog = catalog;
    incarnationId = catalog.getIncarnationId();
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      snapshotId = snapshot.getSnapshotId();
      tableSnapshot =
          snapshot
              .findTable(knownTable.tableId())
              .orElseThrow(() -> createDroppedTableError(knownTable));
    }
    table = tableSnapshot.getDefinition();
    importPrefix = TableProperties.getImportPrefix(catalog, table.tableId());
    keyPrefix =
        "%s/%016x/"
            .formatted(
                importPrefix,
                Hashing.sha256().hashString(importId, StandardCharsets.UTF_8).asLong());
    lastRegistration =
        new VersionedProperty<>(catalog, importPrefix + "_registration", Registration.class);
    readNewStates();
  }

  /** Returns the table at a snapshot from before any state was read. */
  TableSnapshot getTable() {
    return tableSnapshot;
  }

  /** Makes {@code batch} fail if a restore or TRUNCATE has invalidated the states. */
  void requireCurrentStates(DefinitionBatch batch) {
    batch.requireSnapshot(snapshotId);
    requireSamePrefix(TableProperties.getImportPrefix(batch, table.tableId()));
  }

  private void requireSamePrefix(String currentImportPrefix) {
    if (!currentImportPrefix.equals(importPrefix)) {
      throw new ConcurrentModificationException("The table was truncated");
    }
  }

  /**
   * Returns the states that cover the records of {@code file}, in order: those of its imported
   * prefixes, if lines were appended since, and its own, which is created if missing. Records that
   * a longer file has saved need no state.
   */
  List<Entry> registerFile(CheckedFile file, ImportReporter reporter) {
    InputFile input = file.getInput();
    List<InputFile.Prefix> prefixes = input.digestPrefixes(entriesByByteCount.navigableKeySet());
    input.requireUnchanged();
    List<Entry> entries = new ArrayList<>();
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
        RecordPrefixHasher hasher = file.hashRecordPrefixes(table, startIndex);
        List<Long> prefixHashes = hasher.getPrefixHashes();
        ImportState state =
            ImportState.createInitial(
                new ImportState.Content(
                    input.getName(),
                    prefix.byteCount(),
                    startIndex,
                    file.getRecordCount(),
                    file.hashLineNumbers(table, file.getRecordCount()),
                    prefixHashes,
                    hasher.getFirstOutline()));
        if (findLongerCopy(input, state.content(), prefixHashes, prefix.endsLine())
            instanceof String fileName) {
          reporter.reportOnce(
              "%s: already loaded, as the start of %s; %s"
                  .formatted(input.getName(), fileName, NEW_ID_HINT));
          break;
        }
        if (!tryCreateState(key, state)) {
          return registerFile(file, reporter);
        }
      }
      Entry entry = readEntry(key);
      ImportState.Content content = entry.state().content();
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
      entries.add(entry);
      longestContent = content;
    }
    requireSameLineNumbers(file, longestContent);
    return entries;
  }

  /** Returns false if a concurrent import has registered a state that may share its records. */
  private boolean tryCreateState(String key, ImportState state) {
    while (!lastRegistration.compareAndSet(registrationVersion, new Registration(key, state))) {
      if (readNewStates().stream()
              .anyMatch(other -> other.content().mayShareFirstRecord(state.content()))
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
      openProperty(key).compareAndSet(0, ImportState.createInitial(state.content()));
      synchronizeCatalog();
    }
    List<ImportState> newStates = new ArrayList<>();
    catalog
        .getProperties(keyPrefix)
        .forEach(
            (key, property) -> {
              if (knownKeys.add(key)) {
                Entry entry = new Entry(key, property);
                entriesByByteCount
                    .computeIfAbsent(entry.state().content().byteCount(), _ -> new ArrayList<>())
                    .add(entry);
                newStates.add(entry.state());
              }
            });
    return newStates;
  }

  private void synchronizeCatalog() {
    catalog.openLatestSnapshot().close();
    // A state must not be derived from a prefix whose own state a restore has removed.
    if (!catalog.getIncarnationId().equals(incarnationId)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "The catalog was restored during the import");
    }
  }

  /**
   * Returns the name of a longer file that has saved all records of {@code content}. Throws if a
   * longer file starts with at least half of them, because its hashes do not cover the rest.
   */
  private @Nullable String findLongerCopy(
      InputFile input, ImportState.Content content, List<Long> prefixHashes, boolean endsLine) {
    int recordCount = content.recordCount() - content.startIndex();
    String problem = null;
    for (Entry entry :
        Iterables.concat(entriesByByteCount.tailMap(content.byteCount(), false).values())) {
      ImportState longer = entry.state();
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
      if (equalCount == recordCount
          && longer.areAllRecordsSaved()
          && !KafkaImportMigration.isUnconfirmed(entry)) {
        return longer.content().fileName();
      }
      // At exactly half, the hash of all records differs, which a truncated last line can explain.
      if (2L * equalCount > recordCount || (2L * equalCount == recordCount && !endsLine)) {
        problem =
            "it may be an earlier, shorter copy of the imported file %s, whose first %d records are the same; put any new lines in a file of their own, or, %s"
                .formatted(
                    longer.content().fileName(), content.startIndex() + equalCount, NEW_ID_HINT);
      } else if (!endsLine && content.mayEndInFirstRecordOf(longer.content())) {
        problem =
            "it may be a shorter copy of the imported file %s that ends within record %d; if that record is complete, end it with a line break, or, %s"
                .formatted(longer.content().fileName(), content.recordCount(), NEW_ID_HINT);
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
    return findEntry(key).orElseThrow(() -> createDroppedTableError(table));
  }

  private Optional<Entry> findEntry(String key) {
    synchronizeCatalog();
    Catalog.Property property = catalog.getProperties(key).get(key);
    requireSamePrefix(TableProperties.getImportPrefix(catalog, table.tableId()));
    return Optional.ofNullable(property).map(found -> new Entry(key, found));
  }

  /**
   * As {@link #readEntry(String)}. A Parquet file is no prefix of another, so it needs no
   * registration: its first commit creates its property.
   */
  Entry readParquetEntry(ParquetImportFile file) {
    String key = keyPrefix + file.getDigest();
    return findEntry(key)
        .orElseGet(
            () -> new Entry(key, 0, null, ImportState.createInitial(file.describeContent())));
  }

  private static LogLakeException createDroppedTableError(TableDefinition table) {
    return new LogLakeException(
        ErrorCode.UNDEFINED_TABLE,
        "Table %s was dropped or restored during the import".formatted(table.name()));
  }

  private VersionedProperty<ImportState> openProperty(String key) {
    return new VersionedProperty<>(catalog, key, ImportState.class);
  }
}
