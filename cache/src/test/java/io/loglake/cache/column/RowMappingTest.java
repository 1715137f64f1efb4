package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.loglake.cache.block.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowMappingTest {
  @Test
  void readsPositionsOfEncodedExtents() {
    int[] positions = {5, 6, 7, Integer.MAX_VALUE - 1, 0, 1, 300, 299, 1 << 21, 9};

    RowRanges ranges = new RowRanges();
    ranges.addRange(0, 1, 2);
    ranges.addRange(1, 0, 2);
    ranges.addRange(1, 3, 3);
    ranges.addRange(2, 0, 1);
    Block runs = createRuns(3, 6, 1);
    Block block = createExtents(positions);

    int[] result = new RowExtents(block).readPositions(new Runs(runs), ranges);
    runs.release();
    block.release();

    assertThat(result).containsExactly(6, 7, Integer.MAX_VALUE - 1, 0, 300, 299, 1 << 21, 9);
  }

  @Test
  void readsExtentsThatSpanRunsInAnyOrder() {
    Random random = new Random(1);
    int[] positions = new int[30_000];
    for (int row = 1; row < positions.length; row++) {
      positions[row] = random.nextInt(50) == 0 ? random.nextInt(1 << 20) : positions[row - 1] + 1;
    }

    Block runs = createRuns(IntStream.range(0, 10_000).map(_ -> 3).toArray());
    int[] rows = random.ints(5000, 0, positions.length).toArray();
    RowRanges ranges = new RowRanges();
    Arrays.stream(rows).forEach(row -> ranges.addRange(row / 3, row % 3, 1));

    Block block = createExtents(positions);

    assertThat(block.getSizeBytes()).as("1 bit a row and 3 bytes an extent").isLessThan(6000);
    assertThat(new RowMapping(new Runs(runs), new RowExtents(block)).listPositions())
        .isEqualTo(positions);
    assertThat(new RowExtents(block).readPositions(new Runs(runs), ranges))
        .isEqualTo(Arrays.stream(rows).map(row -> positions[row]).toArray());
    block.release();
    runs.release();
  }

  @Test
  void mapsBitmapsToPositionsAndBack() {
    Random random = new Random(1);
    List<List<Integer>> parts =
        new ArrayList<>(Lists.partition(IntStream.range(0, 5000).boxed().toList(), 70));
    parts.addAll(Lists.partition(IntStream.range(5000, 6000).boxed().toList(), 1));
    Collections.shuffle(parts, random);
    int[] positions = parts.stream().flatMap(List::stream).mapToInt(position -> position).toArray();
    BitSet rows = new BitSet();
    random.ints(4000, 0, positions.length).forEach(rows::set);
    long[] rowWords = Arrays.copyOf(rows.toLongArray(), 94);
    long[] positionWords = new long[95];
    Block block = createExtents(positions);

    new RowExtents(block).scatterBits(rowWords, positions.length, positionWords);
    assertThat(BitSet.valueOf(positionWords).stream().toArray())
        .isEqualTo(rows.stream().map(row -> positions[row]).sorted().toArray());

    Arrays.fill(positionWords, 0x5555_5555_5555_5555L);
    new RowExtents(block).gatherBits(positionWords, positions.length, rowWords);
    block.release();
    assertThat(BitSet.valueOf(rowWords).stream().toArray())
        .isEqualTo(rows.stream().filter(row -> positions[row] % 2 == 0).toArray());
  }

  static Block createExtents(int[] positions) {
    try (RowExtents.Builder extents = new RowExtents.Builder(positions.length)) {
      Lists.partition(Ints.asList(positions), 70)
          .forEach(part -> extents.addRows(Ints.toArray(part), part.size()));
      return extents.build();
    }
  }

  static Block createRuns(int... lengths) {
    try (Runs.Builder runs = new Runs.Builder()) {
      Arrays.stream(lengths).forEach(length -> runs.addRun(0, 0, length, length - 1));
      return runs.build();
    }
  }
}
