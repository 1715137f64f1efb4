package io.loglake.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ParallelEncodingTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 10)
        .flatMap(seed -> LongStream.of(seed, RandomTable.FIRST_CLUSTERED_SEED + seed));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void writesTheSameFileWithSeveralThreads(long seed) {
    RandomTable table = DataFileTest.createTable(seed);

    EncodedFile expected =
        DataFileWriter.writeLevel0File(table.schema, 1, 1, "file", table.batches);
    EncodedFile actual = DataFileWriter.writeLevel0File(table.schema, 1, 4, "file", table.batches);

    assertThat(actual.file()).isEqualTo(expected.file());
    assertThat(actual.content()).isEqualTo(expected.content());
  }
}
