package io.loglake.importer;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.loglake.core.table.TableDefinition;
import io.loglake.importer.parquet.HivePartitions;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Decides whether a file is one that was imported with equal bytes from other {@code name=value}
 * directories. Keys depend on all such directories, so that no change of the table changes a key.
 */
final class FileIdentities {
  private final TableDefinition table;
  private final Map<String, Boolean> fillsColumnByName = new HashMap<>();
  private final Map<DependencyKey, Boolean> dependsOnDirectory = new HashMap<>();
  private final ImmutableListMultimap<SortedMap<String, String>, ImportFile> filesByDirectories;

  private record DependencyKey(ImportFile file, String directoryName, int prefixRecordCount) {}

  /** What a file is to an imported one. */
  enum Relation {
    SAME_FILE,
    UNKNOWN,
    OTHER_PARTITION
  }

  /**
   * An import of the same bytes.
   *
   * @param keyValues the directories from which its key derives
   * @param values its known directories
   * @param hasAllValues false if an earlier version has not stored all directories
   * @param recordCount its records. The later ones of a grown file do not identify it.
   */
  record Origin(
      String fileName,
      SortedMap<String, String> keyValues,
      SortedMap<String, String> values,
      boolean hasAllValues,
      int recordCount) {}

  /** {@code files} are those of one command. */
  FileIdentities(TableDefinition table, List<ImportFile> files) {
    this.table = table;
    filesByDirectories = Multimaps.index(files, file -> file.getInput().getDirectoryValues());
  }

  /**
   * Returns the one of {@code origins} that {@code file} repeats or, unless {@code isWholeFile},
   * continues. Throws if that is unknown.
   */
  Optional<Origin> selectOrigin(
      ImportFile file, String digest, boolean isWholeFile, Collection<Origin> origins) {
    InputFile input = file.getInput();
    Origin doubtful = null;
    boolean hasSibling = false;
    for (Origin origin : origins) {
      Relation relation = compareDirectories(origin, file);
      if (relation == Relation.OTHER_PARTITION) {
        continue;
      }
      if (isWholeFile && isOtherInput(origin, digest, file)) {
        hasSibling = true;
      } else if (relation == Relation.SAME_FILE) {
        return Optional.of(origin);
      } else {
        doubtful = origin;
      }
    }
    if (doubtful != null && !hasSibling) {
      throw input.createError(
          "it %s the bytes of the imported file %s, and may be a copy of it or another partition: directories=%s, importedDirectories=%s; omit a copy, or, %s"
              .formatted(
                  isWholeFile ? "has" : "starts with",
                  doubtful.fileName,
                  input.getDirectoryValues(),
                  doubtful.values,
                  ImportHistory.NEW_ID_HINT));
    }
    return Optional.empty();
  }

  /** Equal files that one command has in different directories are different partitions. */
  private boolean isOtherInput(Origin origin, String digest, ImportFile file) {
    return !origin.values.equals(file.getInput().getDirectoryValues())
        && filesByDirectories.get(origin.values).stream()
            .anyMatch(other -> other.getDigest().equals(digest));
  }

  Relation compareDirectories(Origin origin, ImportFile file) {
    Map<String, String> values = file.getInput().getDirectoryValues();
    Relation relation = Relation.SAME_FILE;
    for (String name : Sets.union(origin.values.keySet(), values.keySet())) {
      String originValue = origin.values.get(name);
      if (Objects.equals(originValue, values.get(name))
          || (originValue == null && !origin.hasAllValues && !isInTypedPath(name, file))) {
        continue;
      }
      boolean isInBoth = originValue != null && values.containsKey(name);
      boolean fillsColumn = fillsColumnByName.computeIfAbsent(name, this::fillsColumn);
      if (originValue != null && isInBoth && fillsColumn) {
        int recordCount = Math.min(origin.recordCount, file.getRecordCount());
        if (dependsOnDirectory.computeIfAbsent(
            new DependencyKey(file, name, recordCount),
            _ -> file.dependsOnDirectory(table, name, originValue, recordCount))) {
          return Relation.OTHER_PARTITION;
        }
      } else if (isInBoth || fillsColumn) {
        relation = Relation.UNKNOWN;
      }
    }
    return relation;
  }

  /** A repeated command names no directory that the stored path of its first run lacks. */
  private static boolean isInTypedPath(String name, ImportFile file) {
    return HivePartitions.parseNames(Path.of(file.getInput().getName())).containsKey(name);
  }

  private boolean fillsColumn(String name) {
    return !HivePartitions.matchColumns(table, Map.of(name, "")).isEmpty();
  }
}
