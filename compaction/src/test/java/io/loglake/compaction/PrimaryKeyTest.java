package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.loglake.compaction.KeyedTable.Change;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RowConflictException;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PrimaryKeyTest {
  private static final Map<String, String> DEDUPLICATE = Map.of("primary_key", "owner,name");
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final CompactionHarness harness = new CompactionHarness(Map.of());
  private final Random random = new Random(Long.getLong("compaction.seed", 1));

  @AfterEach
  void verifyAndClose() {
    try (harness) {
      assertThat(TableVerifier.verifyTable(harness.catalog, harness.store, "keyed", 2).problems())
          .isEmpty();
    }
  }

  static Stream<Map<String, String>> listOptions() {
    return Stream.of(
        DEDUPLICATE,
        Map.of("primary_key", "owner,name", "sequence_column", "sequence"),
        Map.of("primary_key", "owner,name,time", "sequence_column", "sequence"),
        Map.of("primary_key", "owner,name", "merge_engine", "first_row"),
        Map.of("primary_key", "name,time,owner", "merge_engine", "first_row"));
  }

  @ParameterizedTest
  @MethodSource("listOptions")
  void matchesAModelAtEverySnapshot(Map<String, String> options) {
    KeyedTable table = new KeyedTable(harness, options);
    Map<TableSnapshot, Set<Change>> history = new LinkedHashMap<>();
    for (int round = 0; round < 24; round++) {
      Set<Change> publishedRows = table.getExpectedRows();
      for (int count = random.nextInt(3); count >= 0; count--) {
        table.stageChanges(
            random.nextInt(3),
            createChanges(
                random.nextInt(4) == 0 ? 4000 : 300, options.containsKey("merge_engine") ? 0 : 10));
      }
      history.put(table.getSnapshot(), publishedRows);
      // Merges go on during the next steps.
      harness.startJobs(random.nextInt(4) == 0 ? Duration.ofMinutes(20) : SECOND);
      waitForPublication(table);
      history.put(table.getSnapshot(), table.getExpectedRows());
      if (random.nextInt(3) == 0) {
        int remainder = random.nextInt(50);
        table.runStatement(
            row -> row.owner() % 50 == remainder,
            List.of(createChange(1_000_000 + round, "inserted")));
        history.put(table.getSnapshot(), table.getExpectedRows());
      }
    }
    harness.runUntilIdle();
    harness.runJobs(Duration.ofHours(2));
    harness.runUntilIdle();

    history.forEach(table::assertRows);
    table.assertLatestRows();
    assertThat(table.getSnapshot().getKeyState().deletionVectors()).isEmpty();
    assertThat(table.getSnapshot().getKeyState().tombstoneFiles()).hasSizeLessThan(8);
  }

  @Test
  void showsTheOffsetsOfPublishedRecordsOnly() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    table.stageChanges(0, List.of(createChange(1, "a"), createChange(1, "b")));
    waitForPublication(table);
    table.stageChanges(0, List.of(createChange(1, "c")));
    assertThat(table.getSnapshot().getVisibleOffset(0)).isEqualTo(2);
    waitForPublication(table);
    assertThat(table.getSnapshot().getVisibleOffset(0)).isEqualTo(3);
  }

  @Test
  void publishesBatchesThatHaveOnlyDuplicates() {
    KeyedTable table =
        new KeyedTable(harness, Map.of("primary_key", "owner,name", "merge_engine", "first_row"));
    for (int round = 0; round < 3; round++) {
      table.stageChanges(0, List.of(createChange(1, "payload" + round)));
      waitForPublication(table);
    }
    table.assertLatestRows();
    assertThat(table.listFiles()).hasSize(1);
  }

  @Test
  void movesTheDeletionsThatAMergeHasMissedToItsOutputs() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    publishOwners(table, 0, 3000);
    publishOwners(table, 2000, 5000);
    CompletableFuture<Void> release = new CompletableFuture<>();
    AtomicInteger heldCount = new AtomicInteger();
    harness.network =
        (_, call) -> {
          heldCount.incrementAndGet();
          return release.thenCompose(_ -> call.get());
        };
    harness.startJobs(Duration.ofHours(1));
    CompactionHarness.waitUntil(() -> heldCount.get() > 0);
    List<DataFile> inputs = table.listFiles();
    table.runStatement(row -> row.owner() % 100 == 7, List.of(createChange(107, "replaced")));
    release.complete(null);
    CompactionHarness.waitUntil(() -> Collections.disjoint(table.listFiles(), inputs));

    table.assertLatestRows();
    assertThat(table.getSnapshot().getKeyState().deletionVectors().values())
        .isNotEmpty()
        .allMatch(DeletionVector::isErasure);
  }

  @Test
  void replacesRowsWithoutRewritingTheirFiles() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    publishOwners(table, 0, 10_000);
    harness.runUntilIdle();
    List<DataFile> files = table.listFiles();
    table.runStatement(
        row -> row.owner() % 1000 == 0,
        LongStream.range(0, 10).mapToObj(index -> createChange(1000 * index, "new")).toList());
    harness.runJobs(Duration.ofSeconds(10));
    table.assertLatestRows();
    assertThat(table.listFiles()).containsAll(files);
  }

  @Test
  void erasesAllVersionsOfADeletedKey() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    publishOwners(table, 0, 1000);
    publishOwners(table, 0, 10);
    table.runStatement(row -> row.owner() == 5, List.of());
    long deletionId = table.getSnapshot().getErasureVersion();
    harness.runJobs(Duration.ofSeconds(10));

    table.assertLatestRows();
    assertThat(table.listStoredOwners()).contains(4L).doesNotContain(5L);
    assertThat(table.getSnapshot().getErasureVersion())
        .as("caches are emptied after the rewrite")
        .isGreaterThan(deletionId);
  }

  @Test
  void refusesAStatementOnlyIfARecordHasChangedItsKey() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    publishOwners(table, 0, 10);
    TableWrite update =
        table.createWrite(row -> row.owner() == 5, List.of(createChange(5, "updated")));
    TableWrite insertion = table.createWrite(_ -> false, List.of(createChange(12, "inserted")));
    TableWrite otherUpdate =
        table.createWrite(row -> row.owner() == 1, List.of(createChange(1, "updated")));
    publishOwners(table, 5, 15);

    assertThatThrownBy(() -> table.commitWrite(update)).isInstanceOf(RowConflictException.class);
    assertThatThrownBy(() -> table.commitWrite(insertion)).isInstanceOf(RowConflictException.class);
    harness.runUntilIdle();
    assertThatThrownBy(() -> table.commitWrite(update)).isInstanceOf(RowConflictException.class);
    table.assertLatestRows();
    table.commitWrite(otherUpdate);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(15);
  }

  @Test
  void findsTheLiveVersionOfAKeyAmongReplacedOnes() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    // Each file has the live version of its first owner, and replaced versions of the others.
    for (int owner = 0; owner < 8; owner++) {
      long firstOwner = owner;
      table.runStatement(
          row -> row.owner() >= firstOwner,
          IntStream.range(owner, 8).mapToObj(index -> createChange(index, "updated")).toList());
    }

    assertThat(table.getSnapshot().getKeyState().deletionVectors().values())
        .hasSize(7)
        .noneMatch(DeletionVector::isErasure);
    for (int owner = 0; owner < 8; owner++) {
      TableWrite insertion = table.createWrite(_ -> false, List.of(createChange(owner, "copy")));
      assertThatThrownBy(() -> table.commitWrite(insertion))
          .isInstanceOf(RowConflictException.class);
    }
    table.assertLatestRows();
  }

  @Test
  void publishesEachBatchOnceWithTwoPlanners() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    harness.addPlanner(harness.catalog);
    for (int round = 0; round < 10; round++) {
      table.stageChanges(0, createChanges(500, 10));
      harness.startJobs(Duration.ofMinutes(20));
    }
    waitForPublication(table);
    harness.runUntilIdle();
    table.assertLatestRows();
  }

  @Test
  void expiresRowsWithoutRestoringEarlierVersions() {
    KeyedTable table =
        new KeyedTable(harness, Map.of("primary_key", "owner,name", "retention", "10d"));
    publishOwners(table, 0, 100);
    Change expired =
        new Change(
            5,
            "name",
            CompactionHarness.NOW_MILLIS - 20 * CompactionHarness.DAY_MILLIS,
            null,
            "expired");
    table.stageChanges(0, List.of(expired, createChange(6, "kept")));
    waitForPublication(table);
    harness.runUntilIdle();
    table.assertRows(
        table.getSnapshot(), Sets.difference(table.getExpectedRows(), Set.of(expired)));
  }

  @Test
  void resolvesAHotBucketInSeveralPasses() {
    KeyedTable table = new KeyedTable(harness, DEDUPLICATE);
    table.stageChanges(0, createChanges(5000, 0));
    waitForPublication(table);
    table.stageChanges(0, createChanges(5000, 0));
    TableSnapshot snapshot = table.getSnapshot();
    KeyTask task =
        new KeyTask(
            snapshot.getDefinition().schema(),
            PrimaryKey.findKey(snapshot.getDefinition()).orElseThrow(),
            BucketRange.ALL,
            snapshot.getKeyState().stagedBatches().getFirst().dataFiles().stream()
                .map(file -> new KeyTask.Source(file, 0, false, null))
                .toList(),
            table.listFiles(),
            Map.of(),
            List.of());
    LongFunction<KeyTask.Result> resolver =
        passBytes -> new KeyResolver(task, harness.store, passBytes, () -> {}).runTask();

    KeyTask.Result expected = resolver.apply(Long.MAX_VALUE);
    assertThat(expected.deletedRows()).isNotEmpty();
    assertThat(resolver.apply(20_000)).usingRecursiveComparison().isEqualTo(expected);
  }

  private void publishOwners(KeyedTable table, int startOwner, int endOwner) {
    table.stageChanges(
        0,
        LongStream.range(startOwner, endOwner)
            .mapToObj(owner -> createChange(owner, Long.toHexString(random.nextLong())))
            .toList());
    waitForPublication(table);
  }

  private void waitForPublication(KeyedTable table) {
    CompactionHarness.waitUntil(
        () -> {
          harness.startJobs(Duration.ofMillis(20));
          return table.getSnapshot().getKeyState().stagedBatches().isEmpty();
        });
  }

  private static Change createChange(long owner, String payload) {
    return new Change(owner, "name", CompactionHarness.NOW_MILLIS, null, payload);
  }

  /** A third of the changes have one owner. */
  private List<Change> createChanges(int count, int tombstonePercent) {
    return Stream.generate(
            () -> {
              boolean isHot = random.nextInt(3) == 0;
              return new Change(
                  isHot ? 0 : (long) (3000 * Math.pow(random.nextDouble(), 2)),
                  "name" + random.nextInt(isHot ? 3000 : 2),
                  CompactionHarness.NOW_MILLIS - random.nextInt(3) * CompactionHarness.DAY_MILLIS,
                  random.nextInt(8) == 0 ? null : (Long) random.nextLong(-5, 50),
                  random.nextInt(100) < tombstonePercent
                      ? null
                      : Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong()));
            })
        .limit(count)
        .toList();
  }
}
