package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.createCheckpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestTables;
import io.loglake.core.Json;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import io.loglake.core.table.TableChange;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StartPositionTest {
  @Test
  void refusesARangeUntilItsPartitionHasAStartOffset() {
    LocalCatalog catalog = new LocalCatalog();
    long tableId = TestTables.createTable(catalog, "events");
    Checkpoint secondStripe = createCheckpoint(tableId, 100, 200);

    assertThat(catalog.commitCheckpoint(secondStripe)).isInstanceOf(CommitResult.Conflict.class);

    catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition(TestTables.TOPIC_ID, 0, -1)));
    assertThat(catalog.commitCheckpoint(secondStripe)).isInstanceOf(CommitResult.Conflict.class);
    assertThat(catalog.commitCheckpoint(createCheckpoint(tableId, 0, 100)))
        .isInstanceOf(CommitResult.Committed.class);
    assertThat(catalog.commitCheckpoint(secondStripe)).isInstanceOf(CommitResult.Committed.class);
    assertThat(catalog.listSnapshots())
        .noneMatch(snapshot -> snapshot.operation() == TableChange.Operation.ALTER);
  }

  @Test
  void refusesARangeThatFollowsAnotherBatchAtTheCommittedOffset() {
    LocalCatalog catalog = new LocalCatalog();
    long tableId = TestTables.createTable(catalog, "events");
    var committed = new SourcePosition(TestTables.TOPIC_ID, 100, 0, new Fingerprint(90, 110, 1, 0));
    catalog.resetSourcePositions(tableId, Map.of(), Map.of(0, committed));

    assertThat(
            catalog.commitCheckpoint(
                createCheckpoint(tableId, 100, 200, new Fingerprint(90, 110, 2, 0))))
        .isInstanceOf(CommitResult.Conflict.class);
    assertThat(
            catalog.commitCheckpoint(createCheckpoint(tableId, 100, 200, committed.fingerprint())))
        .isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void replaysALoggedRangeOfAnEarlierVersionWithoutTheCheck() {
    String logged =
        "{\"partition\":0,\"startOffset\":5,\"end\":{\"topicId\":\"t\",\"nextOffset\":9,\"leaderEpoch\":0}}";

    assertThat(Json.decode(logged.getBytes(StandardCharsets.UTF_8), Checkpoint.SourceRange.class))
        .isEqualTo(new Checkpoint.SourceRange(0, 5, new SourcePosition("t", 9, 0), false, null));
  }

  private static Checkpoint createCheckpoint(long tableId, long startOffset, long endOffset) {
    return createCheckpoint(tableId, startOffset, endOffset, null);
  }

  private static Checkpoint createCheckpoint(
      long tableId, long startOffset, long endOffset, Fingerprint startFingerprint) {
    SourcePosition end = new SourcePosition(TestTables.TOPIC_ID, endOffset, 0);
    return new Checkpoint(
        tableId,
        List.of(new Checkpoint.SourceRange(0, startOffset, end, true, startFingerprint)),
        List.of(),
        List.of());
  }
}
