package io.loglake.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.TestTables;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.type.DataType;
import io.loglake.testing.ExpectedFailure;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrivalDelaysTest {
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void storesDelayOfTableWithoutTimeColumnInItsImage() {
    long nowMillis = 100_000 * DAY_MILLIS;
    var catalog = new LocalCatalog(Clock.fixed(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC));
    long tableId =
        catalog
            .createTable(
                "events",
                List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true)),
                Map.of())
            .tableId();
    Checkpoint checkpoint = TestTables.createCheckpoint(catalog, tableId, 0, 0, 1);
    catalog.commitCheckpoint(checkpoint);

    catalog
        .getState()
        .loadImage(
            CatalogCodec.decode(
                CatalogCodec.encode(catalog.getState().createImage(false)),
                CatalogState.Image.class));

    assertThat(
            TestTables.readTable(catalog, tableId).computeArrivalDelayMillis(nowMillis, DAY_MILLIS))
        .isEqualTo(nowMillis - DAY_MILLIS - checkpoint.dataFiles().getFirst().times().minMillis());
  }

  @Test
  void compensatesBrokerClockThatStaysBehind() {
    ArrivalDelays delays = ArrivalDelays.EMPTY;
    for (int day = 100; day <= 200; day++) {
      delays = recordCommit(delays, day, day, day - 30);
    }

    assertThat(delays.computeDelayMillis(200 * DAY_MILLIS, 7 * DAY_MILLIS))
        .isEqualTo(30 * DAY_MILLIS);
    assertThat(delays.groupsByMagnitude()).hasSize(1);
  }

  @Test
  void agesCommitOfFastLeaderByCatalogTime() {
    ArrivalDelays delays =
        recordCommit(recordCommit(ArrivalDelays.EMPTY, 500, 0, 100), 108, 8, 108);

    assertThat(delays.computeDelayMillis(108 * DAY_MILLIS, 7 * DAY_MILLIS)).isZero();
  }

  @Test
  @ExpectedFailure(value = "N1003", message = "retention delay of the idle table")
  void agesCommitOfFastClockInAnIdleTable() {
    var stateMachine = new CatalogStateMachine(new ManifestStore(MemoryObjectStore::new, 0));
    LocalCatalog fastCatalog = createCatalog(stateMachine, 400);
    fastCatalog.submitCommand(new Command.Initialize(ObjectPaths.createRandomId(new Random(1))));
    long idleTableId = createTableWithRow(fastCatalog, "idle");

    // The wall clock is corrected by 400 days, and 8 days of catalog time pass.
    stateMachine.applyEntry(
        new CatalogStateMachine.Entry(8 * DAY_MILLIS, 408 * DAY_MILLIS, List.of()));
    LocalCatalog catalog = createCatalog(stateMachine, 8);
    createTableWithRow(catalog, "active");

    assertThat(
            TestTables.readTable(catalog, idleTableId)
                .computeArrivalDelayMillis(8 * DAY_MILLIS, 7 * DAY_MILLIS))
        .as("retention delay of the idle table")
        .isZero();
  }

  @Test
  void expiresNothingEarlyIfCommitTimesComeFromAFastPeer() {
    for (int commitDay : List.of(100, 101, 130, 10_000)) {
      for (int arrivalDay : List.of(70, 100)) {
        ArrivalDelays delays = recordCommit(ArrivalDelays.EMPTY, commitDay, 0, arrivalDay);
        for (int ageDays = 0; ageDays <= 7; ageDays++) {
          delays = recordCommit(delays, commitDay + ageDays, ageDays, arrivalDay + ageDays);
          long nowMillis = (100 + ageDays) * DAY_MILLIS;

          assertThat(
                  nowMillis - 7 * DAY_MILLIS - delays.computeDelayMillis(nowMillis, 7 * DAY_MILLIS))
              .isLessThanOrEqualTo(arrivalDay * DAY_MILLIS);
        }
      }
    }
  }

  @Test
  void ignoresCatalogTimeDifferenceOfRestore() {
    ArrivalDelays restored = recordCommit(ArrivalDelays.EMPTY, 100, 0, 70).resetCatalogTime();

    assertThat(
            recordCommit(restored, 100, 50, 100)
                .computeDelayMillis(100 * DAY_MILLIS, 7 * DAY_MILLIS))
        .isEqualTo(23 * DAY_MILLIS);
  }

  private static LocalCatalog createCatalog(CatalogStateMachine stateMachine, long wallDay) {
    return new LocalCatalog(
        "local",
        stateMachine,
        Clock.fixed(Instant.ofEpochMilli(wallDay * DAY_MILLIS), ZoneOffset.UTC));
  }

  /** Returns the id of a new table without a time column, whose row arrived on day 0. */
  private static long createTableWithRow(Catalog catalog, String name) {
    long tableId =
        catalog
            .createTable(
                name, List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true)), Map.of())
            .tableId();
    TestTables.appendRows(catalog, tableId, 0, 1);
    return tableId;
  }

  private static ArrivalDelays recordCommit(
      ArrivalDelays delays, long wallDay, long catalogDay, long arrivalDay) {
    return delays.recordCommit(
        new Delta.Commit(1, wallDay * DAY_MILLIS, catalogDay * DAY_MILLIS, List.of(), null),
        arrivalDay * DAY_MILLIS);
  }
}
