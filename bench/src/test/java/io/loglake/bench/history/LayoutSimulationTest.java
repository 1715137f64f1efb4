package io.loglake.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.core.config.Settings;
import io.loglake.core.table.DataFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutSimulationTest {
  private static final Dataset DATASET =
      new DatasetOptions(0.0005, Duration.ofDays(8))
          .createHistoryDataset("events", 1_800_000_123_456L, 100, true);

  /** The small target makes compaction split days into many bucket ranges. */
  @ParameterizedTest
  @ValueSource(longs = {4 << 20, 32 << 10})
  void putsEachRowInOneFileOfAboutTheTargetSize(long targetBytes) {
    List<PlannedFile> files =
        LayoutSimulation.planFiles(
            DATASET,
            new Settings(Map.of("compaction.target_file_size", Long.toString(targetBytes))),
            1);

    LongStream.Builder expectedIds = LongStream.builder();
    MissingRows missingRows = new MissingDay(DATASET).getInitiallyMissingRows();
    DATASET
        .generator()
        .generateEvents(
            DATASET.getStartMillis(),
            DATASET.liveStartMillis(),
            _ -> true,
            event -> {
              if (!missingRows.containsRow(event)) {
                expectedIds.add(event.getEventId());
              }
            });
    LongStream.Builder actualIds = LongStream.builder();
    files.forEach(
        file ->
            file.generateBuckets(
                DATASET, events -> events.forEach(event -> actualIds.add(event.getEventId()))));
    assertThat(
            Arrays.mismatch(
                actualIds.build().sorted().toArray(), expectedIds.build().sorted().toArray()))
        .isEqualTo(-1);
    assertThat(
            files.stream()
                .map(PlannedFile::metadata)
                .filter(file -> file.level() > 1)
                .mapToLong(DataFile::sizeBytes)
                .max()
                .orElseThrow())
        .isBetween(targetBytes / 3, 2 * targetBytes);
    assertThat(files.stream().map(PlannedFile::metadata).filter(file -> file.level() > 1))
        .anyMatch(file -> file.level() == 3)
        .allMatch(
            file ->
                Duration.ofMillis(file.times().minMillis()).toDays()
                    == Duration.ofMillis(file.times().maxMillis()).toDays());
  }
}
