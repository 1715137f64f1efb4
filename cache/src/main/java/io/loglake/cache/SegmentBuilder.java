package io.loglake.cache;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowMapping;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds blocks of one segment on the calling thread, from its files or from smaller segments. */
final class SegmentBuilder {
  private final Segment segment;
  private final TableCache table;
  private final TableSchema schema;
  private final Map<Object, Block> blocks;
  private final float score;

  /** Blocks that are built again only as a by-product, which is no request for them. */
  private final Set<Object> uncountedNames = new HashSet<>();

  private long fetchedBytes;

  /** The rows of one file or segment, in the order of bucket and key. */
  private record Source(int rowCount, Function<Column, Iterable<ColumnVector>> parts) {}

  /** {@code blocks} receives every block that the builder references; the caller releases them. */
  SegmentBuilder(Segment segment, Map<Object, Block> blocks, float score) {
    this.segment = segment;
    this.blocks = blocks;
    this.score = score;
    table = segment.table;
    schema = table.getSchema();
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Acquires {@code requiredName}, and builds it and the missing {@code columns} if necessary. */
  void loadFromFiles(Object requiredName, List<Column> columns, ReadPriority priority) {
    boolean hasRequired = tryAcquire(requiredName);
    List<Column> missing =
        new ArrayList<>(
            columns.stream()
                .distinct()
                .filter(
                    column ->
                        segment.getBlockName(column) instanceof Integer name
                            && (name.equals(requiredName)
                                ? !hasRequired
                                : !segment.blocks.contains(name)))
                .toList());
    if (hasRequired && missing.isEmpty()) {
      return;
    }
    Segment.Origin origin = segment.origin;
    if (origin != null
        && (hasRequired || requiredName != Structure.KEYS)
        && tryAcquire(Structure.RUNS)
        && tryAcquire(Structure.SOURCE_ROWS)) {
      loadInKnownOrder(missing, !hasRequired && requiredName == Structure.TIMES, origin, priority);
      return;
    }
    Column clusterColumn =
        origin != null
            ? origin.clusterColumn()
            : segment.keys != null ? null : table.clusterColumns.findColumn(table.latest, segment);
    List<List<RowRange>> fileRows = origin != null ? origin.fileRows() : findFileRows();
    if (clusterColumn != null && !missing.contains(clusterColumn)) {
      missing.add(clusterColumn);
    }
    if (origin != null) {
      uncountedNames.addAll(
          segment.listBlockNames(
              clusterColumn == null || columns.contains(clusterColumn)
                  ? List.of()
                  : List.of(clusterColumn)));
      uncountedNames.remove(requiredName);
    }
    List<Column> fetched = new ArrayList<>(missing);
    fetched.addAll(
        List.of(schema.getColumn(schema.bucketFieldId()), schema.getColumn(schema.timeFieldId())));
    List<Source> sources = fetchColumns(fetched, fileRows, priority);
    encodeColumns(missing, sources, encodeStructure(sources, null, fileRows, clusterColumn));
  }

  /** Loads {@code columns}, and the times if {@code needsTimes}, without sorting. */
  private void loadInKnownOrder(
      List<Column> columns, boolean needsTimes, Segment.Origin origin, ReadPriority priority) {
    Column timeColumn = schema.getColumn(schema.timeFieldId());
    List<Source> sources =
        fetchColumns(
            Stream.concat(columns.stream(), Stream.ofNullable(needsTimes ? timeColumn : null))
                .toList(),
            origin.fileRows(),
            priority);
    Runs runs = new Runs(Objects.requireNonNull(blocks.get(Structure.RUNS)));
    RowMapping rows = table.loader.rowMappings.getIfPresent(segment);
    if (rows == null) {
      rows = RowMapping.decode(Objects.requireNonNull(blocks.get(Structure.SOURCE_ROWS)), runs);
      table.loader.rowMappings.put(segment, rows);
    }
    if (needsTimes) {
      insertBlock(
          Structure.TIMES,
          TimeColumn.encode(
              concatenateParts(sources, timeColumn), countRows(origin.fileRows()), rows, runs));
    }
    encodeColumns(columns, sources, rows);
  }

  private static int countRows(List<List<RowRange>> fileRows) {
    return fileRows.stream().mapToInt(RowRange::countRows).sum();
  }

  /** Builds a new segment from {@code inputs}, whose files are this segment's files in order. */
  void mergeSegments(
      List<SegmentReader> inputs, List<Column> columns, @Nullable Column clusterColumn) {
    if (segment.origin != null) {
      return;
    }
    List<RowRanges> inputRows =
        inputs.stream().map(reader -> reader.getRuns().getAllRows()).toList();
    int[] sourceRows = new int[inputRows.stream().mapToInt(RowRanges::getRowCount).sum()];
    List<List<RowRange>> fileRows = new ArrayList<>();
    for (int index = 0, position = 0; index < inputs.size(); index++) {
      int firstSourceRow = countRows(fileRows);
      for (int sourceRow : inputs.get(index).readSourceRows(inputRows.get(index))) {
        sourceRows[position++] = firstSourceRow + sourceRow;
      }
      fileRows.addAll(inputs.get(index).getOrigin().fileRows());
    }
    List<Source> sources =
        IntStream.range(0, inputs.size())
            .mapToObj(
                index ->
                    new Source(
                        inputRows.get(index).getRowCount(),
                        column ->
                            List.of(
                                inputs
                                    .get(index)
                                    .getColumn(column)
                                    .readValues(inputRows.get(index)))))
            .toList();
    encodeColumns(
        Stream.concat(columns.stream(), Stream.ofNullable(clusterColumn))
            .distinct()
            .filter(column -> segment.getBlockName(column) instanceof Integer)
            .toList(),
        sources,
        encodeStructure(sources, sourceRows, fileRows, clusterColumn));
  }

  /**
   * Returns the position of each row in {@code sources}.
   *
   * @param sourceRows the index of each position among {@code fileRows}; null if they are equal
   */
  private RowMapping encodeStructure(
      List<Source> sources,
      int @Nullable [] sourceRows,
      List<List<RowRange>> fileRows,
      @Nullable Column clusterColumn) {
    Column keyColumn = schema.getColumn(schema.bucketFieldId());
    List<RowOrder.Input> inputs =
        sources.stream()
            .map(
                source ->
                    new RowOrder.Input(
                        source.rowCount,
                        source.parts.apply(keyColumn),
                        source.parts.apply(schema.getColumn(schema.timeFieldId())),
                        clusterColumn == null ? List.of() : source.parts.apply(clusterColumn)))
            .toList();
    RowOrder order = RowOrder.sortRows(inputs, sourceRows, keyColumn.type(), segment.shard);
    Block runs = order.runs.build();
    segment.origin = new Segment.Origin(fileRows, clusterColumn, new Runs(runs).getTimes());
    insertBlock(Structure.RUNS, runs);
    insertBlock(Structure.TIMES, order.times.build());
    insertBlock(
        Structure.KEYS,
        table.getCodec(keyColumn).encodeRunValues(order.keys.build(), order.runKeys.toIntArray()));
    RowMapping rows = order.positions.build();
    insertBlock(
        Structure.SOURCE_ROWS,
        (sourceRows == null ? rows : rows.translatePositions(sourceRows)).encode());
    return rows;
  }

  private void encodeColumns(List<Column> columns, List<Source> sources, RowMapping rows) {
    int rowCount = sources.stream().mapToInt(Source::rowCount).sum();
    for (Column column : columns) {
      insertBlock(
          column.fieldId(),
          table.getCodec(column).encodeColumn(concatenateParts(sources, column), rowCount, rows));
    }
  }

  private static Iterable<ColumnVector> concatenateParts(List<Source> sources, Column column) {
    return Iterables.concat(Lists.transform(sources, source -> source.parts.apply(column)));
  }

  private List<List<RowRange>> findFileRows() {
    List<CompletableFuture<List<RowRange>>> requests =
        segment.files.stream()
            .map(file -> table.readers.openReader(file).thenCompose(this::findRows))
            .toList();
    List<RowRange> pages = findWidePages();
    return requests.stream().map(request -> selectPart(Futures.await(request), pages)).toList();
  }

  /** Returns the shard's pages if the segment is a part of a file with wide rows, or else none. */
  private List<RowRange> findWidePages() {
    DataFile file = segment.files.getFirst();
    return segment.partCount > 1 && FileSet.computeRowWeight(file) > 1
        ? Futures.await(SourceRows.findPages(segment, file))
        : List.of();
  }

  private CompletableFuture<List<RowRange>> findRows(DataFileReader reader) {
    ReadPriority priority = FileReaders.INDEX_PRIORITY;
    ColumnVector keys = segment.keys;
    return keys == null
        ? reader.findRowsByPageTimes(
            segment.shard.buckets(), segment.shard::overlapsTimes, priority)
        : SourceRows.uniteRows(
            IntStream.range(0, keys.size())
                .mapToObj(position -> reader.findKeyRows(keys, position, TimeRange.ALL, priority))
                .toList());
  }

  private List<RowRange> selectPart(List<RowRange> ranges, List<RowRange> pages) {
    int[] rowCounts =
        pages.isEmpty()
            ? new int[] {RowRange.countRows(ranges)}
            : IntStream.of(SourceRows.countRowsByPage(ranges, pages))
                .filter(count -> count > 0)
                .toArray();
    int from = findPartStart(rowCounts, segment.partIndex);
    int to = findPartStart(rowCounts, segment.partIndex + 1);
    List<RowRange> part = new ArrayList<>();
    for (RowRange range : ranges) {
      int start = Math.max(0, from);
      int end = Math.min(range.getRowCount(), to);
      if (start < end) {
        part.add(new RowRange(range.start() + start, range.start() + end));
      }
      from -= range.getRowCount();
      to -= range.getRowCount();
    }
    return part;
  }

  /**
   * Returns the number of rows before a part. Rows and pages each make up half of a part's size: a
   * page has bounded text, so a run of wide rows is divided among many parts.
   */
  private int findPartStart(int[] pageRowCounts, int partIndex) {
    long rowCount = IntStream.of(pageRowCounts).sum();
    long pageWeight = rowCount / Math.max(1, pageRowCounts.length);
    long remainingWeight =
        (rowCount + pageWeight * pageRowCounts.length) * partIndex / segment.partCount;
    int start = 0;
    for (int page = 0; remainingWeight > 0; page++) {
      long weight = pageRowCounts[page] + pageWeight;
      start += (int) (pageRowCounts[page] * Math.min(remainingWeight, weight) / weight);
      remainingWeight -= weight;
    }
    return start;
  }

  /**
   * Fetches compressed pages and returns a source per file that decodes a column page by page, so
   * that each page is consumed from the CPU cache.
   */
  private List<Source> fetchColumns(
      List<Column> columns, List<List<RowRange>> fileRows, ReadPriority priority) {
    if (segment.keys == null
        && segment.files.getFirst().level() == 0
        && table.ownedShards.contains(segment.shard)) {
      List<BucketRange> slice = table.listOwnedBuckets();
      segment.files.stream()
          .map(file -> table.readers.prefetchSlice(file, slice, columns, priority))
          .toList()
          .forEach(Futures::await);
    }
    List<FetchedRows> parts =
        Futures.await(SourceRows.fetchRows(segment, columns, fileRows, priority));
    fetchedBytes += parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum();
    return parts.stream()
        .map(
            part -> {
              List<FetchedRows> pages =
                  part.getFetchedBytes() == 0 ? List.of(part) : part.splitByPage();
              return new Source(
                  part.getRowCount(),
                  column -> () -> new PageIterator(pages.iterator(), columns.indexOf(column)));
            })
        .toList();
  }

  private boolean tryAcquire(Object name) {
    // Several requests of one scan can get here, so only a use of the row order counts.
    return blocks.computeIfAbsent(
            name,
            _ ->
                table.blocks.tryAcquire(
                    segment.blocks, name, name == Structure.SOURCE_ROWS ? 1 : 0))
        != null;
  }

  private void insertBlock(Object name, Block block) {
    if (blocks.putIfAbsent(name, block) == null) {
      table.blocks.insertBlock(
          segment.blocks, name, block, uncountedNames.contains(name) ? 0 : score);
    } else {
      block.release();
    }
  }
}
