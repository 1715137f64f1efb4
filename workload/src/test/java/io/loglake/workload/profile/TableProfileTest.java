package io.loglake.workload.profile;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TableProfileTest {
  private static final long START_MILLIS = 1_770_000_000_000L;
  private static final int ROW_COUNT = 100_000;

  @ParameterizedTest
  @EnumSource
  void generatesRequestedRowCount(TableProfile profile) {
    List<Batch> batches =
        profile.generateBatches(
            profile.createGenerator(1, ROW_COUNT),
            START_MILLIS,
            START_MILLIS + profile.getHistory().toMillis(),
            0,
            0);

    assertThat(batches.stream().mapToInt(Batch::rowCount).sum()).isBetween(93_000, 107_000);
    assertThat(batches.getFirst().columns()).hasSameSizeAs(profile.getSchema().columns());
  }

  @ParameterizedTest
  @EnumSource
  void generatesSameUniqueRowsForAnyDivisionOfTime(TableProfile profile) {
    String rowId = profile.getRoles().rowId().name();
    List<String> whole = listValues(profile, rowId, 1);
    List<String> divided = listValues(profile, rowId, 8);

    assertThat(new HashSet<>(divided))
        .hasSize(whole.size())
        .hasSize(divided.size())
        .isEqualTo(new HashSet<>(whole));
  }

  @Test
  void givesMostVisitorsUnderSixRows() {
    Map<String, Integer> rowCounts = new HashMap<>();
    listValues(TableProfile.VISITORS, "visitor_id", 1)
        .forEach(visitor -> rowCounts.merge(visitor, 1, Integer::sum));

    assertThat(rowCounts.values().stream().filter(count -> count < 6).count())
        .isGreaterThan(rowCounts.size() * 8L / 10);
  }

  private static List<String> listValues(TableProfile profile, String column, int windowCount) {
    RowGenerator generator = profile.createGenerator(1, ROW_COUNT);
    long windowMillis = profile.getHistory().toMillis() / windowCount;
    List<String> values = new ArrayList<>();
    for (int window = 0; window < windowCount; window++) {
      long startMillis = START_MILLIS + window * windowMillis;
      generator.generateRows(
          startMillis,
          startMillis + windowMillis,
          row -> values.add(String.valueOf(row.getValue(column))));
    }
    return values;
  }
}
