package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryClassifierTest {
  private long recentStartMillis;
  private boolean evictsOldRows;
  private final QueryClassifier classifier =
      new QueryClassifier(new RowEstimator(), () -> recentStartMillis, () -> evictsOldRows);

  @Test
  void limitsScansOfOldRowsBesideDashboardsInAColdStartAndThenOnlyInAFullCache() {
    for (int index = 0; index < 9; index++) {
      assertThat(classifier.isUncached(() -> false)).isFalse();
    }
    assertThat(classifier.isUncached(() -> true)).isTrue();

    recentStartMillis += QueryClassifier.COLD_START.toMillis();
    assertThat(classifier.isUncached(() -> true)).isFalse();

    evictsOldRows = true;
    assertThat(classifier.isUncached(() -> true)).isTrue();
    assertThat(classifier.isUncached(() -> false)).isFalse();
  }

  @Test
  void limitsNoScanOfAColdStartIfMostReadOldRows() {
    for (int index = 0; index < 100; index++) {
      boolean readsOldRows = index % 3 != 0;
      assertThat(classifier.isUncached(() -> readsOldRows)).isFalse();
    }
  }
}
