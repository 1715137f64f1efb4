package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.loglake.cache.block.Block;
import io.loglake.cache.dictionary.DictionaryBudget;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DensePage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnLayoutTest {
  private static final int RUN_COUNT = 200;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 60})
  void readsNumbersOfEveryWidthAndDensity(int maxRunLength) {
    Random random = new Random(maxRunLength);
    for (int bits = 1; bits <= Long.SIZE; bits++) {
      for (double nullShare : new double[] {0, 0.5, 0.9, 1}) {
        for (double changeShare : new double[] {0, 0.002, 1}) {
          int[] lengths = random.ints(RUN_COUNT, 1, maxRunLength + 1).toArray();
          checkNumbers(lengths, drawValues(random, lengths, bits, nullShare, changeShare));
        }
      }
    }
  }

  @Test
  void readsNumbersThatEqualAnOrigin() {
    long secondOrigin = new SplittableRandom(Long.MAX_VALUE).nextLong();
    for (List<Long> values :
        List.of(
            Arrays.asList(0L, null, (long) Integer.MIN_VALUE),
            Arrays.asList(0L, Integer.MIN_VALUE + 1L, (long) Integer.MAX_VALUE),
            Arrays.asList(0L, null, Integer.MAX_VALUE + 1L),
            Arrays.asList(Long.MIN_VALUE, null, Long.MIN_VALUE + 1),
            Arrays.asList(Long.MAX_VALUE, null, Long.MAX_VALUE - 1),
            Arrays.asList(Long.MIN_VALUE, Long.MAX_VALUE, secondOrigin))) {
      checkNumbers(new int[] {2, 1}, values.reversed());
    }
  }

  @Test
  void storesNoIndexForShortRuns() {
    int[] lengths = new int[10_000];
    Arrays.fill(lengths, 3);

    long sizeBytes =
        checkNumbers(lengths, LongStream.range(0, 30_000).mapToObj(row -> row % 3).toList());

    assertThat(sizeBytes).as("2 bits a row and 1 a run").isBetween(8750L, 9000L);
  }

  @Test
  void keepsShortConstantRunsInSmallSegments() {
    int[] lengths = new int[3000];
    Arrays.fill(lengths, 3);
    // Every tenth run is mixed.
    List<Long> values =
        LongStream.range(0, 9000).mapToObj(row -> row % 30 == 0 ? 4 : row / 3 % 4).toList();

    checkNumbers(lengths, values, column -> assertThat(column.getEntryCount()).isEqualTo(900));
  }

  /** Indexes keep the positions of entries while their column is evicted and loaded again. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 6, 7, 8, 10, 12})
  void keepsTheEntriesOfCodesWhileTheirDictionaryGrows(int runLength) {
    var dictionary =
        new ValueDictionary(DataType.VARCHAR, new DictionaryBudget(1 << 30, 16 << 20, _ -> {}));
    // Half of the runs are constant.
    List<String> values =
        IntStream.range(0, RUN_COUNT * runLength)
            .mapToObj(row -> "page" + (row < RUN_COUNT * runLength / 2 ? 0 : row % 2))
            .toList();
    List<Integer> expected = listFirstEntries(values, runLength, dictionary);

    for (int valueCount : new int[] {1000, 20_000, 70_000}) {
      List<String> newValues = IntStream.range(0, valueCount).mapToObj(Integer::toString).toList();
      var _ = listFirstEntries(newValues, 100, dictionary);

      assertThat(listFirstEntries(values, runLength, dictionary))
          .as("first entries at valueCount=%d", valueCount)
          .isEqualTo(expected);
    }
    dictionary.close();
  }

  /** Encodes {@code values} as codes, and returns the first entry of each run. */
  private static List<Integer> listFirstEntries(
      List<String> values, int runLength, ValueDictionary dictionary) {
    int[] runLengths = new int[values.size() / runLength];
    Arrays.fill(runLengths, runLength);
    Block extents = RowMappingTest.createExtents(IntStream.range(0, values.size()).toArray());
    Block runBlock = RowMappingTest.createRuns(runLengths);
    Block block =
        Objects.requireNonNull(
            CodeColumnEncoder.tryEncodeParts(
                List.of(DensePage.of(Vectors.createVector(DataType.VARCHAR, values))),
                values.size(),
                new RowMapping(new Runs(runBlock), new RowExtents(extents)),
                dictionary));
    FixedColumn column = new FixedColumn(block, DataType.VARCHAR, dictionary, new Runs(runBlock));
    List<Integer> firstEntries =
        IntStream.range(0, runLengths.length).mapToObj(column::getFirstEntry).toList();
    List.of(block, runBlock, extents).forEach(Block::release);
    return firstEntries;
  }

  @Test
  void readsTextKeysOfEveryForm() {
    String uuid = "0189f7e2-5c3b-7a41-9d0e-6b2f8c4a1e57";
    List<String> keys =
        Arrays.asList(
            null,
            "",
            "0",
            "00",
            "0a",
            "0A",
            "aA",
            "é",
            "0g",
            "abc",
            "0123456789",
            "0123456:",
            "0123456g",
            "0123456G",
            "0123456`",
            "012345é",
            "ABCDEF0123",
            "-".repeat(36),
            uuid,
            uuid.toUpperCase(Locale.ROOT),
            uuid.replace("-", ""),
            uuid.replace('-', '0'),
            uuid.replace('f', 'F'),
            uuid + "00");
    // No run has key 2, as happens in a time stripe.
    int[] runKeys =
        IntStream.range(0, 7 * keys.size()).map(run -> run / 7).filter(key -> key != 2).toArray();
    RowRanges ranges = new RowRanges();
    IntStream.range(0, runKeys.length).forEach(run -> ranges.addRange(run, 0, 1));

    Block block;
    try (RunKeys builder = new RunKeys(DataType.VARCHAR)) {
      builder.addRuns(
          Vectors.flatten(Vectors.createVector(DataType.VARCHAR, keys)),
          runKeys.clone(),
          runKeys.length);
      block = builder.build();
    }

    assertThat(listValues(new TextKeyColumn(block).readValues(ranges), DataType.VARCHAR))
        .isEqualTo(Arrays.stream(runKeys).mapToObj(keys::get).toList());
    assertThat(
            new TextKeyColumn(block)
                .readPackedKeys(new int[] {keys.indexOf(uuid) - 1}, 1)
                .getLength(0))
        .isEqualTo(17);
    block.release();
  }

  private static List<Long> drawValues(
      Random random, int[] runLengths, int bits, double nullShare, double changeShare) {
    List<Long> values = new ArrayList<>();
    for (int length : runLengths) {
      for (int offset = 0; offset < length; offset++) {
        Long drawn = random.nextDouble() < nullShare ? null : random.nextLong() >>> -bits;
        values.add(offset == 0 || random.nextDouble() < changeShare ? drawn : values.getLast());
      }
    }
    return values;
  }

  /** Encodes {@code values} from an input in reverse order, and returns the size of the block. */
  private static long checkNumbers(int[] runLengths, List<Long> values) {
    return checkNumbers(runLengths, values, _ -> {});
  }

  private static long checkNumbers(
      int[] runLengths, List<Long> values, Consumer<FixedColumn> layoutCheck) {

    int[] positions =
        IntStream.range(0, values.size()).map(row -> values.size() - 1 - row).toArray();
    Block extents = RowMappingTest.createExtents(positions);
    Block runBlock = RowMappingTest.createRuns(runLengths);
    Block block =
        NumberColumnEncoder.encodeNumbers(
            Lists.transform(
                Lists.partition(values.reversed(), 100),
                part -> DensePage.of(Vectors.createVector(DataType.BIGINT, part))),
            values.size(),
            new RowMapping(new Runs(runBlock), new RowExtents(extents)));
    extents.release();
    FixedColumn column = new FixedColumn(block, DataType.BIGINT, null, new Runs(runBlock));

    assertThat(listValues(column.readValues(new Runs(runBlock).getAllRows()), DataType.BIGINT))
        .isEqualTo(values);
    layoutCheck.accept(column);
    block.release();
    runBlock.release();
    return block.getSizeBytes();
  }

  private static List<Object> listValues(ColumnVector values, DataType type) {
    return IntStream.range(0, values.size())
        .mapToObj(row -> Vectors.getValue(values, type, row))
        .toList();
  }
}
