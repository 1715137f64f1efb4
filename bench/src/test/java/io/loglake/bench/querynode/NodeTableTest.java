package io.loglake.bench.querynode;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.config.Settings;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.SqlSession;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTableTest {
  @Test
  void commitsAndMergesCheckpointsWithoutChangingAnswers(@TempDir Path directory) {
    NodeTable table = new NodeTable(0.002);
    NodeFiles files = new NodeFiles(directory);
    int checkpointCount = NodeTable.LEVEL_1_CHECKPOINTS + NodeTable.MERGE_DELAY_CHECKPOINTS;
    table.planFiles(checkpointCount).forEach(files::writeIfMissing);

    try (NodeCluster cluster =
            new NodeCluster(table, files, directory, 1L << 30, Settings.DEFAULTS);
        SqlSession session = cluster.openSession(_ -> {})) {
      long historyRowCount = cluster.countRows();
      // The catalog refuses a merge whose rows differ from those of its inputs.
      IntStream.range(0, checkpointCount).forEach(_ -> cluster.commitCheckpoint());
      Batch result =
          session
              .prepareStatement("SELECT count(*) FROM events", List.of())
              .execute(List.of())
              .rows()
              .readAll()
              .getFirst();

      assertThat(table.getShards()).hasSize(11);
      assertThat(cluster.countRows()).isGreaterThan(historyRowCount);
      assertThat(Vectors.toRows(List.of(DataType.BIGINT), result))
          .containsExactly(List.of(cluster.countRows()));
    }
  }
}
