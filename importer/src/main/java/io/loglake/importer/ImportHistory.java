package io.loglake.importer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.importer.FileIdentities.Origin;
import io.loglake.importer.FileIdentities.Relation;
import io.loglake.importer.parquet.HivePartitions;
import io.loglake.importer.parquet.InvalidParquetException;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ImportState} of every file content that was imported into a table since its last
 * TRUNCATE, by its digest and its directories.
 */
final class ImportHistory {
  static final String NEW_ID_HINT = "to load the whole file again, pass a new --import-id";

  /** CRLF in UTF-16. */
  private static final int MAX_LINE_BREAK_BYTES = 4;

  /** Bounds the keys that are tried for a Parquet file that an earlier version may have loaded. */
  private static final int MAX_OPTIONAL_DIRECTORIES = 8;

  private final Catalog catalog;
  private final String incarnationId;
  private final long snapshotId;
  private final TableSnapshot tableSnapshot;
  private final TableDefinition table;
  private final String importPrefix;
  private final String keyPrefix;
  private final NavigableMap<Long, List<Entry>> entriesByByteCount = new TreeMap<>();
  private final Map<String, Entry> knownEntries = new HashMap<>();
  private final ListMultimap<String, Origin> originsByDigest = ArrayListMultimap.create();

  /** The digests of the Parquet files that had no state, by the keys that commits will create. */
  private final Map<String, String> newDigestsByKey = new HashMap<>();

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

  /**
   * Makes {@code batch} fail if a restore or TRUNCATE has invalidated the states, or a concurrent
   * import has loaded a possible copy of a new Parquet file.
   */
  void requireCurrentStates(DefinitionBatch batch) {
    batch.requireSnapshot(snapshotId);
    requireSamePrefix(TableProperties.getImportPrefix(batch, table.tableId()));
    if (newDigestsByKey.isEmpty()) {
      return;
    }
    Set<String> newDigests = new HashSet<>(newDigestsByKey.values());
    batch
        .findProperties(keyPrefix)
        .forEach(
            (key, value) -> {
              if (!knownEntries.containsKey(key)
                  && !newDigestsByKey.containsKey(key)
                  && newDigests.contains(
                      VersionedProperty.decode(value, ImportState.class).content().digest())) {
                throw new ConcurrentModificationException(
                    "Another import has loaded a file with the same bytes");
              }
            });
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
  List<Entry> registerFile(CheckedFile file, FileIdentities identities, ImportReporter reporter) {
    InputFile input = file.getInput();
    List<InputFile.Prefix> prefixes = input.digestPrefixes(entriesByByteCount.navigableKeySet());
    input.requireUnchanged();
    List<Entry> entries = new ArrayList<>();
    ImportState.Content longestContent = null;
    Entry ownEntry =
        knownEntries.get(formatTextKey(prefixes.getLast().digest(), input.getDirectoryValues()));
    boolean mayHavePrefixes = ownEntry == null || ownEntry.state().content().startIndex() > 0;
    for (InputFile.Prefix prefix : prefixes) {
      boolean isWholeFile = prefix.equals(prefixes.getLast());
      String key = formatTextKey(prefix.digest(), input.getDirectoryValues());
      // The state of the whole file has settled which of its prefixes are other partitions.
      if (!knownEntries.containsKey(key) && (isWholeFile || mayHavePrefixes)) {
        key =
            identities
                .selectOrigin(
                    file, prefix.digest(), isWholeFile, originsByDigest.get(prefix.digest()))
                .map(origin -> formatTextKey(prefix.digest(), origin.keyValues()))
                .orElse(key);
      }
      if (!knownEntries.containsKey(key)) {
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
                    hasher.getFirstOutline(),
                    prefix.digest(),
                    input.getDirectoryValues()));
        if (findLongerCopy(file, identities, state.content(), prefixHashes, prefix.endsLine())
            instanceof String fileName) {
          reporter.reportOnce(
              "%s: already loaded, as the start of %s; %s"
                  .formatted(input.getName(), fileName, NEW_ID_HINT));
          break;
        }
        if (!tryCreateState(key, state)) {
          return registerFile(file, identities, reporter);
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
          || knownEntries.containsKey(key)) {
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
              if (!knownEntries.containsKey(key)) {
                Entry entry = new Entry(key, property);
                knownEntries.put(key, entry);
                originsByDigest.put(
                    Objects.requireNonNullElse(
                        entry.state().content().digest(), key.substring(keyPrefix.length())),
                    describeOrigin(entry.state().content()));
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
      ImportFile file,
      FileIdentities identities,
      ImportState.Content content,
      List<Long> prefixHashes,
      boolean endsLine) {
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
      Relation relation = identities.compareDirectories(describeOrigin(longer.content()), file);
      if (relation == Relation.OTHER_PARTITION) {
        continue;
      }
      int equalCount =
          RecordPrefixHasher.countEqualRecords(prefixHashes, recordCount, longerHashes);
      if (equalCount == recordCount
          && relation == Relation.SAME_FILE
          && longer.areAllRecordsSaved()
          && !KafkaImportMigration.isUnconfirmed(entry)) {
        requireNoOmittedRows(entry.key());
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
      throw file.getInput().createError(problem);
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
    requireNoOmittedRows(key);
    return Optional.ofNullable(property).map(found -> new Entry(key, found));
  }

  /**
   * Throws if the state {@code key} had saved records when a restore omitted files of the table.
   */
  private void requireNoOmittedRows(String key) {
    if (openProperty(RestoreKeys.getOmittedImportKey(key)).read().value()
            instanceof ImportState state
        && state.committed().nextIndex() > state.content().startIndex()) {
      throw new LogLakeException(
          ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("Table %s may lack rows of %s, which was imported before a restore with --omit-missing-files;"
                  + " delete those that remain, and, %s")
              .formatted(table.name(), state.content().fileName(), NEW_ID_HINT));
    }
  }

  /**
   * As {@link #readEntry(String)}. A Parquet file is no prefix of another, so it needs no
   * registration: its first commit creates its property.
   */
  Entry readParquetEntry(ParquetImportFile file, FileIdentities identities) {
    SortedMap<String, String> ownValues = file.getInput().getDirectoryValues();
    SortedMap<String, String> values =
        knownEntries.containsKey(formatKey(file.getDigest(), ownValues, 0))
            ? ownValues
            : identities
                .selectOrigin(file, file.getDigest(), true, listOrigins(file))
                .map(Origin::keyValues)
                .orElse(ownValues);
    String key = formatKey(file.getDigest(), values, file.getCopyIndex());
    if (!knownEntries.containsKey(key)) {
      newDigestsByKey.put(key, file.getDigest());
    }
    return findEntry(key)
        .orElseGet(
            () -> new Entry(key, 0, null, ImportState.createInitial(file.describeContent(values))));
  }

  /**
   * Earlier versions stored only the key, so it is tried with fewer directories, and with those in
   * the stored names of files of the same size. They also ignored the directories of a link's
   * target.
   */
  private List<Origin> listOrigins(ParquetImportFile file) {
    List<Origin> origins = new ArrayList<>(originsByDigest.get(file.getDigest()));
    SortedMap<String, String> ownValues = file.getInput().getDirectoryValues();
    SortedMap<String, String> linkValues =
        HivePartitions.parseNames(Path.of(file.getInput().getName()).toAbsolutePath());
    Set<SortedMap<String, String>> candidates = new LinkedHashSet<>();
    addCandidates(candidates, ownValues, Map.of());
    for (Entry entry :
        entriesByByteCount.getOrDefault(file.describeContent(ownValues).byteCount(), List.of())) {
      ImportState.Content content = entry.state().content();
      if (content.digest() == null && content.recordCount() == file.getRecordCount()) {
        addCandidates(candidates, ownValues, describeOrigin(content).values());
      }
    }
    for (SortedMap<String, String> values : candidates) {
      if (knownEntries.get(formatKey(file.getDigest(), values, 0)) instanceof Entry entry
          && entry.state().content().digest() == null) {
        origins.add(
            new Origin(
                entry.state().content().fileName(),
                values,
                values,
                !values.equals(linkValues),
                file.getRecordCount()));
      }
    }
    return origins;
  }

  /** Adds {@code storedValues}, which may be of a relative path, with each subset of the others. */
  private static void addCandidates(
      Set<SortedMap<String, String>> candidates,
      SortedMap<String, String> ownValues,
      Map<String, String> storedValues) {
    Set<String> optionalNames = Sets.difference(ownValues.keySet(), storedValues.keySet());
    for (Set<String> omittedNames :
        Sets.powerSet(
            ImmutableSet.copyOf(Iterables.limit(optionalNames, MAX_OPTIONAL_DIRECTORIES)))) {
      SortedMap<String, String> values = new TreeMap<>(ownValues);
      values.keySet().removeAll(omittedNames);
      values.putAll(storedValues);
      candidates.add(values);
    }
  }

  /**
   * Of a text file, earlier versions stored the path as it was typed, and keyed the bytes alone.
   */
  private static Origin describeOrigin(ImportState.Content content) {
    if (content.directoryValues() instanceof SortedMap<String, String> values) {
      return new Origin(content.fileName(), values, values, true, content.recordCount());
    }
    SortedMap<String, String> values = new TreeMap<>();
    try {
      values = HivePartitions.parseNames(Path.of(content.fileName()));
    } catch (InvalidParquetException | InvalidPathException _) {
      // The directories are unknown.
    }
    return new Origin(content.fileName(), new TreeMap<>(), values, false, content.recordCount());
  }

  private String formatTextKey(String digest, SortedMap<String, String> directoryValues) {
    return directoryValues.isEmpty() ? keyPrefix + digest : formatKey(digest, directoryValues, 0);
  }

  private String formatKey(
      String digest, SortedMap<String, String> directoryValues, int copyIndex) {
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putBytes(HexFormat.of().parseHex(digest))
            .putBytes(Json.encode(directoryValues));
    return keyPrefix + (copyIndex == 0 ? hasher : hasher.putInt(copyIndex)).hash();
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
