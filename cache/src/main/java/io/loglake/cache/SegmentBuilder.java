package io.loglake.cache;

import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      Runs runs = new Runs(Objects.requireNonNull(blocks.get(Structure.RUNS)));
      int[] positions =
          SourceRows.decode(
              Objects.requireNonNull(blocks.get(Structure.SOURCE_ROWS)), runs, runs.getAllRows());
      encodeColumns(
          missing,
          fetchColumns(missing, origin.fileRows(), priority),
          positions,
          runs.copyStarts());
      return;
    }
    Column clusterColumn =
        origin != null
            ? origin.clusterColumn()
            : table.clusterColumns.findColumn(schema, segment.files);
    List<List<RowRange>> fileRows = origin != null ? origin.fileRows() : findFileRows(priority);
    if (clusterColumn != null && !missing.contains(clusterColumn)) {
      missing.add(clusterColumn);
    }
    List<Column> fetched = new ArrayList<>(missing);
    fetched.addAll(
        List.of(schema.getColumn(schema.bucketFieldId()), schema.getColumn(schema.timeFieldId())));
    Function<Column, List<ColumnVector>> input = fetchColumns(fetched, fileRows, priority);
    int[] sourceRows =
        IntStream.range(0, fileRows.stream().mapToInt(RowRange::countRows).sum()).toArray();
    RowOrder order = encodeStructure(input, sourceRows, fileRows, clusterColumn);
    encodeColumns(missing, input, order.positions(), order.runStarts());
  }

  /** Builds a new segment from {@code inputs}, whose files are this segment's files in order. */
  void mergeSegments(List<SegmentReader> inputs, List<Column> columns) {
    List<RowRanges> inputRows =
        inputs.stream().map(reader -> reader.getRuns().getAllRows()).toList();
    int[] sourceRows = new int[inputRows.stream().mapToInt(RowRanges::getRowCount).sum()];
    List<List<RowRange>> fileRows = new ArrayList<>();
    for (int index = 0, position = 0; index < inputs.size(); index++) {
      int firstSourceRow = fileRows.stream().mapToInt(RowRange::countRows).sum();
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
    Column clusterColumn = table.clusterColumns.findColumn(schema, List.of());
    RowOrder order = encodeStructure(input, sourceRows, fileRows, clusterColumn);
    encodeColumns(
        Stream.concat(columns.stream(), Stream.ofNullable(clusterColumn))
            .distinct()
            .filter(column -> segment.getBlockName(column) instanceof Integer)
            .toList(),
        input,
        order.positions(),
        order.runStarts());
  }

  private RowOrder encodeStructure(
      Function<Column, List<ColumnVector>> input,
      int[] sourceRows,
      List<List<RowRange>> fileRows,
      @Nullable Column clusterColumn) {
    Column keyColumn = schema.getColumn(schema.bucketFieldId());
    ColumnVector keys =
        KeyOrder.flattenKeys(VectorParts.concatenate(keyColumn.type(), input.apply(keyColumn)));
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
      System.arraycopy(ClusterColumns.hashValues(part), 0, result, start, part.size());
      start += part.size();
    }
    return result;
  }

  private void encodeColumns(
      List<Column> columns,
      Function<Column, List<ColumnVector>> input,
      int[] positions,
      int[] runStarts) {
    for (Column column : columns) {
      insertBlock(
          column.fieldId(),
          table.getCodec(column).encodeColumn(input.apply(column), positions, runStarts));
    }
  }

  private List<List<RowRange>> findFileRows(ReadPriority priority) {
    Shard shard = segment.shard;
    List<CompletableFuture<List<RowRange>>> requests =
        segment.files.stream()
            .map(
                file ->
                    table
                        .readers
                        .openReader(file, priority)
                        .thenCompose(
                            reader ->
                                reader.findRowsByPageTimes(
                                    shard.buckets(),
                                    times -> overlapsStripe(shard, times),
                                    priority)))
            .toList();
    return requests.stream().map(request -> selectPart(Futures.await(request))).toList();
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

  /** Fetches compressed pages and returns a function that decodes one column of every file. */
  private Function<Column, List<ColumnVector>> fetchColumns(
      List<Column> columns, List<List<RowRange>> fileRows, ReadPriority priority) {
    List<FetchedRows> parts =
        Futures.await(SourceRows.fetchRows(segment, columns, fileRows, priority));
    fetchedBytes += parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum();
    return column ->
        parts.stream().map(part -> part.decodeColumn(columns.indexOf(column))).toList();
  }

  private boolean tryAcquire(Object name) {
    return blocks.computeIfAbsent(name, _ -> table.blocks.tryAcquire(segment.blocks, name)) != null;
  }

  private void insertBlock(Object name, Block block) {
    if (blocks.putIfAbsent(name, block) == null) {
      table.blocks.insertBlock(segment.blocks, name, block, score);
    } else {
      block.release();
    }
  }
}
