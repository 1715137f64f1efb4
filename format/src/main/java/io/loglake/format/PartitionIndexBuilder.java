package io.loglake.format;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the values and the columns of a {@link PartitionIndex} within a size budget, and encodes
 * it.
 */
final class PartitionIndexBuilder {
  /** A rare value has at most one in this many of a file's rows. */
  private static final int ROWS_PER_RARE_ROW = 80;

  /** The usual size of a row number and a time, which every index has. */
  private static final int MIN_ENTRY_BYTES = 5;

  /** The share of the budget that estimated sizes may fill. */
  private static final double ESTIMATE_MARGIN = 0.9;

  private static final int MAX_ENTRY_COUNT = 1 << 20;

  /** The limit of the indexed rows' partition values, and again of their other columns. */
  private static final long MAX_DECODED_BYTES = 48 << 20;

  private static final int SAMPLE_RANGE_COUNT = 8;
  private static final int SAMPLE_RANGE_ROWS = 1024;

  /** The footer entries of a column, and the share that the page indexes add to its pages. */
  private static final int COLUMN_OVERHEAD_BYTES = 200;

  private static final double PAGE_OVERHEAD_FACTOR = 1.05;

  private final WrittenColumns columns;
  private final Column partitionColumn;
  private final int[] rowCountByBucket = new int[Buckets.BUCKET_COUNT];
  private final boolean[] isIndexedByBucket = new boolean[Buckets.BUCKET_COUNT];

  /** The indexed rows of the outer file, ascending. */
  private final IntArrayList rows = new IntArrayList();

  /** The positions in {@link #rows}, in the order of bucket and row number. */
  private int[] sortedPositions = new int[0];

  /** The bucket of NULL, and then of each entry of the column's dictionary. */
  private int[] bucketByCode = new int[0];

  PartitionIndexBuilder(WrittenColumns columns, Column partitionColumn) {
    this.columns = columns;
    this.partitionColumn = partitionColumn;
  }

  /**
   * With {@code allowsSubset}, an index of only the rarest values is built if not all rare ones
   * fit.
   */
  Optional<PartitionIndex> buildIndex(
      long budgetBytes, boolean allowsSubset, Function<EncodedFile, EmbeddedFile> appender) {
    for (int page = 0; page < columns.pages().size(); page++) {
      for (int bucket : computeBuckets(page)) {
        rowCountByBucket[bucket]++;
      }
    }
    int entryCount =
        selectBuckets(Math.min(MAX_ENTRY_COUNT, budgetBytes / MIN_ENTRY_BYTES), allowsSubset);
    while (entryCount > 0) {
      sortRows(entryCount);
      ColumnVector partitionValues = tryGatherRows(partitionColumn, MAX_DECODED_BYTES);
      if (partitionValues == null) {
        entryCount = selectBuckets(entryCount / 2, allowsSubset);
        continue;
      }
      SequencedMap<Column, ColumnVector> values =
          selectColumns(partitionValues, (long) (ESTIMATE_MARGIN * budgetBytes));
      EncodedFile encoded = encodeRows(values, sortedPositions).finishFile("partition index");
      if (encoded.content().length <= budgetBytes) {
        return Optional.of(
            new PartitionIndex(
                partitionColumn.fieldId(),
                listOmittedBuckets(),
                values.keySet().stream().skip(1).map(Column::fieldId).toList(),
                appender.apply(encoded)));
      }
      entryCount =
          selectBuckets(
              (long) (ESTIMATE_MARGIN * entryCount * budgetBytes / encoded.content().length),
              allowsSubset);
    }
    return Optional.empty();
  }

  private List<Integer> listOmittedBuckets() {
    return IntStream.range(0, Buckets.BUCKET_COUNT)
        .filter(bucket -> rowCountByBucket[bucket] > 0 && !isIndexedByBucket[bucket])
        .boxed()
        .toList();
  }

  /** Selects the rare buckets from the smallest on, and returns their row count. */
  private int selectBuckets(long maxEntryCount, boolean allowsSubset) {
    Arrays.fill(isIndexedByBucket, false);
    int maxRowCount = columns.getRowCount() / ROWS_PER_RARE_ROW;
    int[] rareBuckets =
        IntStream.range(0, Buckets.BUCKET_COUNT)
            .filter(
                bucket -> rowCountByBucket[bucket] > 0 && rowCountByBucket[bucket] <= maxRowCount)
            .toArray();
    IntArrays.stableSort(
        rareBuckets, (left, right) -> rowCountByBucket[left] - rowCountByBucket[right]);
    int entryCount = 0;
    for (int bucket : rareBuckets) {
      if (entryCount + rowCountByBucket[bucket] > maxEntryCount) {
        return allowsSubset ? entryCount : 0;
      }
      entryCount += rowCountByBucket[bucket];
      isIndexedByBucket[bucket] = true;
    }
    return entryCount;
  }

  private int[] computeBuckets(int page) {
    ColumnVector values = columns.decodePage(partitionColumn, page, null);
    if (!(values instanceof DictionaryVector encoded)) {
      int[] buckets = new int[values.size()];
      Arrays.setAll(buckets, position -> Buckets.computeBucket(values, position));
      return buckets;
    }
    if (bucketByCode.length == 0) {
      bucketByCode =
          IntStream.range(-1, encoded.dictionary().size())
              .map(
                  code ->
                      code < 0
                          ? Buckets.NULL_KEY_BUCKET
                          : Buckets.computeBucket(encoded.dictionary(), code))
              .toArray();
    }
    int[] buckets = new int[values.size()];
    for (int position = 0; position < buckets.length; position++) {
      buckets[position] = bucketByCode[Math.max(0, encoded.codes()[position] + 1)];
    }
    return buckets;
  }

  /** A counting sort, which fills {@link #rows} and {@link #sortedPositions}. */
  private void sortRows(int entryCount) {
    int[] nextEntryByBucket = new int[Buckets.BUCKET_COUNT];
    for (int bucket = 0, entry = 0; bucket < Buckets.BUCKET_COUNT; bucket++) {
      nextEntryByBucket[bucket] = entry;
      entry += isIndexedByBucket[bucket] ? rowCountByBucket[bucket] : 0;
    }
    rows.clear();
    sortedPositions = new int[entryCount];
    for (int page = 0, row = 0; page < columns.pages().size(); page++) {
      for (int bucket : computeBuckets(page)) {
        if (isIndexedByBucket[bucket]) {
          sortedPositions[nextEntryByBucket[bucket]++] = rows.size();
          rows.add(row);
        }
        row++;
      }
    }
  }

  /**
   * After the row number and the value, takes the time, the key and then the smallest columns,
   * until one does not fit.
   */
  private SequencedMap<Column, ColumnVector> selectColumns(
      ColumnVector partitionValues, long budgetBytes) {
    SequencedMap<Column, ColumnVector> sortColumns = new LinkedHashMap<>();
    sortColumns.put(
        PartitionIndex.ROW_NUMBER,
        new LongVector(rows.intStream().asLongStream().toArray(), null, rows.size()));
    sortColumns.put(partitionColumn, partitionValues);
    long sortColumnBytes = estimateSize(sortColumns);
    TableSchema schema = columns.schema();
    Column time = schema.getColumn(schema.timeFieldId());
    List<Column> candidates =
        Stream.concat(
                Stream.of(time, schema.getColumn(schema.bucketFieldId())),
                columns.listColumnsBySize().stream()
                    .filter(column -> !column.isHidden() && !column.equals(partitionColumn)))
            .distinct()
            .toList();
    SequencedMap<Column, ColumnVector> selected = new LinkedHashMap<>(sortColumns);
    long sizeBytes = sortColumnBytes;
    long decodedBytes = 0;
    for (Column column : candidates) {
      ColumnVector values = tryGatherRows(column, MAX_DECODED_BYTES - decodedBytes);
      if (values == null) {
        break;
      }
      decodedBytes += VectorSlice.estimateFlatBytes(values);
      SequencedMap<Column, ColumnVector> trial = new LinkedHashMap<>(sortColumns);
      trial.put(column, values);
      sizeBytes += estimateSize(trial) - sortColumnBytes;
      if (sizeBytes > budgetBytes && !column.equals(time)) {
        break;
      }
      selected.putAll(trial);
    }
    return selected;
  }

  /** Returns the values of {@link #rows}, or null as soon as they exceed {@code maxBytes}. */
  private @Nullable ColumnVector tryGatherRows(Column column, long maxBytes) {
    long decodedBytes = 0;
    List<VectorSlice> slices = new ArrayList<>();
    IntArrayList positions = new IntArrayList();
    ColumnVector values = null;
    for (int page = 0, next = 0; next < rows.size(); page++) {
      RowRange pageRows = columns.pages().get(page);
      for (positions.clear(); next < rows.size() && rows.getInt(next) < pageRows.end(); next++) {
        positions.add(rows.getInt(next) - pageRows.start());
      }
      if (!positions.isEmpty()) {
        values = columns.decodePage(column, page, values);
        ColumnVector gathered = values.gather(positions.elements(), positions.size());
        decodedBytes += VectorSlice.estimateFlatBytes(gathered);
        if (decodedBytes > maxBytes) {
          return null;
        }
        slices.add(VectorSlice.of(gathered));
      }
    }
    return VectorSlice.concatenate(slices);
  }

  /** Estimates the encoded size of {@code values} from evenly spaced ranges of the index. */
  private long estimateSize(SequencedMap<Column, ColumnVector> values) {
    int stride = Math.ceilDiv(rows.size(), SAMPLE_RANGE_COUNT);
    int[] positions =
        IntStream.iterate(0, start -> start < rows.size(), start -> start + stride)
            .flatMap(
                start ->
                    Arrays.stream(
                        sortedPositions,
                        start,
                        Math.min(rows.size(), start + Math.min(stride, SAMPLE_RANGE_ROWS))))
            .toArray();
    SequencedMap<Column, ColumnVector> sample = new LinkedHashMap<>(values);
    sample.replaceAll((_, vector) -> vector.gather(positions, positions.length));
    long sampleBytes =
        encodeRows(sample, IntStream.range(0, positions.length).toArray()).getSizeBytes();
    return (long) (PAGE_OVERHEAD_FACTOR * sampleBytes * rows.size() / positions.length)
        + (long) COLUMN_OVERHEAD_BYTES * values.size();
  }

  private DataFileWriter encodeRows(SequencedMap<Column, ColumnVector> values, int[] positions) {
    DataFileWriter writer =
        DataFileWriter.createIndexWriter(
            new TableSchema(
                List.copyOf(values.keySet()),
                partitionColumn.fieldId(),
                PartitionIndex.ROW_NUMBER.fieldId(),
                List.of()));
    writer.appendRows(
        List.of(new Batch(List.copyOf(values.values()), positions.length)), positions);
    return writer;
  }
}
