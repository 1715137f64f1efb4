package io.loglake.ingest.importer;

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
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** The {@link ImportState} of every file content that was imported into a table, by its digest. */
final class ImportHistory {
  static final String NEW_ID_HINT = "to load the whole file again, pass a new --import-id";

  private final Catalog catalog;
  private final TableDefinition table;
  private final String keyPrefix;
  private final SortedSet<Long> importedByteCounts = new TreeSet<>();

  /** A state with the key and version of its catalog property. */
  record Entry(String key, long version, ImportState state) {}

  ImportHistory(Catalog catalog, TableDefinition table, String importId) {
    this.catalog = catalog;
    this.table = table;
    keyPrefix =
        "%simport/%016x/"
            .formatted(
                TableProperties.getKeyPrefix(table.tableId()),
                Hashing.sha256().hashString(importId, StandardCharsets.UTF_8).asLong());
    for (Catalog.Property property : catalog.getProperties(keyPrefix).values()) {
      importedByteCounts.add(
          VersionedProperty.decode(property.value(), ImportState.class).content().byteCount());
    }
  }

  /**
   * Returns the keys of the states that cover the records of {@code file}, in order: those of its
   * imported prefixes, if lines were appended since, and its own, which is created if missing.
   */
  List<String> registerFile(CheckedFile file) {
    InputFile input = file.getInput();
    List<InputFile.Prefix> prefixes = input.digestPrefixes(importedByteCounts);
    input.requireUnchanged();
    List<String> keys = new ArrayList<>();
    int startIndex = 0;
    for (InputFile.Prefix prefix : prefixes) {
      String key = keyPrefix + prefix.digest();
      boolean isWholeFile = prefix.equals(prefixes.getLast());
      if (openProperty(key).read().value() == null) {
        if (!isWholeFile || startIndex == file.getRecordCount()) {
          continue;
        }
        // If a concurrent import creates the state first, this one shares it.
        openProperty(key)
            .compareAndSet(
                0,
                new ImportState(
                    new ImportState.Content(
                        input.getName(), prefix.byteCount(), startIndex, file.getRecordCount()),
                    new ImportState.Progress(0, startIndex, 0, "", "", Map.of()),
                    null));
        importedByteCounts.add(prefix.byteCount());
      }
      ImportState.Content content = readEntry(key).state().content();
      if (!prefix.endsLine()) {
        throw input.createError(
            "it continues the last line of the imported file %s; %s"
                .formatted(content.fileName(), NEW_ID_HINT));
      }
      if (content.recordCount() > file.getRecordCount()
          || (isWholeFile && content.recordCount() != file.getRecordCount())) {
        throw input.createError(
            "it has %d records, but had %d when it was imported with other options; %s"
                .formatted(file.getRecordCount(), content.recordCount(), NEW_ID_HINT));
      }
      keys.add(key);
      startIndex = content.recordCount();
    }
    return keys;
  }

  /** Reads a state that is at least as new as every acknowledged change. */
  Entry readEntry(String key) {
    CheckpointWriter.retryWhileUnavailable("catalog read", catalog::openLatestSnapshot).close();
    VersionedProperty.Entry<ImportState> entry = openProperty(key).read();
    if (entry.value() == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_TABLE,
          "Table %s was dropped or restored during the import".formatted(table.name()));
    }
    return new Entry(key, entry.version(), entry.value());
  }

  boolean compareAndSet(Entry expected, ImportState state) {
    return openProperty(expected.key()).compareAndSet(expected.version(), state);
  }

  private VersionedProperty<ImportState> openProperty(String key) {
    return new VersionedProperty<>(catalog, key, ImportState.class);
  }
}
