package io.loglake.cache;

import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.StoredBlock;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.StoredDictionary;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a later process needs to use the files of one table in the disk tier. Derived blocks and
 * level-0 rows are left out.
 *
 * @param columns all columns of the table
 */
record TableManifest(long tableId, List<StoredSet> sets, List<StoredColumn> columns) {
  record StoredColumn(Column column, boolean isInUse, List<StoredDictionary> dictionaries) {
    /** A full dictionary is not restored, because its values may have expired since. */
    boolean canRestoreBlock(StoredBlock block) {
      return IntStream.range(0, dictionaries.size())
          .noneMatch(
              index -> dictionaries.get(index).isFull() && ColumnCodec.hasCodes(block, index));
    }
  }

  record StoredSet(Shard shard, List<String> paths, int partCount, List<StoredSegment> segments) {}

  record StoredSegment(
      int partIndex,
      Segment.Origin origin,
      Map<Structure, StoredBlock> structures,
      Map<Integer, StoredBlock> columns) {}

  static TableManifest describeTable(TableCache table) {
    List<StoredSet> sets = new ArrayList<>();
    for (ShardCache shard : table.shards.values()) {
      for (FileSet set : shard.listCompactedSets()) {
        sets.add(
            new StoredSet(
                shard.shard,
                set.files.stream().map(DataFile::path).toList(),
                set.segments.size(),
                set.segments.stream()
                    .filter(segment -> segment.origin != null)
                    .map(TableManifest::describeSegment)
                    .toList()));
      }
    }
    // Dictionaries only grow, so copies taken after the list of blocks have all their codes.
    List<Column> columnsInUse = table.columnUsage.getColumnsInUse(table.clock.millis());
    return new TableManifest(
        table.latest.getDefinition().tableId(),
        sets,
        table.getSchema().columns().stream()
            .map(
                column ->
                    new StoredColumn(
                        column,
                        columnsInUse.contains(column),
                        table.getCodec(column).listDictionaries().stream()
                            .map(StoredDictionary::copyFrom)
                            .toList()))
            .toList());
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
    for (StoredColumn stored : columns) {
      List<ValueDictionary> dictionaries = table.getCodec(stored.column).listDictionaries();
      if (!IntStream.range(0, dictionaries.size())
          .filter(index -> !stored.dictionaries.get(index).isFull())
          .allMatch(index -> stored.dictionaries.get(index).tryCopyTo(dictionaries.get(index)))) {
        return;
      }
    }
    table.columnUsage.addSharedColumns(
        columns.stream()
            .filter(StoredColumn::isInUse)
            .map(stored -> table.getSchema().getColumn(stored.column.fieldId()))
            .toList(),
        table.clock.millis());
    sets.stream()
        .collect(Collectors.groupingBy(StoredSet::shard))
        .forEach((shard, shardSets) -> restoreShard(table.getShard(shard), shardSets));
  }

  private static StoredSegment describeSegment(Segment segment) {
    StoredSegment stored =
        new StoredSegment(
            segment.partIndex,
            Objects.requireNonNull(segment.origin),
            new HashMap<>(),
            new HashMap<>());
    for (Object name : segment.listBlockNames(segment.table.getSchema().columns())) {
      StoredBlock block = segment.table.blocks.findStoredBlock(segment.blocks, name);
      if (block != null && name instanceof Structure structure) {
        stored.structures.put(structure, block);
      } else if (block != null) {
        stored.columns.put((Integer) name, block);
      }
    }
    return stored;
  }

  private void restoreShard(ShardCache shard, List<StoredSet> sets) {
    TableCache table = shard.table;
    Map<String, DataFile> fileByPath =
        table.latest.findFiles(shard.shard.buckets(), TimeRange.ALL).stream()
            .collect(Collectors.toMap(DataFile::path, file -> file));
    for (StoredSet stored : sets) {
      FileSet set =
          fileByPath.keySet().containsAll(stored.paths)
              ? shard.getFileSet(stored.paths.stream().map(fileByPath::get).toList())
              : null;
      if (set == null || set.segments.size() != stored.partCount) {
        continue;
      }
      for (StoredSegment part : stored.segments) {
        Segment segment = set.segments.get(part.partIndex);
        segment.origin = part.origin;
        table.clusterColumns.restoreColumn(part.origin.clusterColumn());
        part.structures.forEach(
            (name, block) -> table.blocks.restoreBlock(segment.blocks, name, block));
        for (StoredColumn column : columns) {
          StoredBlock block = part.columns.get(column.column.fieldId());
          if (block != null && column.canRestoreBlock(block)) {
            table.blocks.restoreBlock(segment.blocks, column.column.fieldId(), block);
          }
        }
      }
      shard.publishSets(List.of(set));
    }
  }
}
