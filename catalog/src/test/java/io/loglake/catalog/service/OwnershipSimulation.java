package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.backup.CatalogBackups;
import io.loglake.catalog.backup.CatalogRestorer;
import io.loglake.catalog.backup.RestoredTables;
import io.loglake.catalog.backup.StoreOwnership;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One seeded, single-threaded run of several catalogs on one object store. They commit, back up,
 * collect, trim a source, are rolled back and restore each other's backups, in the middle of each
 * other's object store calls.
 */
final class OwnershipSimulation {
  private static final int STEP_COUNT = 300;
  private static final int CLUSTER_COUNT = 3;
  private static final long TABLE_ID = 1;

  private final Random random;
  private final Map<String, Integer> eventCounts;
  private final ObjectStore objects = new MemoryObjectStore();
  private final ObjectStore faultyStore = new InterleavingStore(objects, this::injectFaults);
  private final ManifestStore manifestStore = new ManifestStore(() -> objects, 0, Runnable::run);
  private final List<Cluster> clusters = new ArrayList<>();
  private long trimmedOffset;
  private int nestingDepth;

  OwnershipSimulation(long seed, Map<String, Integer> eventCounts) {
    this.random = new Random(seed);
    this.eventCounts = eventCounts;
  }

  void run() {
    for (int index = 0; index < CLUSTER_COUNT; index++) {
      clusters.add(new Cluster());
    }
    TestTables.createTable(clusters.getFirst().catalog, "events");
    clusters.getFirst().writeBackup();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      checkInvariants();
    }
  }

  private void runStep() {
    Cluster cluster = clusters.get(random.nextInt(CLUSTER_COUNT));
    if (cluster.isBusy) {
      return;
    }
    cluster.isBusy = true;
    nestingDepth++;
    try {
      cluster.runOperation();
    } catch (LogLakeException exception) {
      assertThat(exception.getErrorCode())
          .as(exception.getMessage())
          .isIn(ErrorCode.UNAVAILABLE, ErrorCode.DUPLICATE_OBJECT);
      if (exception.getErrorCode() == ErrorCode.DUPLICATE_OBJECT) {
        countEvent("restore refused");
      }
    } finally {
      nestingDepth--;
      cluster.isBusy = false;
    }
  }

  /** The newest backup, and every state that passes the ownership check, must be complete. */
  private void checkInvariants() {
    var backups = new CatalogBackups(objects);
    checkImage(backups.readBackup(backups.findBackupsOfOtherCatalogs("").getFirst()));
    for (Cluster cluster : clusters) {
      if (cluster.hasTable() && !cluster.state.getHeader().needsRestore()) {
        var copy = new Cluster();
        copy.stateMachine.loadImage(cluster.stateMachine.createImage());
        try {
          copy.ownership.checkOwnership();
        } catch (LogLakeException _) {
          countEvent("superseded");
          continue;
        }
        checkImage(copy.state.createImage(false));
      }
    }
  }

  private void checkImage(CatalogState.Image image) {
    RestoredTables.selectTables(image, RestoreOptions.ofBackup(null), objects, manifestStore);
    assertThat(
            SnapshotState.fromImage(image.baseSnapshot(), manifestStore)
                .getTable(TABLE_ID)
                .getRowCount())
        .as("next offset, compared with the start of the trimmed source")
        .isGreaterThanOrEqualTo(trimmedOffset);
  }

  private void countEvent(String name) {
    eventCounts.merge(name, 1, Integer::sum);
  }

  private final class Cluster {
    final CatalogStateMachine stateMachine = new CatalogStateMachine(manifestStore);
    final CatalogState state = stateMachine.getState();
    final LocalCatalog catalog =
        new LocalCatalog("node", stateMachine, Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
    final StoreOwnership ownership =
        new StoreOwnership(stateMachine, faultyStore, this::submitAsLeader, random);
    final GarbageCollector collector =
        new GarbageCollector(state, faultyStore, this::submitAsLeader, ownership);
    final List<CatalogStateMachine.Image> diskCopies = new ArrayList<>();
    boolean isBusy;

    Cluster() {
      submitAsLeader(new Command.Initialize(ObjectPaths.createRandomId(random)));
    }

    boolean hasTable() {
      return state.getLatestSnapshot().snapshotId() > 0;
    }

    void runOperation() {
      CatalogState.Header header = state.getHeader();
      if (!hasTable() || header.needsRestore()) {
        if (random.nextInt(40) == 0) {
          var restorer = new CatalogRestorer(state, faultyStore, this::submitAsLeader, random);
          countEvent(
              restorer.restoreBackup(RestoreOptions.ofBackup(null), () -> {}).isPresent()
                  ? "restored backup"
                  : "restored own state");
        }
        return;
      }
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> appendRow();
        case 3 -> compactFiles();
        case 4 -> writeBackup();
        case 5 -> ownership.renewClaim();
        case 6 -> {
          collector.expireSnapshots(0, header.backupSnapshotId(), OpenSnapshots.Usage.NONE);
          collector.collectReplacedObjects(OpenSnapshots.Usage.NONE);
        }
        case 7 -> collector.collectOrphans(OpenSnapshots.Usage.NONE);
        case 8 ->
            submitAsLeader(
                new Command.AdvanceHeader(header.catalogId(), 0, 0, header.uploadEpoch() + 3, 0));
        case 9 -> trimSource();
        case 10 -> diskCopies.add(stateMachine.createImage());
        default -> rollBackSometimes();
      }
    }

    void writeBackup() {
      state.checkNotSuspended();
      submitAsLeader(
          new CatalogBackups(faultyStore).writeBackup(state.createImage(false), ownership));
    }

    private void appendRow() {
      long offset = TestTables.readTable(catalog, TABLE_ID).getRowCount();
      Checkpoint checkpoint = TestTables.createCheckpoint(catalog, TABLE_ID, 0, offset, offset + 1);
      Futures.await(faultyStore.writeObject(checkpoint.dataFiles().getFirst().path(), new byte[1]));
      catalog.commitCheckpoint(checkpoint);
    }

    private void compactFiles() {
      List<DataFile> inputs = TestTables.listFiles(catalog, TABLE_ID);
      if (!inputs.isEmpty()) {
        DataFile output =
            TestTables.createFile(
                catalog.allocateFilePath(TABLE_ID),
                1,
                inputs.stream().mapToLong(DataFile::rowCount).sum());
        Futures.await(faultyStore.writeObject(output.path(), new byte[1]));
        catalog.replaceFiles(TABLE_ID, Operation.COMPACT, inputs, List.of(output));
      }
    }

    private void trimSource() {
      long backupSnapshotId = state.getHeader().backupSnapshotId();
      if (backupSnapshotId > 0) {
        try (CatalogSnapshot backup = catalog.openSnapshot(backupSnapshotId)) {
          trimmedOffset =
              Math.max(trimmedOffset, backup.findTable(TABLE_ID).orElseThrow().getRowCount());
        }
      }
    }

    /** No witness and no client remembers the lost entries, as after a power loss. */
    private void rollBackSometimes() {
      if (!diskCopies.isEmpty() && random.nextInt(3) == 0) {
        stateMachine.loadImage(
            random.nextBoolean()
                ? diskCopies.getLast()
                : diskCopies.get(random.nextInt(diskCopies.size())));
        submitAsLeader(
            new Command.Suspend(
                state.getHeader().catalogId(),
                ObjectPaths.createRandomId(random),
                false,
                "reboot"));
        countEvent("rollback");
      }
    }

    private CommandResult submitAsLeader(Command command) {
      return catalog.submitRequest(new Request("", command)).throwIfError();
    }
  }

  /** May run steps of other clusters, and may fail the current object store call. */
  private void injectFaults() {
    if (nestingDepth == 1 && random.nextInt(20) == 0) {
      for (int count = random.nextInt(100); count > 0; count--) {
        runStep();
      }
    }
    if (nestingDepth > 0 && random.nextInt(100) == 0) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected fault");
    }
  }
}
