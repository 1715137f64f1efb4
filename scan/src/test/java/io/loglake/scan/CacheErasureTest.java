package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.PlanNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values of deleted rows leave the dictionaries of the cache. */
class CacheErasureTest {
  private static final String DELETED_VALUE = "deleted@example.com";
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));
  private static final Column EMAIL = new Column(16, "email", DataType.VARCHAR, true);
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "key", DataType.BIGINT, true),
              new Column(13, "time", DataType.TIMESTAMP, true),
              EMAIL),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final PlanNode report =
      Plans.aggregate(
          plans.scan(List.of()),
          List.of(plans.column("email")),
          List.of(Plans.Measure.of("count")));
  @TempDir Path directory;
  private TestTable table;
  private TableSnapshot snapshotBeforeDeletion;

  @BeforeEach
  void cacheAndDeleteRows() {
    table = new TestTable(SCHEMA, directory, Map.of("cache.erasure_interval", "60s"));
    DataFile deletedFile = writeFile(DELETED_VALUE);
    table.commitChange(
        TableChange.Operation.APPEND,
        List.of(writeFile("kept@example.com"), deletedFile),
        List.of());
    snapshotBeforeDeletion = table.getSnapshot();
    runQueries(snapshotBeforeDeletion);
    assertThat(readDictionaryValues()).contains(DELETED_VALUE);
    table.commitChange(TableChange.Operation.DELETE, List.of(), List.of(deletedFile));
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void erasesValuesThatAQueryOnARetainedSnapshotLoadedAgain() {
    runQueries(snapshotBeforeDeletion);
    table.execute(report, snapshotBeforeDeletion, SHARDS);
    assertThat(readDictionaryValues()).contains(DELETED_VALUE);

    table.service.setFirstRetainedSnapshotId(table.getSnapshot().version());
    runQueries(table.getSnapshot());

    assertOnlyKeptValueIsCached();

    long loadedBytes = table.getLoadedBytes();
    runQueries(table.getSnapshot());
    assertThat(table.getLoadedBytes()).isEqualTo(loadedBytes);
  }

  @Test
  void erasesTheValuesOfADeletionVectorAfterItsPurge() {
    table.service.setFirstRetainedSnapshotId(table.getSnapshot().version());
    runQueries(table.getSnapshot());
    DataFile file = writeFile(DELETED_VALUE);
    table.commitChange(TableChange.Operation.APPEND, List.of(file), List.of());
    table.markDeletedRows(file, offset -> offset > 0);
    runQueries(table.getSnapshot());
    assertThat(readDictionaryValues()).contains(DELETED_VALUE);

    table.markDeletedRows(file, _ -> true);
    table.commitChange(TableChange.Operation.COMPACT, List.of(), List.of(file));
    table.service.setFirstRetainedSnapshotId(table.getSnapshot().version());
    runQueries(table.getSnapshot());

    assertOnlyKeptValueIsCached();
  }

  private void assertOnlyKeptValueIsCached() {
    assertThat(table.execute(report, table.getSnapshot(), SHARDS))
        .containsExactly(List.of("kept@example.com", 1000L));
    assertThat(readDictionaryValues()).contains("kept").doesNotContain(DELETED_VALUE);
  }

  private DataFile writeFile(String email) {
    return table.writeFile(
        1,
        List.of(
            Vectors.createBatch(
                SCHEMA.columns().stream().map(Column::type).toList(),
                LongStream.range(0, 1000)
                    .mapToObj(row -> List.of(row, row, email, 0L, row, row))
                    .toList())));
  }

  /** Lets two erasure intervals pass. */
  private void runQueries(TableSnapshot snapshot) {
    table.service.setOwnedShards(table.getSnapshot(), SHARDS);
    for (int second = 0; second < 120; second++) {
      table.execute(report, snapshot, SHARDS);
      table.advanceClock(Duration.ofSeconds(1));
      table.runMaintenance();
    }
  }

  private String readDictionaryValues() {
    try (var lease = table.service.getCache().getTable(table.getSnapshot()).leaseDictionaries()) {
      return new String(
          ((BytesVector) lease.getDictionary(EMAIL).getValues()).bytes(), StandardCharsets.UTF_8);
    }
  }
}
