package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.Block;
import org.junit.jupiter.api.Test;

class RowMappingTest {
  @Test
  void readsPositionsOfEncodedExtents() {
    int[] positions = {5, 6, 7, Integer.MAX_VALUE - 1, 0, 1, 300, 299, 1 << 21, 9};
    RowMapping.Builder builder = new RowMapping.Builder();
    builder.addRun(positions, 0, 3);
    builder.addRun(positions, 3, 9);
    builder.addRun(positions, 9, 10);
    RowRanges ranges = new RowRanges();
    ranges.addRange(0, 1, 2);
    ranges.addRange(1, 0, 2);
    ranges.addRange(1, 3, 3);
    ranges.addRange(2, 0, 1);
    Block block = builder.build().encode();

    int[] result = RowMapping.readPositions(block, ranges);
    block.release();

    assertThat(result).containsExactly(6, 7, Integer.MAX_VALUE - 1, 0, 300, 299, 1 << 21, 9);
  }
}
