package io.loglake.cache.checkpoint;

import com.google.common.collect.Iterables;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockKey.Structure;
import io.loglake.cache.block.StoredBlock;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.dictionary.StoredDictionary;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.ShardCache;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a later process needs to use the files of one table in the disk tier. Derived blocks and
 * level-0 rows are left out.
 *
 * @param erasedVersion see {@link TableCache#getErasedVersion}
 * @param columns all columns of the table
 */
record TableManifest(
    long tableId, long erasedVersion, List<StoredSet> sets, List<StoredColumn> columns) {
  /** Without all {@code dictionaries}, only the blocks that hold no codes are restored. */
  record StoredColumn(Column column, boolean isInUse, List<StoredDictionary> dictionaries) {}

  record StoredSet(Shard shard, List<String> paths, int partCount, List<StoredSegment> segments) {}

  record StoredSegment(
      int partIndex,
      Segment.Origin origin,
      Map<Structure, StoredBlock> structures,
      Map<Integer, StoredBlock> columns) {}

  static TableManifest describeTable(TableCache table, ManifestBudget budget) {
    // Read first, so that the dictionaries are at least this new.
    long erasedVersion = table.getErasedVersion();
    try (DictionaryLease dictionaries = table.leaseDictionaries()) {
      return describeTable(table, erasedVersion, dictionaries.getCodecs(), budget);
    }
  }

  private static TableManifest describeTable(
      TableCache table, long erasedVersion, TableCodecs.Generation codecs, ManifestBudget budget) {
    List<StoredSet> sets = new ArrayList<>();
    for (ShardCache shard : table.getShards().values()) {
      for (FileSet set : shard.listCompactedSets()) {
        StoredSet stored =
            new StoredSet(
                shard.getShard(),
                set.getFiles().stream().map(DataFile::path).toList(),
                set.getSegments().size(),
                set.getSegments().stream()
                    .filter(segment -> segment.getOrigin() != null)
                    .map(segment -> describeSegment(segment, codecs))
                    .toList());
        if (budget.tryAdmitSet(stored)) {
          sets.add(stored);
        }
      }
    }
    // Dictionaries only grow, so copies taken after the list of blocks have all their codes.
    List<Column> columnsInUse = table.getColumnUsage().getColumnsInUse(table.getClock().millis());
    List<Column> columns = table.getSchema().columns();
    Map<Column, List<StoredDictionary>> dictionariesByColumn = new HashMap<>();
    // The columns in use are charged to the budget first.
    for (Column column : Iterables.concat(columnsInUse, columns)) {
      dictionariesByColumn.computeIfAbsent(
          column,
          _ ->
              budget.admitDictionaries(
                  codecs.findCodec(column).map(TableManifest::copyDictionaries).orElse(List.of())));
    }
    return new TableManifest(
        table.getLatest().getDefinition().tableId(),
        erasedVersion,
        sets,
        columns.stream()
            .map(
                column ->
                    new StoredColumn(
                        column,
                        columnsInUse.contains(column),
                        dictionariesByColumn.getOrDefault(column, List.of())))
            .toList());
  }

  /** Returns a copy without the sets and dictionaries that exceed {@code budget}. */
  TableManifest limitSize(ManifestBudget budget) {
    return new TableManifest(
        tableId,
        erasedVersion,
        sets.stream().filter(budget::tryAdmitSet).toList(),
        columns.stream()
            .map(
                stored ->
                    new StoredColumn(
                        stored.column,
                        stored.isInUse,
                        budget.admitDictionaries(stored.dictionaries)))
            .toList());
  }

  List<Column> listColumns() {
    return columns.stream().map(StoredColumn::column).toList();
  }

  Stream<String> listFileNames() {
    return sets.stream()
        .flatMap(set -> set.segments.stream())
        .flatMap(
            segment ->
                Stream.concat(
                    segment.structures.values().stream(), segment.columns.values().stream()))
        .map(StoredBlock::fileName);
  }

  /** Restores the sets whose files are all in the latest snapshot of the new {@code table}. */
  void restoreTable(TableCache table) {
    Map<Integer, DataType> typeByFieldId =
        table.getSchema().columns().stream()
            .collect(Collectors.toMap(Column::fieldId, Column::type));
    if (!columns.stream()
        .allMatch(
            stored -> stored.column.type().equals(typeByFieldId.get(stored.column.fieldId())))) {
      return;
    }
    Set<Integer> codedFieldIds = new HashSet<>();
    for (StoredColumn stored : columns) {
      if (stored.dictionaries.isEmpty()) {
        continue;
      }
      ColumnCodec codec = table.getCurrentCodecs().getCodec(stored.column);
      List<ValueDictionary> dictionaries = codec.listDictionaries();
      if (table.getLatest().getErasureVersion() <= erasedVersion
          && stored.dictionaries.size() == dictionaries.size()
          && IntStream.range(0, dictionaries.size())
              .allMatch(
                  index -> stored.dictionaries.get(index).tryCopyTo(dictionaries.get(index)))) {
        codedFieldIds.add(codec.getFieldId());
      }
    }
    table
        .getColumnUsage()
        .addSharedColumns(
            columns.stream()
                .filter(StoredColumn::isInUse)
                .map(stored -> table.getSchema().getColumn(stored.column.fieldId()))
                .toList(),
            table.getClock().millis());
    sets.stream()
        .collect(Collectors.groupingBy(StoredSet::shard))
        .forEach(
            (shard, shardSets) -> restoreShard(table.getShard(shard), shardSets, codedFieldIds));
  }

  private static List<StoredDictionary> copyDictionaries(ColumnCodec codec) {
    return codec.listDictionaries().stream()
        .map(StoredDictionary::tryCopyFrom)
        .filter(Objects::nonNull)
        .toList();
  }

  private static StoredSegment describeSegment(Segment segment, TableCodecs.Generation codecs) {
    StoredSegment stored =
        new StoredSegment(
            segment.getPartIndex(),
            Objects.requireNonNull(segment.getOrigin()),
            new HashMap<>(),
            new HashMap<>());
    BlockCache blocks = segment.getTable().getBlocks();
    for (Structure structure : Structure.values()) {
      stored.structures.computeIfAbsent(
          structure, _ -> blocks.findStoredBlock(segment.getBlocks(), structure));
    }
    for (Column column : segment.getTable().getSchema().columns()) {
      stored.columns.computeIfAbsent(
          column.fieldId(),
          _ ->
              codecs
                  .findCodec(column)
                  .map(codec -> blocks.findStoredBlock(segment.getBlocks(), codec))
                  .orElse(null));
    }
    return stored;
  }

  private static void restoreShard(
      ShardCache shard, List<StoredSet> sets, Set<Integer> codedFieldIds) {
    TableCache table = shard.getTable();
    Map<String, DataFile> fileByPath =
        table.getLatest().findFiles(shard.getShard().buckets(), TimeRange.ALL).stream()
            .collect(Collectors.toMap(DataFile::path, file -> file));
    for (StoredSet stored : sets) {
      FileSet set =
          fileByPath.keySet().containsAll(stored.paths)
              ? shard.getFileSet(stored.paths.stream().map(fileByPath::get).toList())
              : null;
      if (set == null || set.getSegments().size() != stored.partCount) {
        continue;
      }
      for (StoredSegment part : stored.segments) {
        Segment segment = set.getSegments().get(part.partIndex);
        segment.setOrigin(part.origin);
        table.getClusterColumns().restoreColumn(part.origin.clusterColumn());
        part.structures.forEach(
            (blockKey, block) ->
                table.getBlocks().restoreBlock(segment.getBlocks(), blockKey, block));
        part.columns.forEach(
            (fieldId, block) -> {
              if (codedFieldIds.contains(fieldId) || !ColumnCodec.hasCodes(block.header())) {
                table
                    .getBlocks()
                    .restoreBlock(
                        segment.getBlocks(),
                        segment.getBlockKey(table.getSchema().getColumn(fieldId)),
                        block);
              }
            });
      }
      shard.publishSets(List.of(set));
    }
  }
}
