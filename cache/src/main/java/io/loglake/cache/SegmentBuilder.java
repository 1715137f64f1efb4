package io.loglake.cache;

import com.google.common.collect.Lists;
import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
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
        && (hasRequired || requiredName instanceof Integer)
        && tryAcquire(Structure.RUNS)
        && tryAcquire(Structure.SOURCE_ROWS)) {
      Function<Column, List<ColumnVector>> input =
          fetchColumns(missing, origin.fileRows(), priority);
      Runs runs = new Runs(Objects.requireNonNull(blocks.get(Structure.RUNS)));
      int[] positions =
          SourceRows.decodeAll(Objects.requireNonNull(blocks.get(Structure.SOURCE_ROWS)), runs);
      encodeColumns(missing, input, countRows(origin.fileRows()), positions, runs.copyStarts());
      return;
    }
    Column clusterColumn =
        origin != null
            ? origin.clusterColumn()
            : segment.keys != null ? null : table.clusterColumns.findColumn(schema, segment.files);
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
    Function<Column, List<ColumnVector>> input = fetchColumns(fetched, fileRows, priority);
    int[] sourceRows = new int[countRows(fileRows)];
    Arrays.setAll(sourceRows, row -> row);
    RowOrder order = encodeStructure(input, sourceRows, fileRows, clusterColumn);
    encodeColumns(missing, input, sourceRows.length, order.positions(), order.runStarts());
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
    Function<Column, List<ColumnVector>> input =
        column ->
            IntStream.range(0, inputs.size())
                .mapToObj(
                    index -> inputs.get(index).getColumn(column).readValues(inputRows.get(index)))
                .toList();

    RowOrder order = encodeStructure(input, sourceRows, fileRows, clusterColumn);
    encodeColumns(
        Stream.concat(columns.stream(), Stream.ofNullable(clusterColumn))
            .distinct()
            .filter(column -> segment.getBlockName(column) instanceof Integer)
            .toList(),
        input,
        sourceRows.length,
        order.positions(),
        order.runStarts());
  }

  private RowOrder encodeStructure(
      Function<Column, List<ColumnVector>> input,
      int[] sourceRows,
      List<List<RowRange>> fileRows,
      @Nullable Column clusterColumn) {
    Column keyColumn = schema.getColumn(schema.bucketFieldId());
    List<ColumnVector> keyParts = input.apply(keyColumn);
    ColumnVector keys =
        KeyOrder.flattenKeys(
            VectorParts.concatenate(keyColumn.type(), keyParts, sourceRows.length));
    long[] times =
        hashParts(input.apply(schema.getColumn(schema.timeFieldId())), sourceRows.length);
    long[] clusterValues =
        hashParts(
            clusterColumn == null ? List.of() : input.apply(clusterColumn), sourceRows.length);
    RowOrder order =
        RowOrder.sortRows(
            new RowOrder.Input(keys, times, clusterValues, sourceRows), segment.shard);
    int[] firstPositions = new int[order.runStarts().length - 1];
    Arrays.setAll(firstPositions, run -> order.positions()[order.runStarts()[run]]);
    Block runs = Runs.encode(order.runStarts(), order.times());
    segment.origin = new Segment.Origin(fileRows, clusterColumn, new Runs(runs).getTimes());
    insertBlock(Structure.RUNS, runs);
    insertBlock(Structure.TIMES, TimeColumn.encode(order.runStarts(), order.times()));
    insertBlock(Structure.KEYS, table.getCodec(keyColumn).encodeRunValues(keys, firstPositions));
    insertBlock(Structure.SOURCE_ROWS, SourceRows.encode(sourceRows, order));
    return order;
  }

  private static long[] hashParts(List<ColumnVector> parts, int rowCount) {
    long[] result = new long[rowCount];
    int start = 0;
    for (ColumnVector part : parts) {
      ClusterColumns.hashValues(part, result, start);
      start += part.size();
    }
    return result;
  }

  private void encodeColumns(
      List<Column> columns,
      Function<Column, List<ColumnVector>> input,
      int inputRowCount,
      int[] positions,
      int[] runStarts) {
    for (Column column : columns) {
      insertBlock(
          column.fieldId(),
          table
              .getCodec(column)
              .encodeColumn(input.apply(column), inputRowCount, positions, runStarts));
    }
  }

  private List<List<RowRange>> findFileRows() {
    List<CompletableFuture<List<RowRange>>> requests =
        segment.files.stream()
            .map(file -> table.readers.openReader(file).thenCompose(this::findRows))
            .toList();
    return requests.stream().map(request -> selectPart(Futures.await(request))).toList();
  }

  private CompletableFuture<List<RowRange>> findRows(DataFileReader reader) {
    ReadPriority priority = FileReaders.INDEX_PRIORITY;
    ColumnVector keys = segment.keys;
    return keys == null
        ? reader.findRowsByPageTimes(
            segment.shard.buckets(), times -> overlapsStripe(segment.shard, times), priority)
        : SourceRows.uniteRows(
            IntStream.range(0, keys.size())
                .mapToObj(position -> reader.findKeyRows(keys, position, TimeRange.ALL, priority))
                .toList());
  }

  private static boolean overlapsStripe(Shard shard, TimeRange times) {
    long first = Math.floorDiv(times.minMillis(), Shard.STRIPE_MILLIS);
    long last = Math.floorDiv(times.maxMillis(), Shard.STRIPE_MILLIS);
    return Math.floorMod(shard.stripeIndex() - first, shard.stripeCount()) <= last - first;
  }

  private List<RowRange> selectPart(List<RowRange> ranges) {
    long rowCount = RowRange.countRows(ranges);
    int from = (int) (rowCount * segment.partIndex / segment.partCount);
    int to = (int) (rowCount * (segment.partIndex + 1) / segment.partCount);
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
   * Fetches compressed pages and returns a function to lists that decode a column page by page, so
   * that each page is consumed from the CPU cache.
   */
  private Function<Column, List<ColumnVector>> fetchColumns(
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
    List<FetchedRows> pages =
        parts.stream()
            .flatMap(
                part -> part.getFetchedBytes() == 0 ? Stream.of(part) : part.splitByPage().stream())
            .toList();
    return column -> Lists.transform(pages, page -> page.decodeColumn(columns.indexOf(column)));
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
