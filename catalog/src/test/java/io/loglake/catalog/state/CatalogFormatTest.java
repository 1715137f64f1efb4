package io.loglake.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Opens files that version 1 wrote. They describe one table with five single-row files, two of them
 * settled.
 */
class CatalogFormatTest {
  private final MemoryObjectStore objectStore = new MemoryObjectStore();
  private final ManifestStore manifestStore = new ManifestStore(() -> objectStore, 0);
  private final CatalogStateMachine stateMachine = new CatalogStateMachine(manifestStore);

  @Test
  void opensVersion1RaftSnapshot() throws IOException {
    stateMachine.loadImage(
        CatalogCodec.decode(readFixture("raft-snapshot"), CatalogStateMachine.Image.class));

    assertHoldsFixtureTable();
    assertThat(stateMachine.getState().findSnapshot(3).getTable(1).getRowCount()).isEqualTo(2);
  }

  @Test
  void opensVersion1Backup() throws IOException {
    stateMachine
        .getState()
        .loadImage(CatalogCodec.decode(readFixture("backup"), CatalogState.Image.class));

    assertHoldsFixtureTable();
  }

  @Test
  void appliesVersion1LogEntry() throws IOException {
    List<CommandResult> results =
        stateMachine.applyEntry(
            CatalogCodec.decode(readFixture("log-entry"), CatalogStateMachine.Entry.class));

    assertThat(results).allMatch(CommandResult::isApplied);
    assertHoldsFixtureTable();
  }

  record RecordedStep(
      CatalogStateMachine.Entry entry, boolean isApplied, long snapshotId, long sequence) {}

  record RecordedLog(List<RecordedStep> steps, CatalogState.Image finalState) {}

  /**
   * Commit 48cf409 recorded these random commands, valid and invalid, with their outcomes. A member
   * replays its log at every start, so a new rule must never change the outcome of a stored entry.
   */
  @Test
  void replaysStoredEntriesWithTheirOriginalOutcomes() throws IOException {
    RecordedLog log = replayLog("log-with-outcomes");

    // That version derived neither arrivalDelays nor finalPositions from the commits.
    assertThat(stateMachine.getState().createImage(false))
        .usingRecursiveComparison()
        .ignoringFields("baseSnapshot.tables.arrivalDelays", "finalPositions")
        .withEqualsForType(Object::equals, Map.class)
        .isEqualTo(log.finalState());
    assertThat(log.finalState().finalPositions()).isNull();
    assertThat(log.finalState().baseSnapshot().tables())
        .allMatch(table -> table.arrivalDelays() == null);
    assertThat(stateMachine.getState().createImage(false).baseSnapshot().tables())
        .extracting("arrivalDelays")
        .containsExactly(createDelays(92_800), createDelays(93_200), createDelays(94_500));
  }

  /** Commit e72d234 recorded these batches of DDL and checkpoints, before and after a restore. */
  @Test
  void replaysStoredBatchesWithTheirOriginalOutcomes() throws IOException {
    RecordedLog log = replayLog("batch-log-with-outcomes");

    assertThat(stateMachine.getState().createImage(false))
        .usingRecursiveComparison()
        .withEqualsForType(Object::equals, Map.class)
        .isEqualTo(log.finalState());
  }

  private RecordedLog replayLog(String name) throws IOException {
    RecordedLog log = CatalogCodec.decode(readFixture(name), RecordedLog.class);

    for (RecordedStep expected : log.steps()) {
      CommandResult result = stateMachine.applyEntry(expected.entry()).getFirst();
      assertThat(
              new RecordedStep(
                  expected.entry(),
                  result.isApplied(),
                  result.snapshotId(),
                  stateMachine.getState().getSequence()))
          .isEqualTo(expected);
    }
    return log;
  }

  /** The recorded files begin at arrival time 0, so the delay is the last append's commit time. */
  private static ArrivalDelays createDelays(long commitMillis) {
    return new ArrivalDelays(
        commitMillis, Map.of(17, new ArrivalDelays.CommitGroup(0, commitMillis, commitMillis, 0)));
  }

  @Test
  void rejectsUnknownVersion() throws IOException {
    byte[] backup = readFixture("backup");
    backup[0] = 2;

    assertThatThrownBy(() -> CatalogCodec.decode(backup, CatalogState.Image.class))
        .hasMessageContaining("version=2");
  }

  @Test
  void neverDecodesFlippedBitAsOtherContent() throws IOException {
    byte[] manifest = readFixture("manifest");
    ManifestStore.Manifest expected = CatalogCodec.decode(manifest, ManifestStore.Manifest.class);

    for (int bit = 0; bit < manifest.length * Byte.SIZE; bit++) {
      byte[] damaged = manifest.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      try {
        assertThat(CatalogCodec.decode(damaged, ManifestStore.Manifest.class)).isEqualTo(expected);
      } catch (LogLakeException exception) {
        assertThat(exception.getErrorCode()).isEqualTo(ErrorCode.DATA_CORRUPTED);
      }
    }
  }

  private void assertHoldsFixtureTable() throws IOException {
    TableState table =
        stateMachine.getState().getLatestSnapshot().findTable("events").orElseThrow();
    objectStore.writeObject(table.getManifests().getFirst().path(), readFixture("manifest")).join();
    assertThat(table.findFiles(BucketRange.ALL, TimeRange.ALL))
        .extracting(DataFile::rowCount)
        .containsExactly(1L, 1L, 1L, 1L, 1L);
    assertThat(table.getSourcePositions())
        .containsExactly(Map.entry(0, new SourcePosition("topic-1", 5, 0)));
    assertThat(table.getDefinition().schema().getColumn(13))
        .isEqualTo(new Column(13, "user_id", DataType.BIGINT, true));
    assertThat(stateMachine.getState().getProperties(""))
        .extractingByKey("key")
        .extracting(Catalog.Property::value)
        .isEqualTo("value");
  }

  private static byte[] readFixture(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource("format-v1/" + name + ".bin"));
  }
}
