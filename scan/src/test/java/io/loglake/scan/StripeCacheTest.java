package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files and segments of the time stripes of one hot key. */
class StripeCacheTest {
  private static final long HOT_KEY = 7;
  private static final int STRIPE_COUNT = 8;

  /** The start of an interval of stripe 0. */
  private static final long START_MILLIS = 1_800_000_000_000L - 10 * STRIPE_COUNT * 30_000;

  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              createColumn(0, "user_id", DataType.BIGINT),
              createColumn(1, "event_time", DataType.TIMESTAMP),
              createColumn(2, "kind", DataType.VARCHAR),
              createColumn(3, "page", DataType.VARCHAR),
              createColumn(4, "payload", DataType.BIGINT)),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final PlanNode report =
      Plans.aggregate(
          plans.scan(List.of()),
          List.of(plans.column("kind"), plans.column("page")),
          List.of(Measure.of("count")));
  private final Random random = new Random(1);
  private TestTable table;
  private long nextOffset;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of());
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void opensNoFileOutsideItsTimes() {
    List<DataFile> files =
        IntStream.range(0, 4)
            .mapToObj(interval -> table.writeStoredFile(List.of(createRows(interval, 20_000))))
            .toList();
    assertThat(files).allMatch(SegmentEncoder::hasSegment);
    table.commitChange(Operation.APPEND, files, List.of());
    List.of(0, 1, 3).forEach(index -> table.store.unreachablePaths.add(files.get(index).path()));

    assertThat(countRows(2)).isEqualTo(20_000);
    assertThat(getView(2).listFiles(_ -> true)).containsExactly(files.get(2));
    // The tail, the bucket index, the section's index, all dictionaries and the slices.
    assertThat(table.store.readCount).hasValueLessThanOrEqualTo(5);
  }

  @Test
  void keepsLargeFreshSegmentsApartAndMergesSmallOnes() {
    int rowCount = SegmentLoader.SMALL_SEGMENT_ROWS;
    for (int interval : new int[] {1, 1, 2, 2}) {
      // The late rows hide from the file's metadata that one stripe has nearly all rows.
      table.commitChange(
          Operation.APPEND,
          List.of(
              table.writeFile(
                  0,
                  List.of(
                      createRows(-64, 1), createRows(interval, interval == 1 ? rowCount : 50)))),
          List.of());
      countRows(1);
      countRows(2);
    }

    table.runMaintenance();

    assertThat(getView(1).getFileSets())
        .map(FileSet::getEstimatedRowCount)
        .containsExactlyInAnyOrder((long) rowCount, (long) rowCount, 1L);
    assertThat(getView(2).getFileSets()).map(FileSet::getEstimatedRowCount).containsExactly(100L);
    assertThat(countRows(1)).isEqualTo(2L * rowCount);
  }

  @Test
  void dropsTheInputsOfMergesOnceQueriesReadNewerSnapshots() {
    for (int fileCount = 1; fileCount <= 30; fileCount++) {
      table.appendRows(createRows(1, 10));
      assertThat(countRows(1)).isEqualTo(10L * fileCount);
      table.runMaintenance();
      table.advanceClock(Duration.ofSeconds(4));
    }

    // The output of the last merge, and its two inputs.
    assertThat(table.service.getCache().getTable(table.getSnapshot()).listSegments()).hasSize(3);
  }

  @Test
  void mergesFreshSegmentsAgainOnlyAfterManyScans() {
    for (int fileCount = 1; fileCount <= 3; fileCount++) {
      table.appendRows(createRows(1, 10));
      countRows(1);
      table.runMaintenance();
    }
    assertThat(getView(1).getFileSets()).hasSize(2);

    IntStream.range(0, 50).forEach(_ -> countRows(1));
    table.runMaintenance();

    assertThat(getView(1).getFileSets()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void mergesALargeStoredSegmentOnlyWithFilesThatStay(
      int newerLevel, int expectedSetCount, @TempDir Path directory) {
    table.close();
    table = new TestTable(SCHEMA, directory, Map.of("cache.segment_rows", "100000"));
    table.commitChange(
        Operation.APPEND,
        List.of(
            table.writeStoredFile(List.of(createRows(1, 20_000))),
            table.writeFile(newerLevel, List.of(createRows(1 + STRIPE_COUNT, 15_000)))),
        List.of());
    table.service.setOwnedShards(table.getSnapshot(), List.of(createStripe(1)));
    IntStream.range(0, 3).forEach(_ -> countRows(1));

    table.runMaintenance();
    table.runMaintenance();

    assertThat(getView(1).getFileSets()).hasSize(expectedSetCount);
    assertThat(countRows(1)).isEqualTo(35_000);
  }

  @Test
  void keepsItsRowsWhenCompactionChangesTheTimesOfFiles() {
    table.appendRows(createRows(0, 100));
    table.appendRows(createRows(3, 300));
    List<Long> expectedCounts = List.of(100L, 0L, 0L, 300L, 0L);
    assertThat(countRowsByStripe()).isEqualTo(expectedCounts);

    table.compactFiles(table.getSnapshot().files());
    assertThat(countRowsByStripe()).isEqualTo(expectedCounts);
    table.commitChange(
        Operation.COMPACT,
        IntStream.of(0, 3)
            .mapToObj(
                index ->
                    table.writeFile(
                        2, table.readRows(table.getSnapshot().files(), createStripe(index))))
            .toList(),
        table.getSnapshot().files());
    assertThat(countRowsByStripe()).isEqualTo(expectedCounts);
    table.runMaintenance();

    assertThat(countRowsByStripe()).isEqualTo(expectedCounts);
    assertThat(getView(3).hasReplacedFiles()).isFalse();
  }

  private List<Long> countRowsByStripe() {
    return IntStream.range(0, 5).mapToObj(this::countRows).toList();
  }

  private long countRows(int stripeIndex) {
    return table.execute(report, table.getSnapshot(), List.of(createStripe(stripeIndex))).stream()
        .mapToLong(row -> (Long) row.getLast())
        .sum();
  }

  private ShardView getView(int stripeIndex) {
    return table
        .service
        .getCache()
        .getTable(table.getSnapshot())
        .getView(table.getSnapshot(), createStripe(stripeIndex));
  }

  private Batch createRows(int interval, int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      long timeMillis =
          START_MILLIS + interval * Shard.STRIPE_MILLIS + row * Shard.STRIPE_MILLIS / rowCount;
      long payload = random.nextLong();
      rows.add(
          Arrays.asList(
              HOT_KEY,
              timeMillis,
              "kind" + row % 3,
              "page" + row % 5,
              payload,
              0L,
              nextOffset++,
              timeMillis));
    }
    return Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows);
  }

  private static Shard createStripe(int stripeIndex) {
    int bucket = Buckets.computeBucket(HOT_KEY);
    return new Shard(new BucketRange(bucket, bucket + 1), stripeIndex, STRIPE_COUNT);
  }

  private static Column createColumn(int index, String name, DataType type) {
    return new Column(Column.FIRST_USER_FIELD_ID + index * Column.FIELD_ID_STEP, name, type, true);
  }
}
