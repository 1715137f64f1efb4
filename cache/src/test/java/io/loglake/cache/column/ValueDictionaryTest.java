package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValueDictionaryTest {
  private static final long BUDGET_BYTES = 1 << 20;

  private final DictionaryBudget budget = new DictionaryBudget(BUDGET_BYTES);

  @Test
  void boundsTheArraysOfAllDictionariesAndLeavesRoomForSmallOnes() {
    List<ValueDictionary> dictionaries =
        IntStream.range(0, 4).mapToObj(_ -> new ValueDictionary(DataType.VARCHAR, budget)).toList();
    ValueDictionary small = new ValueDictionary(DataType.VARCHAR, budget);

    dictionaries.forEach(dictionary -> assertThat(encode(dictionary, createText(20_000))).isNull());

    assertThat(dictionaries).allMatch(ValueDictionary::isFull);
    assertThat(budget.getReservedBytes())
        .isBetween(
            dictionaries.stream().mapToLong(full -> full.getValues().getSizeBytes()).sum(),
            BUDGET_BYTES);
    assertThat(encode(small, createText(100))).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void returnsItsMemoryAndKeepsItsCodesWhenClosed() {
    ValueDictionary dictionary = new ValueDictionary(DataType.VARCHAR, budget);
    encode(dictionary, createText(100));

    dictionary.close();

    assertThat(budget.getReservedBytes()).isZero();
    assertThat(dictionary.findCodes(Set.of("value 7", "absent", 7L))).containsExactly(8);
  }

  @Test
  void doesNotReuseTheCodesOfAnotherDictionaryForTheSameFile() {
    DictionaryVector page = new DictionaryVector(new int[] {2, -1, 0}, createText(3), 3);
    ValueDictionary second = new ValueDictionary(DataType.VARCHAR, budget);
    encode(second, createText(3));

    assertThat(encode(new ValueDictionary(DataType.VARCHAR, budget), page))
        .containsExactly((char) 1, (char) 0, (char) 2);
    assertThat(encode(second, page)).containsExactly((char) 3, (char) 0, (char) 1);
  }

  @Test
  void givesEachNumberOneCodeInConcurrentEncoders() {
    ValueDictionary dictionary = new ValueDictionary(DataType.BIGINT, budget);

    IntStream.range(0, 16)
        .parallel()
        .forEach(
            seed -> {
              long[] numbers = new Random(seed).longs(50_000, -4000, 4000).toArray();
              char[] codes = encode(dictionary, new LongVector(numbers, null, numbers.length));
              long[] values = ((LongVector) dictionary.getValues()).values();
              assertThat(
                      IntStream.range(0, codes.length)
                          .mapToLong(row -> values[codes[row] - 1])
                          .toArray())
                  .isEqualTo(numbers);
            });

    assertThat(dictionary.getValues().size()).isEqualTo(8000);
  }

  private static char[] encode(ValueDictionary dictionary, ColumnVector values) {
    return DictionaryEncoder.encodeParts(List.of(values), values.size(), dictionary);
  }

  private static BytesVector createText(int count) {
    VectorBuilder builder = new VectorBuilder(DataType.VARCHAR);
    IntStream.range(0, count).forEach(index -> builder.appendValue("value " + index));
    return (BytesVector) builder.build();
  }
}
