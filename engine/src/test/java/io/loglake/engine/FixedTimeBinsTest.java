package io.loglake.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.function.FixedTimeBins;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Timestamps;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixedTimeBinsTest {
  private static final ColumnReference TIME = new ColumnReference(0, DataType.TIMESTAMPTZ);

  @ParameterizedTest
  @CsvSource({
    "UTC, week, 2024-01-01, 2025-01-01, true",
    "Asia/Tokyo, day, 2024-01-01, 2025-01-01, true",
    "Asia/Kathmandu, hour, 2024-01-01, 2025-01-01, true",
    "America/New_York, hour, 2024-01-01, 2025-01-01, true",
    "America/New_York, day, 2024-04-01, 2024-11-01, true",
    "America/New_York, day, 2024-03-01, 2024-04-01, false",
    "America/New_York, week, 2024-03-11, 2024-04-01, false",
    "Australia/Lord_Howe, minute, 2024-01-01, 2025-01-01, true",
    "Australia/Lord_Howe, hour, 2024-01-01, 2025-01-01, false"
  })
  void findsBinsOnlyWhereTheyEqualTheTruncation(
      String zone, String unit, LocalDate start, LocalDate end, boolean expectsBins) {
    Expression truncation =
        FunctionCatalog.createCall(
            "date_trunc", List.of(new Literal(unit, DataType.VARCHAR), TIME), ZoneId.of(zone));
    TimeRange range =
        new TimeRange(Timestamps.toMicros(start) / 1000, Timestamps.toMicros(end) / 1000);

    FixedTimeBins bins = FixedTimeBins.findBins(truncation, () -> range);

    assertThat(bins != null).isEqualTo(expectsBins);
    if (bins != null) {
      long[] times =
          LongStream.iterate(
                  range.minMillis(), time -> time <= range.maxMillis(), time -> time + 900_000)
              .toArray();
      LongVector truncated =
          (LongVector)
              ExpressionCompiler.compile(truncation)
                  .evaluate(
                      new Batch(List.of(new LongVector(times, null, times.length)), times.length));
      assertThat(
              LongStream.of(times)
                  .map(time -> time - Math.floorMod(time - bins.originMillis(), bins.widthMillis()))
                  .toArray())
          .isEqualTo(truncated.values());
    }
  }
}
