package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.cache.block.Block;
import io.loglake.cache.dictionary.DictionaryBudget;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class VariableColumnEncoderTest {
  @Test
  void keepsOnlyOnePageOfWideTextOnTheHeap() {
    int rowCount = 1000;
    ColumnVector page = Vectors.createVector(DataType.VARCHAR, List.of("x".repeat(100_000)));
    ColumnCodec codec =
        new ColumnCodec(
            new Column(1, "text", DataType.VARCHAR, true),
            false,
            new DictionaryBudget(1 << 20, 1 << 20, _ -> {}),
            0);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Block block =
        codec.encodeColumn(
            Collections.nCopies(rowCount, page), rowCount, RowMapping.ofSingleRows(rowCount));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(10_000_000);
    assertThat(block.getSizeBytes()).isGreaterThan(100_000_000);
    block.release();
  }
}
