package io.loglake.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import java.util.List;
import org.junit.jupiter.api.Test;

class SemiJoinsTest {
  @Test
  void replacesAnInnerJoinOnlyIfEqualKeysAreIdentical() {
    assertThat(
            List.of(
                DataType.BIGINT,
                DataType.VARCHAR,
                DataType.DOUBLE,
                DataType.NUMERIC,
                DataType.INTERVAL))
        .filteredOn(type -> SemiJoins.isMembershipTest(createJoinWithDistinctKeys(type)))
        .containsExactly(DataType.BIGINT, DataType.VARCHAR);
  }

  private static PlanNode.Join createJoinWithDistinctKeys(DataType type) {
    PlanNode rows = new PlanNode.Input(0, List.of(type));
    PlanNode keys = new PlanNode.Aggregate(rows, List.of(0), List.of());
    return new PlanNode.Join(PlanNode.JoinType.INNER, rows, keys, List.of(0), List.of(0), null);
  }
}
