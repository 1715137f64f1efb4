package io.loglake.engine.function;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitPartTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "aa", "éa", "aba", "x"})
  void findsPartsInBytesAsInText(String delimiter) {
    Random random = new Random(1);
    List<String> texts =
        Stream.generate(
                () ->
                    random.nextInt(9) == 0
                        ? null
                        : random
                            .ints(random.nextInt(9), 0, 3)
                            .mapToObj(List.of("a", "b", "é")::get)
                            .collect(Collectors.joining()))
            .limit(2000)
            .toList();
    Batch batch = new Batch(List.of(Vectors.createVector(DataType.VARCHAR, texts)), texts.size());
    for (int fieldNumber : new int[] {1, 2, 3, Integer.MAX_VALUE}) {
      Call call =
          new Call(
              "split_part",
              List.of(
                  new ColumnReference(0, DataType.VARCHAR),
                  new Literal(delimiter, DataType.VARCHAR),
                  new Literal((long) fieldNumber, DataType.INTEGER)),
              DataType.VARCHAR);

      ColumnVector parts = ExpressionCompiler.compile(call).evaluate(batch);

      assertThat(
              IntStream.range(0, texts.size())
                  .mapToObj(row -> Vectors.getValue(parts, DataType.VARCHAR, row))
                  .toList())
          .isEqualTo(
              Lists.transform(
                  texts,
                  text ->
                      text == null
                          ? null
                          : Iterables.get(
                              Splitter.on(delimiter).split(text), fieldNumber - 1, "")));
    }
  }
}
