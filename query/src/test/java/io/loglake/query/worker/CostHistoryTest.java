package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.query.worker.CostHistory.CostClass;
import org.junit.jupiter.api.Test;

class CostHistoryTest {
  private final CostHistory history = new CostHistory();

  @Test
  void classifiesANewSessionByItsFirstCostlyScan() {
    assertThat(recordScans(1, -10)).isEqualTo(CostClass.UNKNOWN);
    assertThat(recordScans(1, 100)).isEqualTo(CostClass.COSTLY);
  }

  @Test
  void ignoresOutliersOfAnOrdinarySession() {
    recordScans(16, -1);

    assertThat(recordScans(8, 1000)).isEqualTo(CostClass.ORDINARY);
    assertThat(recordScans(1, 1000)).isEqualTo(CostClass.COSTLY);
  }

  @Test
  void recoversAfterOrdinaryScansWhateverTheExcess() {
    recordScans(16, 1_000_000);

    assertThat(recordScans(12, -1)).isEqualTo(CostClass.COSTLY);
    assertThat(recordScans(1, -1)).isEqualTo(CostClass.ORDINARY);
  }

  private CostClass recordScans(int scanCount, long excessNanos) {
    for (int index = 0; index < scanCount; index++) {
      history.recordScan(excessNanos);
    }
    return history.getCostClass();
  }
}
