package io.loglake.workload.varied;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.SqlRenderer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShapeSetTest {
  private static final long START_MILLIS = 1_770_000_000_000L;

  @ParameterizedTest
  @EnumSource
  void drawsReproducibleQueriesWithFreshLiterals(TableProfile profile) {
    RowGenerator rows = profile.createGenerator(1, 1_000_000);
    List<VariedShape> shapes =
        Arrays.stream(ShapeSet.values()).flatMap(set -> set.listShapes(profile).stream()).toList();

    assertThat(shapes).extracting(VariedShape::name).doesNotHaveDuplicates();
    for (VariedShape shape : shapes) {
      LongFunction<String> drawSql =
          seed ->
              new SqlRenderer("events")
                  .renderStatement(
                      shape.drawQuery(
                          profile.getRoles(),
                          rows,
                          new QueryScope(
                              seed, START_MILLIS + seed, START_MILLIS + 3_600_000, false)),
                      "");
      assertThat(drawSql.apply(1))
          .as(shape.name())
          .isEqualTo(drawSql.apply(1))
          .isNotEqualTo(drawSql.apply(2));
    }
  }
}
