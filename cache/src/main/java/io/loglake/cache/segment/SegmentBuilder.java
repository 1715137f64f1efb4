package io.loglake.cache.segment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.block.BlockKey.Structure;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.CodeColumnEncoder;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.RowMapping;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.derived.DerivationFailedException;
import io.loglake.cache.derived.DerivedColumn;
import io.loglake.cache.derived.DerivedColumns;
import io.loglake.cache.order.RowOrder;
import io.loglake.cache.source.FileReaders;
import io.loglake.cache.source.PageDecoder;
import io.loglake.cache.stored.StoredField;
import io.loglake.cache.stored.StoredRows;
import io.loglake.cache.stored.Waiter;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.DensePage;
import io.loglake.format.FetchSize;
import io.loglake.format.FetchedRows;
import io.loglake.format.MatchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds blocks of one segment on the calling thread, from its files or from smaller segments. */
public final class SegmentBuilder {
  private static final int MERGE_PART_BYTES = 1 << 20;

  /** The codes of this many columns fit the heap that a build reserves. */
  private static final int MAX_CONCURRENT_COLUMNS = 5;

  /**
   * A build fetches its columns in groups whose uncached dictionaries, and pages beyond the build's
   * reservation, have at most this size.
   */
  private static final long MAX_GROUP_BYTES = 8 << 20;

  private final Segment segment;
  private final SegmentTable table;
  private final TableSchema schema;
  private final Map<BlockKey, Block> blocks;
  private final float score;

  /** Blocks that are built again only as a by-product, which is no request for them. */
  private final Set<BlockKey> uncountedKeys = new HashSet<>();

  private final TableCodecs.Generation codecs;

  /** The block that the request is for. Its codec may be of an earlier generation. */
  private BlockKey requiredKey = Structure.RUNS;

  private long fetchedBytes;

  /** Whether the pages of the current group, which then has one column, exceed its limit. */
  private boolean fetchesWindows;

  /** The rows of one file or segment, in the order of bucket and key. */
  private record Source(int rowCount, Function<Column, Iterable<DensePage>> parts) {}

  /** {@code blocks} receives every block that the builder references; the caller releases them. */
  SegmentBuilder(Segment segment, Map<BlockKey, Block> blocks, float score) {
    this.segment = segment;
    this.blocks = blocks;
    this.score = score;
    table = segment.table;
    schema = table.getSchema();
    codecs = table.getCurrentCodecs();
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Acquires {@code requiredKey}, and builds it and the missing {@code columns} if necessary. */
  public void loadFromFiles(BlockKey requiredKey, List<Column> columns, ReadPriority priority) {
    this.requiredKey = requiredKey;
    boolean hasRequired = tryAcquire(requiredKey);
    for (Column column : columns) {
      if (getBlockKey(column) instanceof ColumnCodec codec && !segment.blocks.contains(codec)) {
        WideColumns.sampleWidth(segment, column, codec, Futures::await);
      }
    }
    List<Column> missing = new ArrayList<>(listMissingColumns(columns));
    if (hasRequired && missing.isEmpty()) {
      return;
    }
    if (segment.isStored()) {
      loadStoredSegment(columns, missing, priority);
      return;
    }
    Segment.Origin origin = segment.origin;
    if (origin != null
        && (hasRequired || requiredKey != Structure.KEYS)
        && tryAcquire(Structure.RUNS)
        && tryAcquire(Structure.SOURCE_ROWS)) {
      boolean needsTimes = !hasRequired && requiredKey == Structure.TIMES;
      loadInGroups(
          missing,
          List.of(),
          origin.fileRows(),
          priority,
          group -> loadInKnownOrder(group, needsTimes, origin, priority));
      return;
    }
    Column clusterColumn =
        origin != null
            ? origin.clusterColumn()
            : segment.isPartial()
                ? null
                : table.getClusterColumns().findColumn(table.getLatest(), segment);
    List<List<RowRange>> fileRows = origin != null ? origin.fileRows() : findFileRows();
    // A merge sorts by the cached cluster column, and only small segments are likely to be merged.
    if (clusterColumn != null
        && !missing.contains(clusterColumn)
        && (segment.isRecent() || table.getBlocks().hasFreeMemory())
        && segment.getEstimatedRowCount() < table.getSegmentRows() / 2) {
      missing.add(clusterColumn);
    }
    if (origin != null) {
      uncountedKeys.addAll(
          segment.listBlockKeys(
              clusterColumn == null || columns.contains(clusterColumn)
                  ? List.of()
                  : List.of(clusterColumn)));
      uncountedKeys.removeAll(List.of(requiredKey, Structure.RUNS, Structure.SOURCE_ROWS));
    }
    List<Column> sortColumns =
        new ArrayList<>(
            List.of(
                schema.getColumn(schema.bucketFieldId()), schema.getColumn(schema.timeFieldId())));
    Optional.ofNullable(clusterColumn).ifPresent(sortColumns::add);
    loadInGroups(
        missing,
        sortColumns,
        fileRows,
        priority,
        group -> {
          List<Column> fetched = Stream.concat(group.stream(), sortColumns.stream()).toList();
          encodeSegment(
              group, fetchColumns(fetched, fileRows, priority), null, fileRows, clusterColumn);
        });
  }

  /**
   * As {@link #loadFromFiles} for a scan, if the stored segment has all that is missing. Otherwise
   * builds nothing and returns false.
   */
  boolean tryLoadWithoutPages(BlockKey requiredKey, List<Column> columns, Waiter waiter) {
    this.requiredKey = requiredKey;
    List<Column> missing = listMissingColumns(columns);
    readStoredRows(
        ReadPriority.SCAN,
        waiter,
        rows -> {
          Map<ColumnCodec, StoredField> fieldByCodec = selectStoredColumns(rows, missing);
          if (fieldByCodec.size() == missing.size()) {
            copyStoredBlocks(
                rows, selectStructures(columns, false, ReadPriority.SCAN), fieldByCodec, waiter);
          }
        });
    return blocks.containsKey(requiredKey);
  }

  private List<Column> listMissingColumns(List<Column> columns) {
    return columns.stream()
        .distinct()
        .filter(
            column ->
                getBlockKey(column) instanceof BlockKey.ColumnValues blockKey
                    && (blockKey.equals(requiredKey)
                        ? !blocks.containsKey(blockKey)
                        : !segment.blocks.contains(blockKey)
                            && (segment.isPartial() || !blockKey.isWide())))
        .toList();
  }

  /** Loads those of the {@code missing} columns that the stored segment lacks from pages. */
  private void loadStoredSegment(
      List<Column> columns, List<Column> missing, ReadPriority priority) {
    readStoredRows(
        priority,
        Futures::await,
        rows -> {
          Map<ColumnCodec, StoredField> fieldByCodec = selectStoredColumns(rows, missing);
          copyStoredBlocks(
              rows,
              selectStructures(columns, fieldByCodec.size() < missing.size(), priority),
              fieldByCodec,
              Futures::await);
        });
    List<Column> remaining =
        missing.stream().filter(column -> !blocks.containsKey(getBlockKey(column))).toList();
    if (!remaining.isEmpty()) {
      Segment.Origin origin = Objects.requireNonNull(segment.origin);
      loadInGroups(
          remaining,
          List.of(),
          origin.fileRows(),
          priority,
          group -> loadInKnownOrder(group, false, origin, priority));
    }
  }

  private void readStoredRows(ReadPriority priority, Waiter waiter, Consumer<StoredRows> action) {
    boolean isRecovered =
        waiter
            .await(table.getReaders().openSegment(segment.files.getFirst()))
            .readRows(
                schema, segment.shard, segment.partIndex, segment.partCount, priority, action);
    if (isRecovered) {
      table.getLoader().recordRecoveredLoad();
    }
  }

  private Map<ColumnCodec, StoredField> selectStoredColumns(StoredRows rows, List<Column> missing) {
    Map<ColumnCodec, StoredField> fieldByCodec = new LinkedHashMap<>();
    rows.fetchDictionaries(
        missing.stream().map(this::findStoredField).filter(Objects::nonNull).toList());
    for (Column column : missing) {
      ColumnCodec codec = (ColumnCodec) getBlockKey(column);
      if (findStoredField(column) instanceof StoredField field
          && rows.trySelectColumn(field, codec.getDictionary())) {
        fieldByCodec.put(codec, field);
      }
    }
    return fieldByCodec;
  }

  private void copyStoredBlocks(
      StoredRows rows,
      Set<Structure> structures,
      Map<ColumnCodec, StoredField> fieldByCodec,
      Waiter waiter) {
    fetchedBytes += rows.fetchSlices(structures, waiter);
    for (Structure structure : structures) {
      insertBlock(
          structure,
          switch (structure) {
            case RUNS -> {
              Block runs = rows.buildRuns();
              segment.setOrigin(List.of(rows.listFileRows()), null, new Runs(runs));
              yield runs;
            }
            case TIMES ->
                rows.buildTimes(new Runs(Objects.requireNonNull(blocks.get(Structure.RUNS))));
            case KEYS -> rows.buildKeys();
            case SOURCE_ROWS -> rows.buildPositions();
          });
    }
    fieldByCodec.forEach(
        (codec, field) -> {
          segment.storedFieldIds.add(codec.getFieldId());
          insertBlock(codec, rows.buildColumn(field));
        });
  }

  /**
   * Returns the structure to build from a stored segment, with the runs first, and acquires the
   * part that the load reads. Many scans need no times although they have a time range, and most
   * need no positions, so a scan gets those only on request. So does a load without a score, whose
   * blocks are evicted first. Integer keys cost less than a second request.
   */
  private Set<Structure> selectStructures(
      List<Column> columns, boolean readsPages, ReadPriority priority) {
    Column keyColumn = schema.getColumn(schema.bucketFieldId());
    Set<Structure> structures = EnumSet.noneOf(Structure.class);
    for (Structure structure : Structure.values()) {
      boolean isRead =
          structure == requiredKey
              || structure == Structure.RUNS
              || (structure == Structure.SOURCE_ROWS && readsPages);
      boolean isExpected =
          priority == ReadPriority.SCAN
              ? structure == Structure.KEYS
                  && (keyColumn.type().isLongBacked() || columns.contains(keyColumn))
              : structure == Structure.KEYS || score > 0;
      if (isRead ? !tryAcquire(structure) : isExpected && !segment.blocks.contains(structure)) {
        structures.add(structure);
      }
    }
    return structures;
  }

  private @Nullable StoredField findStoredField(Column column) {
    if (!DerivedColumns.isDerived(column)) {
      return new StoredField(column.fieldId(), null);
    }
    DerivedColumn derived = table.getDerivedColumns().getState(column);
    return derived.findMapKey() instanceof String key
        ? new StoredField(derived.getInputs().getFirst().fieldId(), key)
        : null;
  }

  /**
   * Passes the first group of {@code columns} to {@code firstLoad}, which also fetches {@code
   * sortColumns} and leaves the row order in {@link #blocks}. Then loads the other groups.
   */
  private void loadInGroups(
      List<Column> columns,
      List<Column> sortColumns,
      List<List<RowRange>> fileRows,
      ReadPriority priority,
      Consumer<List<Column>> firstLoad) {
    List<Column> fetched = Stream.concat(columns.stream(), sortColumns.stream()).toList();
    FetchSize size =
        Futures.await(
            SourceRows.measureRows(
                segment, table.getDerivedColumns().listStoredColumns(fetched), fileRows, priority));
    long excessPageBytes = Math.max(0, size.pageBytes() - SegmentLoader.getReservedBytes(segment));
    if (size.dictionaryBytes() + excessPageBytes <= MAX_GROUP_BYTES || columns.size() <= 1) {
      fetchesWindows = excessPageBytes > MAX_GROUP_BYTES;
      table
          .getLoader()
          .getMemory()
          .runFetch(
              SegmentLoader.isSmall(segment),
              size.dictionaryBytes() + (fetchesWindows ? 0 : excessPageBytes),
              () -> firstLoad.accept(columns));
      return;
    }
    int middle = columns.size() / 2;
    loadInGroups(columns.subList(0, middle), sortColumns, fileRows, priority, firstLoad);
    loadInGroups(
        columns.subList(middle, columns.size()),
        List.of(),
        fileRows,
        priority,
        group -> loadInKnownOrder(group, false, Objects.requireNonNull(segment.origin), priority));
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
    RowMapping rows =
        new RowMapping(
            runs, new RowExtents(Objects.requireNonNull(blocks.get(Structure.SOURCE_ROWS))));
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
  public void mergeSegments(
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
                        column -> readParts(inputs.get(index), column, inputRows.get(index))))
            .toList();
    encodeSegment(
        Stream.concat(columns.stream(), Stream.ofNullable(clusterColumn))
            .distinct()
            .filter(column -> getBlockKey(column) instanceof BlockKey.ColumnValues)
            .toList(),
        sources,
        sourceRows,
        fileRows,
        clusterColumn);
  }

  /**
   * Reads in parts, so that the heap never holds all bytes of text or maps. All columns have the
   * same part bounds, because the sort reads keys, times and cluster values together.
   */
  private static Iterable<DensePage> readParts(SegmentReader input, Column column, RowRanges rows) {
    CachedColumn values = input.getColumn(column);
    return Lists.transform(
        rows.splitByRowCount(MERGE_PART_BYTES / Math.max(Long.BYTES, input.getWidestColumnBytes())),
        part -> DensePage.of(values.readValues(part)));
  }

  /**
   * Sorts the rows of {@code sources}, and encodes the structure and {@code columns}.
   *
   * @param sourceRows the index of each position among {@code fileRows}; null if they are equal
   */
  private void encodeSegment(
      List<Column> columns,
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
    Block positions;
    Runs runs;
    try (RowOrder order = RowOrder.sortRows(inputs, sourceRows, keyColumn.type(), segment.shard)) {
      Block runBlock = order.buildRuns();
      segment.setOrigin(fileRows, clusterColumn, new Runs(runBlock));
      insertBlock(Structure.RUNS, runBlock);
      insertBlock(Structure.TIMES, order.buildTimes());
      insertBlock(Structure.KEYS, order.buildKeys());
      runs = new Runs(Objects.requireNonNull(blocks.get(Structure.RUNS)));
      positions = order.buildPositions();
    }
    try {
      RowMapping rows = new RowMapping(runs, new RowExtents(positions));
      if (sourceRows != null) {
        insertBlock(Structure.SOURCE_ROWS, rows.translatePositions(sourceRows));
      } else if (positions.tryRetain()) {
        insertBlock(Structure.SOURCE_ROWS, positions);
      }
      encodeColumns(columns, sources, rows);
    } finally {
      positions.release();
    }
  }

  /** Skips a derived column that fails, unless its block is {@code requiredKey}. */
  private void encodeColumns(List<Column> columns, List<Source> sources, RowMapping rows) {
    int rowCount = sources.stream().mapToInt(Source::rowCount).sum();
    List<Column> remaining = new ArrayList<>(columns);
    for (List<Column> siblings : table.getDerivedColumns().groupPartsOfOneInput(columns)) {
      Lists.partition(siblings, MAX_CONCURRENT_COLUMNS)
          .forEach(group -> remaining.removeAll(encodeInOnePass(group, sources, rowCount, rows)));
    }
    for (Column column : remaining) {
      try {
        insertBlock(
            getBlockKey(column),
            ((ColumnCodec) getBlockKey(column))
                .encodeDenseParts(concatenateParts(sources, column), rowCount, rows));
      } catch (DerivationFailedException failure) {
        if (requiredKey.equals(getBlockKey(column))) {
          throw failure;
        }
      }
    }
  }

  /** Encodes {@code columns} page by page in turn, and returns those that have got codes. */
  private List<Column> encodeInOnePass(
      List<Column> columns, List<Source> sources, int rowCount, RowMapping rows) {
    List<ColumnCodec> columnCodecs =
        columns.stream().map(column -> (ColumnCodec) getBlockKey(column)).toList();
    List<CodeColumnEncoder> encoders = new ArrayList<>();
    List<Iterator<DensePage>> parts =
        columns.stream().map(column -> concatenateParts(sources, column).iterator()).toList();
    try {
      columnCodecs.forEach(
          codec -> encoders.add(new CodeColumnEncoder(codec.getDictionary(), rowCount)));
      while (parts.getFirst().hasNext()) {
        for (int index = 0; index < columns.size(); index++) {
          encoders.get(index).addPart(parts.get(index).next());
        }
      }
      List<Column> encoded = new ArrayList<>();
      for (int index = 0; index < columns.size(); index++) {
        Block block = encoders.get(index).tryBuildBlock(rows);
        if (block != null) {
          insertBlock(columnCodecs.get(index), block);
          encoded.add(columns.get(index));
        }
      }
      return encoded;
    } finally {
      encoders.forEach(CodeColumnEncoder::close);
    }
  }

  private static Iterable<DensePage> concatenateParts(List<Source> sources, Column column) {
    return Iterables.concat(Lists.transform(sources, source -> source.parts.apply(column)));
  }

  private List<List<RowRange>> findFileRows() {
    if (!segment.getMatchedRows().isEmpty()) {
      return segment.getMatchedRows().stream().map(MatchedRows::getRows).toList();
    }
    List<CompletableFuture<List<RowRange>>> requests =
        segment.files.stream()
            .map(file -> table.getReaders().openReader(file).thenCompose(this::findRows))
            .toList();
    List<RowRange> pages = findWidePages();
    return requests.stream().map(request -> selectPart(Futures.await(request), pages)).toList();
  }

  /** Returns the shard's pages if the segment is a part of a file with wide rows, or else none. */
  private List<RowRange> findWidePages() {
    DataFile file = segment.files.getFirst();
    return segment.partCount > 1 && RowWeights.computeRowWeight(file) > 1
        ? Futures.await(SourceRows.findPages(segment, file))
        : List.of();
  }

  private CompletableFuture<List<RowRange>> findRows(DataFileReader reader) {
    ReadPriority priority = FileReaders.INDEX_PRIORITY;
    ColumnVector keys = segment.keys;
    return keys == null
        ? reader.findRowsByPageTimes(
            segment.shard.buckets(), segment.shard::overlapsTimes, priority)
        : FileReaders.uniteRows(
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
    return SourceRows.sliceRows(
        ranges,
        findPartStart(rowCounts, segment.partIndex),
        findPartStart(rowCounts, segment.partIndex + 1));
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
    PageDecoder decoder = new PageDecoder(table.getDerivedColumns(), columns);
    if (fetchesWindows) {
      return IntStream.range(0, fileRows.size())
          .filter(file -> !fileRows.get(file).isEmpty())
          .mapToObj(
              file ->
                  new Source(
                      RowRange.countRows(fileRows.get(file)),
                      new PageWindows(
                              segment,
                              file,
                              fileRows.get(file),
                              decoder.getStoredColumns(),
                              priority,
                              bytes -> fetchedBytes += bytes)
                          ::decodeDensePages))
          .toList();
    }
    if (segment.keys == null
        && segment.files.getFirst().level() == 0
        && table.getOwnedShards().contains(segment.shard)) {
      List<BucketRange> slice = table.listOwnedBuckets();
      segment.files.stream()
          .map(
              file ->
                  table
                      .getReaders()
                      .prefetchSlice(file, slice, decoder.getStoredColumns(), priority))
          .toList()
          .forEach(Futures::await);
    }
    List<FetchedRows> parts =
        Futures.await(
            SourceRows.fetchRows(segment, decoder.getStoredColumns(), fileRows, priority));
    fetchedBytes += parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum();
    return parts.stream()
        .map(
            part -> {
              List<FetchedRows> pages = SourceRows.splitByPage(part);
              return new Source(
                  part.getRowCount(), column -> decoder.decodeDensePages(pages, column));
            })
        .toList();
  }

  private BlockKey getBlockKey(Column column) {
    return requiredKey instanceof ColumnCodec codec && codec.getFieldId() == column.fieldId()
        ? codec
        : segment.getBlockKey(column, codecs);
  }

  private boolean tryAcquire(BlockKey blockKey) {
    // Several requests of one scan can get here, so only a use of the row order counts.
    return blocks.computeIfAbsent(
            blockKey,
            _ ->
                table
                    .getBlocks()
                    .tryAcquire(
                        segment.blocks, blockKey, blockKey == Structure.SOURCE_ROWS ? 1 : 0))
        != null;
  }

  private void insertBlock(BlockKey blockKey, Block block) {
    if (blocks.putIfAbsent(blockKey, block) == null) {
      table
          .getBlocks()
          .insertBlock(
              segment.blocks, blockKey, block, uncountedKeys.contains(blockKey) ? 0 : score);
    } else {
      block.release();
    }
  }
}
