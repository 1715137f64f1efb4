package io.loglake.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FragmentTest {
  static Stream<DataType> listTypes() {
    DataType decimal = DataType.createDecimal(12, 2);
    return Stream.of(
        DataType.BIGINT,
        decimal,
        DataType.MAP,
        DataType.createArray(decimal),
        DataType.createArray(DataType.createArray(DataType.VARCHAR)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listTypes")
  void decodesTheTypesOfColumnsAndLiterals(DataType type) {
    PlanNode plan =
        new PlanNode.Project(
            new PlanNode.Input(0, List.of(type)),
            List.of(new Expression.ColumnReference(0, type), new Expression.Literal(null, type)));
    Fragment fragment = new Fragment(plan, Fragment.createCombineInput(plan), 10);

    assertThat(Fragment.decode(fragment.encode())).isEqualTo(fragment);
  }
}
