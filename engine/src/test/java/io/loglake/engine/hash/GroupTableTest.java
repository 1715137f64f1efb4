package io.loglake.engine.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
  private static final int KEY_RANGE = 500_000;

  private final Random random = new Random(1);
  private final Map<Object, Integer> expectedIds = new LinkedHashMap<>();

  @ParameterizedTest(name = "firstKey={0}")
  @ValueSource(longs = {0, -250_000, Long.MIN_VALUE, Long.MAX_VALUE - KEY_RANGE})
  void keepsItsIdsAfterSwitchingToADirectIndex(long firstKey) {
    GroupTable table = createTable(DataType.BIGINT);
    insertKeys(table, DataType.BIGINT, 2, () -> firstKey + random.nextInt(KEY_RANGE));
    assertThat(table.prepareDirectIndex(KEY_RANGE)).isFalse();
    assertThat(table.prepareDirectIndex(Long.MAX_VALUE)).isTrue();
    Supplier<Object> mixedKeys =
        () ->
            switch (random.nextInt(20)) {
              case 0 -> null;
              case 1 -> random.nextLong();
              case 2 -> firstKey + random.nextInt(-KEY_RANGE, 2 * KEY_RANGE);
              default -> firstKey + random.nextInt(KEY_RANGE);
            };

    insertKeys(table, DataType.BIGINT, 40, mixedKeys);

    assertThat(table.getHashedGroupCount()).isBetween(1, table.getGroupCount() / 4);
    checkTable(table, DataType.BIGINT, mixedKeys);
  }

  @Test
  void refusesADirectIndexForKeysThatSpanAllLongs() {
    GroupTable table = createTable(DataType.BIGINT);
    insertKeys(
        table, DataType.BIGINT, 1, () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE);

    assertThat(table.prepareDirectIndex(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void storesTextOfAnyLengthAcrossPages() {
    GroupTable table = createTable(DataType.VARCHAR);
    Supplier<Object> texts =
        () ->
            switch (random.nextInt(2000)) {
              case 0 -> null;
              case 1 -> "";
              case 2 -> "x".repeat(100_000 * random.nextInt(1, 5));
              default -> "https://example.com/" + random.nextInt(60_000);
            };

    insertKeys(table, DataType.VARCHAR, 20, texts);

    checkTable(table, DataType.VARCHAR, texts);
  }

  private static GroupTable createTable(DataType type) {
    return new GroupTable(List.of(type), MemoryAccount.createUnlimited());
  }

  private void insertKeys(GroupTable table, DataType type, int batchCount, Supplier<Object> keys) {
    for (int batch = 0; batch < batchCount; batch++) {
      List<Object> values = drawKeys(keys);
      int[] expected =
          values.stream()
              .mapToInt(key -> expectedIds.computeIfAbsent(key, _ -> expectedIds.size()))
              .toArray();
      assertThat(Arrays.copyOf(table.insertRows(createBatch(type, values)), values.size()))
          .isEqualTo(expected);
    }
  }

  /** Checks the stored keys, and lookups of present and absent ones. */
  private void checkTable(GroupTable table, DataType type, Supplier<Object> keys) {
    Batch stored = new Batch(table.getKeys(0, table.getGroupCount()), table.getGroupCount());
    assertThat(Vectors.toRows(List.of(type), stored).stream().map(List::getFirst).toList())
        .isEqualTo(new ArrayList<>(expectedIds.keySet()));
    List<Object> probes = drawKeys(keys);
    assertThat(table.createFinder().findGroups(createBatch(type, probes)))
        .contains(-1)
        .isEqualTo(probes.stream().mapToInt(key -> expectedIds.getOrDefault(key, -1)).toArray());
  }

  private static List<Object> drawKeys(Supplier<Object> keys) {
    return Stream.generate(keys).limit(4096).toList();
  }

  private static Batch createBatch(DataType type, List<Object> values) {
    return new Batch(List.of(Vectors.createVector(type, values)), values.size());
  }
}
