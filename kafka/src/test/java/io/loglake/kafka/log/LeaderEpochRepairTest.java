package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The intact log has four batches of two records, with the epochs 1, 1, 3 and 5, in two segments.
 */
class LeaderEpochRepairTest {
  private static final List<EpochEntry> ENTRIES =
      List.of(new EpochEntry(1, 0), new EpochEntry(3, 4), new EpochEntry(5, 6));

  @TempDir private Path directory;

  @Test
  void repairsEachChangedDigit() throws IOException {
    writeLog(1, 1, 3, 5);
    writeCopy();
    for (int index = 0; index < ENTRIES.size(); index++) {
      for (int digit = 0; digit <= 9; digit++) {
        EpochEntry entry = ENTRIES.get(index);
        for (EpochEntry changed :
            List.of(
                new EpochEntry(digit, entry.startOffset()), new EpochEntry(entry.epoch(), digit))) {
          EpochEntry[] entries = ENTRIES.toArray(EpochEntry[]::new);
          entries[index] = changed;

          assertThat(repairEntries(List.of(entries))).as("%s", changed).isEqualTo(ENTRIES);
        }
      }
    }
  }

  @Test
  void repairsWithoutACopyIfTwoBatchesContradict() throws IOException {
    writeLog(1, 1, 3, 5);

    assertThat(repairEntries(List.of(new EpochEntry(2, 0), ENTRIES.get(1), ENTRIES.get(2))))
        .isEqualTo(ENTRIES);
  }

  @Test
  void findsAnEpochThatSpansSegments() throws IOException {
    writeLog(1, 1, 1, 3, 3, 3, 3, 3);

    assertThat(repairEntries(List.of(new EpochEntry(1, 0), new EpochEntry(3, 16))))
        .containsExactly(new EpochEntry(1, 0), new EpochEntry(3, 6));
  }

  @Test
  void keepsTheCheckpointIfOneBatchHeaderIsCorrupt() throws IOException {
    writeLog(1, 1, 3, 7);

    assertThat(repairEntries(ENTRIES)).isEqualTo(ENTRIES);
    writeCopy();
    assertThat(repairEntries(ENTRIES)).isEqualTo(ENTRIES);
  }

  @Test
  void keepsTheCheckpointIfTheCopyIsCorrupt() throws IOException {
    writeLog(1, 1, 3, 5);
    Files.writeString(directory.resolve("leader-epochs.v1"), "events-0 p 0\nevents-0 7 4\n\n");
    List<EpochEntry> trimmedEntries = List.of(new EpochEntry(3, 5), ENTRIES.get(2));

    assertThat(repairEntries(trimmedEntries)).isEqualTo(trimmedEntries);
  }

  private List<EpochEntry> repairEntries(List<EpochEntry> entries) throws IOException {
    var checkpoint = SegmentFiles.openEpochCheckpoint(directory.resolve("events-0"));
    checkpoint.write(entries);
    new LeaderEpochRepair(directory).repairCheckpoints();
    return checkpoint.read();
  }

  private void writeCopy() throws IOException {
    Files.writeString(
        directory.resolve("leader-epochs.v1"), "events-0 1 0\nevents-0 3 4\nevents-0 5 6\n");
  }

  private void writeLog(int... epochs) throws IOException {
    Path logPath = Files.createDirectory(directory.resolve("events-0"));
    var record = new SimpleRecord(new byte[1]);
    for (int index = 0; index < epochs.length; index++) {
      MemoryRecords batch =
          MemoryRecords.withRecords(2L * index, Compression.NONE, epochs[index], record, record);
      Files.write(
          logPath.resolve("%020d.log".formatted(index / 2 * 4)),
          Utils.toArray(batch.buffer()),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }
}
