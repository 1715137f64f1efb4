package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.ReusedOffsets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TableVerifierTest {
  private final CompactionHarness harness = new CompactionHarness(Map.of());

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void countsRowsRejectedRecordsAndSkippedOffsets() {
    harness.appendRows(70_000, NOW_MILLIS);
    harness.commitOffsets(3, List.of());
    harness.appendRejectedRecord();
    assertThat(harness.verifyTable())
        .extracting("rowCount", "rejectedRecordCount", "skippedOffsetCount", "problems")
        .containsExactly(70_000L, 1L, 3L, List.of());
  }

  @Test
  void allowsOneMoreRowForEachReuseOfAnOffset() {
    DataFile file = harness.appendRows(10, NOW_MILLIS);
    new ReusedOffsets(List.of(new ReusedOffsets.Range(0, 0, 10, null)))
        .storeRanges(harness.catalog, harness.tableId, 1);

    appendCopy(file);
    assertThat(harness.verifyTable().problems()).isEmpty();

    appendCopy(file);
    assertThat(harness.verifyTable().problems())
        .isNotEmpty()
        .allMatch(problem -> problem.startsWith("A source offset has two rows"));
  }

  private void appendCopy(DataFile file) {
    String path = harness.catalog.allocateFilePath(harness.tableId);
    await(harness.store.writeObject(path, await(harness.store.readObject(file.path()))));
    harness.commitOffsets(
        0,
        List.of(
            new DataFile(
                path,
                0,
                file.rowCount(),
                file.sizeBytes(),
                file.footerBytes(),
                file.buckets(),
                file.times(),
                file.rowChecksum(),
                Map.of())));
  }

  @Test
  void reportsMissingFile() {
    DataFile file = harness.appendRows(10, NOW_MILLIS);
    await(harness.store.deleteObject(file.path()));
    assertThat(harness.verifyTable().problems())
        .singleElement()
        .asString()
        .contains("File is unreadable", file.path());
  }

  @Test
  void reportsACorruptByteAtAnyOffset() {
    DataFile file = harness.appendRows(10, NOW_MILLIS);
    byte[] content = await(harness.store.readObject(file.path()));

    for (int offset = 0; offset < content.length; offset++) {
      byte[] corrupt = content.clone();
      corrupt[offset] ^= 1;
      await(harness.store.deleteObject(file.path()));
      await(harness.store.writeObject(file.path(), corrupt));

      assertThat(harness.verifyTable().problems())
          .as("offset=%d, sizeBytes=%d", offset, content.length)
          .isNotEmpty()
          .allMatch(problem -> problem.contains(file.path()));
    }
  }

  @Test
  void reportsDuplicateOffsetsAndWrongCatalogEntry() {
    DataFile file = harness.appendRows(10, NOW_MILLIS);
    String path = harness.catalog.allocateFilePath(harness.tableId);
    await(harness.store.writeObject(path, await(harness.store.readObject(file.path()))));
    harness.commitOffsets(
        10,
        List.of(
            new DataFile(
                path,
                0,
                10,
                file.sizeBytes(),
                file.footerBytes(),
                file.buckets(),
                new TimeRange(0, 1),
                file.rowChecksum() + 1,
                Map.of())));
    assertThat(String.join("\n", harness.verifyTable().problems()))
        .contains(
            "A source offset has two rows",
            "Rows differ from the catalog entry",
            "outside the file's bucket or time range");
  }
}
