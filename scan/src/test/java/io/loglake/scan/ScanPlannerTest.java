package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.scan.task.ScanPlan;
import io.loglake.workload.EventSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScanPlannerTest {
  private static final TableDefinition TABLE =
      new TableDefinition(TestTable.TABLE_ID, "events", EventSchema.TABLE_SCHEMA, Map.of());

  private final Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
  private final Expression isClick = plans.compare("event_type", "=", "click");

  @Test
  void plansAnAggregateWithTheColumnsThatItReads() {
    PlanNode report =
        Plans.aggregate(
            plans.scan(List.of(isClick)),
            List.of(plans.column("region")),
            List.of(Measure.of("sum", plans.column("amount"))));

    assertThat(ScanPlanner.describePlan(report, TABLE))
        .isEqualTo("aggregate of [event_type, region, amount]");
  }

  @Test
  void separatesTheTimeRangeOfAFunnelFromItsConditions() {
    PlanNode levels =
        Plans.countLevels(
            plans.funnel(
                List.of(plans.compare("event_time", ">=", 5L), isClick),
                List.of(),
                1000,
                List.of(isClick, isClick)));

    assertThat(ScanPlanner.createPlan(levels, TABLE))
        .isInstanceOfSatisfying(
            ScanPlan.Funnel.class,
            plan -> {
              assertThat(plan.read().predicates().times())
                  .isEqualTo(new TimeRange(5, Long.MAX_VALUE));
              assertThat(plan.read().predicates().residual()).containsExactly(isClick);
            });
  }

  @Test
  void searchesOnlyForAFewLatestRows() {
    assertThat(ScanPlanner.createPlan(plans.latestRows(List.of(), true, false, 100), TABLE))
        .isInstanceOf(ScanPlan.LatestRows.class);
    assertThat(ScanPlanner.createPlan(plans.latestRows(List.of(), true, false, 100_001), TABLE))
        .isInstanceOf(ScanPlan.EngineOperator.class);
  }

  @Test
  void leavesAnAggregateOfAggregatesByKeyToTheStateOfTheCache() {
    PlanNode countsByKey =
        Plans.aggregate(
            plans.scan(List.of()), List.of(plans.column("user_id")), List.of(Measure.of("count")));
    PlanNode total = Plans.aggregate(countsByKey, List.of(), List.of(Measure.of("count")));

    assertThat(ScanPlanner.createPlan(total, TABLE))
        .isEqualTo(new ScanPlan.KeyOrder(total, true, new ScanPlan.EngineOperator(total)));
  }

  @Test
  void hasNoPlanForAnotherTable() {
    assertThat(
            ScanPlanner.describePlan(
                new PlanNode.TableScan(TestTable.TABLE_ID + 1, EventSchema.TABLE_SCHEMA.columns()),
                TABLE))
        .isNull();
  }
}
