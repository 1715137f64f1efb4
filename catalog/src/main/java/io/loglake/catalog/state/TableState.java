package io.loglake.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.loglake.catalog.state.TableUpdate.RemovedFile;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** One version of a table. Recent files are inline; settled files are in manifests. */
public final class TableState implements TableSnapshot {
  private final TableDefinition definition;
  private final long version;
  private final long erasureVersion;
  private final long rowCount;
  private final long fileCount;
  private final FileTree inlineFiles;

  /** By descending maximum time, so that a query of recent data stops early. */
  private final Map<String, ManifestReference> manifests;

  private final FileTree rejectedFiles;
  private final TreePMap<Integer, SourcePosition> positions;
  private final ArrivalDelays arrivalDelays;
  private final KeyState keyState;
  private final ManifestStore manifestStore;

  /** The serialized form. Earlier versions wrote no {@code arrivalDelays}. */
  public record Image(
      TableDefinition definition,
      long version,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long erasureVersion,
      long rowCount,
      long fileCount,
      List<DataFile> inlineFiles,
      List<ManifestReference> manifests,
      List<DataFile> rejectedFiles,
      Map<Integer, SourcePosition> positions,
      @Nullable ArrivalDelays arrivalDelays,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeyState keyState) {
    /** Returns this table for the catalog that restores it. */
    Image withVersion(long newVersion) {
      return new Image(
          definition,
          newVersion,
          erasureVersion,
          rowCount,
          fileCount,
          inlineFiles,
          manifests,
          rejectedFiles,
          positions,
          arrivalDelays == null ? null : arrivalDelays.resetCatalogTime(),
          keyState);
    }
  }

  private TableState(
      TableDefinition definition,
      long version,
      long erasureVersion,
      long rowCount,
      long fileCount,
      FileTree inlineFiles,
      Map<String, ManifestReference> manifests,
      FileTree rejectedFiles,
      TreePMap<Integer, SourcePosition> positions,
      ArrivalDelays arrivalDelays,
      KeyState keyState,
      ManifestStore manifestStore) {
    this.keyState = keyState;
    this.definition = definition;
    this.version = version;
    this.erasureVersion = erasureVersion;
    this.rowCount = rowCount;
    this.fileCount = fileCount;
    this.inlineFiles = inlineFiles;
    this.manifests = ImmutableMap.copyOf(manifests);
    this.rejectedFiles = rejectedFiles;
    this.positions = positions;
    this.arrivalDelays = arrivalDelays;
    this.manifestStore = manifestStore;
  }

  static TableState createEmpty(TableDefinition definition, ManifestStore manifestStore) {
    return new TableState(
        definition,
        0,
        0,
        0,
        0,
        FileTree.EMPTY,
        Map.of(),
        FileTree.EMPTY,
        TreePMap.empty(),
        ArrivalDelays.EMPTY,
        KeyState.EMPTY,
        manifestStore);
  }

  public static TableState fromImage(Image image, ManifestStore manifestStore) {
    return new TableState(
        image.definition(),
        image.version(),
        image.erasureVersion(),
        image.rowCount(),
        image.fileCount(),
        FileTree.EMPTY.update(image.inlineFiles(), List.of()),
        Maps.uniqueIndex(image.manifests(), ManifestReference::path),
        FileTree.EMPTY.update(image.rejectedFiles(), List.of()),
        TreePMap.from(image.positions()),
        Objects.requireNonNullElse(image.arrivalDelays(), ArrivalDelays.EMPTY),
        Objects.requireNonNullElse(image.keyState(), KeyState.EMPTY),
        manifestStore);
  }

  public Image toImage() {
    return new Image(
        definition,
        version,
        erasureVersion,
        rowCount,
        fileCount,
        inlineFiles.listFiles(),
        getManifests(),
        rejectedFiles.listFiles(),
        positions,
        arrivalDelays.groupsByMagnitude().isEmpty() ? null : arrivalDelays,
        keyState.equals(KeyState.EMPTY) ? null : keyState);
  }

  /** Applies {@code update}, which is a part of {@code commit}. */
  TableState applyCommit(Delta.Commit commit, TableUpdate update) {
    if (update.operation().rewritesFiles()) {
      return applyUpdate(
          commit.snapshotId(),
          update,
          definition.schema().usesArrivalTime()
                  && update.minInsertedMillis() instanceof Long minArrivalMillis
              ? arrivalDelays.recordCommit(commit, minArrivalMillis)
              : arrivalDelays);
    }
    OptionalLong minArrivalMillis =
        Stream.concat(
                update.addedRejectedFiles().stream(),
                definition.schema().usesArrivalTime()
                    ? update.addedFiles().stream()
                    : Stream.empty())
            .mapToLong(file -> file.times().minMillis())
            .min();
    return applyUpdate(
        commit.snapshotId(),
        update,
        minArrivalMillis.isEmpty()
            ? arrivalDelays
            : arrivalDelays.recordCommit(commit, minArrivalMillis.getAsLong()));
  }

  public TableState applyUpdate(long snapshotId, TableUpdate update) {
    return applyUpdate(snapshotId, update, arrivalDelays);
  }

  private TableState applyUpdate(long snapshotId, TableUpdate update, ArrivalDelays newDelays) {
    TableState base =
        update.operation() == TableChange.Operation.TRUNCATE ? removeAllFiles() : this;
    return base.applyListedChanges(snapshotId, update, newDelays);
  }

  private TableState removeAllFiles() {
    return new TableState(
        definition,
        version,
        erasureVersion,
        0,
        0,
        FileTree.EMPTY,
        Map.of(),
        FileTree.EMPTY,
        positions,
        arrivalDelays,
        KeyState.EMPTY,
        manifestStore);
  }

  private TableState applyListedChanges(
      long snapshotId, TableUpdate update, ArrivalDelays newDelays) {
    List<DataFile> removedInlineFiles = new ArrayList<>();
    Map<String, List<Integer>> removedEntries = new HashMap<>();
    long newRowCount =
        rowCount
            + update.addedFiles().stream().mapToLong(DataFile::rowCount).sum()
            - KeyStates.countNewlyDeletedRows(keyState, update);
    for (RemovedFile removed : update.removedFiles()) {
      newRowCount -= keyState.countLiveRows(removed.file());
      if (removed.manifestPath() == null) {
        removedInlineFiles.add(removed.file());
      } else {
        removedEntries
            .computeIfAbsent(removed.manifestPath(), _ -> new ArrayList<>())
            .add(removed.manifestIndex());
      }
    }
    Map<String, ManifestReference> newManifests =
        removedEntries.isEmpty() ? manifests : new LinkedHashMap<>(manifests);
    removedEntries.forEach(
        (path, indexes) ->
            newManifests.computeIfPresent(
                path,
                (_, manifest) -> {
                  ManifestReference remaining = manifest.removeEntries(indexes);
                  return remaining.removedIndexes().size() == remaining.fileCount()
                      ? null
                      : remaining;
                }));
    TreePMap<Integer, SourcePosition> newPositions =
        update.operation() == TableChange.Operation.ALTER && update.definition() == null
            ? TreePMap.from(update.positions())
            : positions.plusAll(update.positions());
    return new TableState(
        Objects.requireNonNullElse(update.definition(), definition),
        snapshotId,
        update.operation().erasesRows() || KeyStates.completesErasure(keyState, update)
            ? snapshotId
            : erasureVersion,
        newRowCount,
        fileCount + update.addedFiles().size() - update.removedFiles().size(),
        inlineFiles.update(update.addedFiles(), removedInlineFiles),
        newManifests,
        rejectedFiles.update(update.addedRejectedFiles(), update.removedRejectedFiles()),
        newPositions,
        newDelays,
        KeyStates.applyUpdate(keyState, snapshotId, update),
        manifestStore);
  }

  /**
   * Returns this table without the staged files and tombstone files outside {@code storedPaths}.
   */
  public TableState retainKeyFiles(Set<String> storedPaths) {
    return new TableState(
        definition,
        version,
        erasureVersion,
        rowCount,
        fileCount,
        inlineFiles,
        manifests,
        rejectedFiles,
        positions,
        arrivalDelays,
        KeyStates.retainFiles(keyState, storedPaths),
        manifestStore);
  }

  /** Moves inline files to manifests. The contents, and therefore the version, do not change. */
  TableState applySettlement(Delta.Settlement settlement) {
    Map<String, ManifestReference> newManifests =
        Maps.uniqueIndex(
            Stream.concat(manifests.values().stream(), settlement.manifests().stream())
                .sorted(
                    Comparator.comparingLong(
                            (ManifestReference manifest) -> manifest.times().maxMillis())
                        .reversed())
                .toList(),
            ManifestReference::path);
    return new TableState(
        definition,
        version,
        erasureVersion,
        rowCount,
        fileCount,
        inlineFiles.update(List.of(), findInlineFiles(settlement.paths())),
        newManifests,
        rejectedFiles,
        positions,
        arrivalDelays,
        keyState,
        manifestStore);
  }

  List<DataFile> findInlineFiles(List<String> paths) {
    Set<String> pathSet = new HashSet<>(paths);
    return inlineFiles.listFiles().stream().filter(file -> pathSet.contains(file.path())).toList();
  }

  /** Returns whether the file is live where {@code removed} says. Reads no manifest. */
  boolean isLive(RemovedFile removed) {
    if (removed.manifestPath() == null) {
      return inlineFiles.contains(removed.file());
    }
    ManifestReference manifest = manifests.get(removed.manifestPath());
    return manifest != null && manifest.isLive(removed.manifestIndex());
  }

  /** Finds the manifest entries of those {@code files} that are settled. May read manifests. */
  public List<RemovedFile> locateFiles(List<DataFile> files) {
    Set<DataFile> settledFiles =
        files.stream().filter(file -> !inlineFiles.contains(file)).collect(Collectors.toSet());
    Map<DataFile, RemovedFile> entries = new HashMap<>();
    manifestStore.readManifests(
        manifests.values().stream()
            .filter(
                manifest ->
                    settledFiles.stream()
                        .anyMatch(
                            file ->
                                manifest.buckets().overlaps(file.buckets())
                                    && manifest.times().overlaps(file.times())))
            .toList(),
        (manifest, manifestFiles) -> {
          for (int index = 0; index < manifestFiles.size(); index++) {
            DataFile file = manifestFiles.get(index);
            if (settledFiles.contains(file)) {
              entries.put(file, new RemovedFile(file, manifest.path(), index));
            }
          }
        });
    return files.stream()
        .map(file -> entries.getOrDefault(file, new RemovedFile(file, null, 0)))
        .toList();
  }

  @Override
  public List<String> listManifestPaths() {
    return List.copyOf(manifests.keySet());
  }

  /** Passes the path of every live file and manifest to {@code consumer}. Reads all manifests. */
  public void visitObjectPaths(Consumer<String> consumer) {
    visitDirectPaths(consumer);
    visitManifestFiles(BucketRange.ALL, TimeRange.ALL, file -> consumer.accept(file.path()));
  }

  /** As {@link #visitObjectPaths}, but skips the unreadable manifests and returns their paths. */
  public List<String> visitReadableObjectPaths(Consumer<String> consumer) {
    visitDirectPaths(consumer);
    List<String> unreadablePaths = new ArrayList<>();
    for (ManifestReference manifest : manifests.values()) {
      List<DataFile> files = new ArrayList<>();
      try {
        manifestStore.readManifests(List.of(manifest), (_, entries) -> files.addAll(entries));
      } catch (LogLakeException _) {
        unreadablePaths.add(manifest.path());
      }
      IntStream.range(0, files.size())
          .filter(manifest::isLive)
          .forEach(index -> consumer.accept(files.get(index).path()));
    }
    return unreadablePaths;
  }

  private void visitDirectPaths(Consumer<String> consumer) {
    inlineFiles.listFiles().forEach(file -> consumer.accept(file.path()));
    rejectedFiles.listFiles().forEach(file -> consumer.accept(file.path()));
    manifests.keySet().forEach(consumer);
    keyState.streamPaths().forEach(consumer);
  }

  public FileTree getInlineFiles() {
    return inlineFiles;
  }

  FileTree getRejectedFileTree() {
    return rejectedFiles;
  }

  public List<ManifestReference> getManifests() {
    return List.copyOf(manifests.values());
  }

  public boolean hasManifest(String path) {
    return manifests.containsKey(path);
  }

  public long getFileCount() {
    return fileCount;
  }

  @Override
  public TableDefinition getDefinition() {
    return definition;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getErasureVersion() {
    return erasureVersion;
  }

  @Override
  public KeyState getKeyState() {
    return keyState;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public List<DataFile> findFiles(BucketRange buckets, TimeRange times) {
    List<DataFile> result = new ArrayList<>();
    if (times.equals(TimeRange.ALL) && !buckets.equals(BucketRange.ALL) && !manifests.isEmpty()) {
      result.addAll(manifestStore.listFiles(definition.tableId(), manifests, buckets));
    } else {
      visitManifestFiles(buckets, times, result::add);
    }
    inlineFiles.collectFiles(buckets, times, result);
    return result;
  }

  @Override
  public List<DataFile> getRejectedFiles() {
    return rejectedFiles.listFiles();
  }

  @Override
  public long computeArrivalDelayMillis(long nowMillis, long periodMillis) {
    return arrivalDelays.computeDelayMillis(nowMillis, periodMillis);
  }

  @Override
  public Map<Integer, SourcePosition> getSourcePositions() {
    return positions;
  }

  private void visitManifestFiles(
      BucketRange buckets, TimeRange times, Consumer<DataFile> consumer) {
    if (manifests.isEmpty()) {
      return;
    }
    manifestStore.readManifests(
        manifests.values().stream()
            .takeWhile(manifest -> manifest.times().maxMillis() >= times.minMillis())
            .filter(
                manifest ->
                    manifest.buckets().overlaps(buckets) && manifest.times().overlaps(times))
            .toList(),
        (manifest, files) -> manifest.visitLiveFiles(files, buckets, times, consumer));
  }
}
