package io.loglake.compaction;

import static io.loglake.core.Futures.await;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges of copies of one file, whose decoded size is far from its stored or its mean size. */
enum WideMerge {
  /** The decoded dictionaries of each input have 15 MB. */
  LARGE_DICTIONARIES(24, 60, 128, 128),
  /** One row in 200 has a rare partition value and long text. */
  RARE_WIDE_ROWS(12, 20_000, 2, 2),
  /** As before, but the long text is the partition value. */
  RARE_WIDE_PARTITION_VALUES(12, 20_000, 1, 1),
  /** A few adjacent rows have nearly all bytes of each input. */
  ADJACENT_WIDE_ROWS(40, 30_000, 1, 1),
  /** Each page has two rows of nearly 1 MiB, which compress to half. */
  FULL_PAGES(64, 6, 1, 1),
  /** The schema has 1,500 columns that the inputs lack, and the output has many short pages. */
  ADDED_COLUMNS(32, 4096, 0, 1500),
  /** Each of 32 days has an open file of 1,500 columns. */
  DAY_SPLIT(24, 256, 0, 1500);

  private static final long TARGET_FILE_BYTES = 32 << 20;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int DAY_COUNT = 32;
  private static final int KEY_FIELD_ID = Column.FIRST_USER_FIELD_ID;
  private static final int FIRST_TEXT_FIELD_ID = KEY_FIELD_ID + Column.FIELD_ID_STEP;

  private final int inputCount;
  private final int rowCount;
  private final int storedColumnCount;
  private final int columnCount;

  WideMerge(int inputCount, int rowCount, int storedColumnCount, int columnCount) {
    this.inputCount = inputCount;
    this.rowCount = rowCount;
    this.storedColumnCount = storedColumnCount;
    this.columnCount = columnCount;
  }

  /**
   * Fails unless the merge named {@code arguments[0]} keeps its rows and leaves no other file in
   * the directory {@code arguments[1]}.
   */
  public static void main(String[] arguments) {
    valueOf(arguments[0]).runMerge(Path.of(arguments[1]));
  }

  private void runMerge(Path directory) {
    EncodedFile input = writeInput();
    ObjectStore inputStore = new MemoryObjectStore();
    await(inputStore.writeObject(input.file().path(), input.content()));
    List<DataFile> inputs = Collections.nCopies(inputCount, input.file());
    MergeTask task =
        new MergeTask(
            1,
            createSchema(columnCount),
            inputs,
            List.of(BucketRange.ALL),
            CompactionPolicy.INDEXED_LEVEL,
            TARGET_FILE_BYTES,
            Long.MIN_VALUE,
            TimeRange.ALL,
            LongStream.range(1, this == DAY_SPLIT ? DAY_COUNT : 1)
                .mapToObj(day -> day * DAY_MILLIS)
                .toList(),
            false,
            false,
            false,
            null);
    OutputStore outputStore = new OutputStore(directory, new HashSet<>());
    MergeTask.Result result =
        new MergeRunner(task, inputStore, outputStore, () -> UUID.randomUUID() + "", () -> false)
            .runTask();
    CompactionJob.verifyRewrite(1, inputs, result.storedFiles(), List.of(result));
    if (!outputStore.paths.equals(
        Set.copyOf(result.storedFiles().stream().map(DataFile::path).toList()))) {
      throw new AssertionError("Temporary files remain: paths=" + outputStore.paths);
    }
  }

  private EncodedFile writeInput() {
    TableSchema schema = createSchema(storedColumnCount);
    List<ColumnVector> vectors = new ArrayList<>();
    for (Column column : schema.columns()) {
      VectorBuilder builder = new VectorBuilder(column.type());
      for (int row = 0; row < rowCount; row++) {
        if (column.type().isLongBacked()) {
          builder.appendLong(createNumber(column, row));
        } else {
          builder.appendValue(createText(column, row));
        }
      }
      vectors.add(builder.build());
    }
    return DataFileWriter.writeFile(schema, 0, "input", List.of(new Batch(vectors, rowCount)));
  }

  private long createNumber(Column column, int row) {
    if (column.equals(Column.ARRIVAL_TIME)) {
      return this == DAY_SPLIT ? row % DAY_COUNT * DAY_MILLIS : row;
    }
    return this == ADJACENT_WIDE_ROWS && column.fieldId() == KEY_FIELD_ID ? 0 : row;
  }

  private @Nullable String createText(Column column, int row) {
    boolean isRare = row % 200 == 0;
    return switch (this) {
      case LARGE_DICTIONARIES -> row + "x".repeat(2000);
      case RARE_WIDE_ROWS ->
          column.fieldId() == FIRST_TEXT_FIELD_ID
              ? (isRare ? "crash" : "view")
              : (isRare ? row + "x".repeat(290_000) : null);
      case RARE_WIDE_PARTITION_VALUES -> isRare ? row + "x".repeat(290_000) : "view";
      case ADJACENT_WIDE_ROWS -> row < 32 ? createRandomText(row, 250_000) : null;
      case FULL_PAGES -> createRandomText(row, 500_000);
      case ADDED_COLUMNS, DAY_SPLIT -> null;
    };
  }

  private static String createRandomText(int seed, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(seed).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private TableSchema createSchema(int textColumnCount) {
    Stream<Column> textColumns =
        IntStream.range(0, textColumnCount)
            .mapToObj(
                index ->
                    new Column(
                        FIRST_TEXT_FIELD_ID + index * Column.FIELD_ID_STEP,
                        "text_" + index,
                        DataType.VARCHAR,
                        true));
    return new TableSchema(
        Stream.of(
                Stream.of(new Column(KEY_FIELD_ID, "id", DataType.BIGINT, false)),
                textColumns,
                Column.HIDDEN_COLUMNS.stream())
            .flatMap(columns -> columns)
            .toList(),
        KEY_FIELD_ID,
        Column.ARRIVAL_TIME.fieldId(),
        textColumnCount == 0 ? List.of() : List.of(FIRST_TEXT_FIELD_ID));
  }

  /** Keeps its objects in {@code directory}, so that they do not fill the heap. */
  private record OutputStore(Path directory, Set<String> paths) implements ObjectStore {
    @Override
    public CompletableFuture<Void> writeObject(String path, byte[] content) {
      paths.add(path);
      try {
        Files.write(directory.resolve(path), content);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<byte[]>> readRanges(
        String path, List<ByteRange> ranges, ReadPriority priority) {
      List<byte[]> parts = new ArrayList<>();
      try (var file = new RandomAccessFile(directory.resolve(path).toFile(), "r")) {
        for (ByteRange range : ranges) {
          parts.add(new byte[range.length()]);
          file.seek(range.offset());
          file.readFully(parts.getLast());
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return CompletableFuture.completedFuture(parts);
    }

    @Override
    public CompletableFuture<byte[]> readObject(String path) {
      throw new UnsupportedOperationException("A merge reads only ranges: path=" + path);
    }

    @Override
    public CompletableFuture<Void> deleteObject(String path) {
      paths.remove(path);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
      throw new UnsupportedOperationException("A merge lists no objects: prefix=" + prefix);
    }
  }
}
