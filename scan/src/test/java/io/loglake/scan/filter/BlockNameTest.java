package io.loglake.scan.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockNameTest {
  @Test
  void retainsNoLiteralsOfLongList() {
    assertThat(ExpressionSizes.estimateHeapBytes(createName("in", "a").parts())).isLessThan(1000);
  }

  @Test
  void distinguishesLongListsByEveryPart() {
    assertThat(createName("in", "a", "b")).isEqualTo(createName("in", "a", "b"));
    assertThat(
            List.of(
                createName("in", "a", "b"),
                createName("coalesce", "a", "b"),
                createName("in", "b", "a"),
                createName("in", "ab", ""),
                createName("in", "ab"),
                createName("in", "a", "null"),
                createName("in", "a", null)))
        .doesNotHaveDuplicates();
  }

  private static BlockName createName(String function, String... lastValues) {
    List<Expression> arguments =
        Stream.concat(
                IntStream.range(0, 10_000).mapToObj(Integer::toString), Arrays.stream(lastValues))
            .<Expression>map(value -> new Literal(value, DataType.VARCHAR))
            .toList();
    return BlockName.of(List.of(10), new Call(function, arguments, DataType.BOOLEAN));
  }
}
