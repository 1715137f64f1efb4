package io.loglake.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.TextCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueBoundsTest {
  private static final int PAGE_COUNT = 300;
  private static final List<String> CHARACTERS = List.of("\0", "a", "b", "é");

  @ParameterizedTest(name = "prefix={0}")
  @ValueSource(strings = {"", "x", "a/prefix"})
  void findsBoundsOfFlatText(String prefix) {
    Random random = new Random(prefix.length());
    ValueBounds bounds = new ValueBounds(DataType.VARCHAR);
    for (int page = 0; page < PAGE_COUNT; page++) {
      List<String> values = generateValues(prefix, random);
      BytesVector vector = createVector(values);

      bounds.addText(vector, TextCodec.findCommonPrefixLength(vector), 0);

      assertLastPageBounds(bounds, values);
    }
  }

  @ParameterizedTest(name = "prefix={0}")
  @ValueSource(strings = {"", "a/prefix"})
  void findsBoundsOfCodesWhileDictionaryGrows(String prefix) {
    Random random = new Random(prefix.length());
    ValueBounds bounds = new ValueBounds(DataType.VARCHAR);
    List<String> entries = new ArrayList<>();
    for (int page = 0; page < PAGE_COUNT; page++) {
      entries.addAll(page % 10 == 0 ? generateValues(prefix, random) : List.of());
      int[] codes = random.ints(1 + random.nextInt(20), 0, entries.size()).toArray();

      bounds.addCodes(createVector(entries), codes, codes.length, 0);

      assertLastPageBounds(bounds, Arrays.stream(codes).mapToObj(entries::get).toList());
    }
  }

  /** The values are shorter than the length at which bounds are truncated. */
  private static List<String> generateValues(String prefix, Random random) {
    return Stream.generate(
            () ->
                random
                    .ints(random.nextInt(12), 0, 1 + random.nextInt(CHARACTERS.size()))
                    .mapToObj(CHARACTERS::get)
                    .collect(Collectors.joining("", prefix, "")))
        .limit(1 + random.nextInt(40))
        .toList();
  }

  private static BytesVector createVector(List<String> values) {
    List<List<Object>> rows = values.stream().map(List::<Object>of).toList();
    return (BytesVector) Vectors.createBatch(List.of(DataType.VARCHAR), rows).getColumn(0);
  }

  private static void assertLastPageBounds(ValueBounds bounds, List<String> values) {
    ColumnIndex index = Objects.requireNonNull(bounds.getColumnIndex());
    assertThat(index.getMin_values().getLast().array())
        .isEqualTo(Collections.min(values).getBytes(StandardCharsets.UTF_8));
    assertThat(index.getMax_values().getLast().array())
        .isEqualTo(Collections.max(values).getBytes(StandardCharsets.UTF_8));
  }
}
