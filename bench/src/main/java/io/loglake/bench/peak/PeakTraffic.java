package io.loglake.bench.peak;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.QueryLoad;
import io.loglake.bench.load.QueryRequest;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.load.Traffic;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The closed-loop scan clients of the peak benchmark, and their flags. */
final class PeakTraffic implements Traffic {
  @Option(
      names = "--scan-clients",
      paramLabel = "N",
      description =
          "Closed-loop clients; three in five run campaigns, the others funnels. Default: ${DEFAULT-VALUE}.")
  int scanClientCount = 300;

  @Option(
      names = "--varied-clients",
      paramLabel = "N",
      description =
          "Further closed-loop clients, which run the varied class. Default: ${DEFAULT-VALUE}.")
  int variedClientCount;

  @Option(
      names = "--varied-after",
      paramLabel = "T",
      description =
          "Start the varied clients this long into the measured time, to compare the other classes with and without them. Default: with the warm-up.")
  @Nullable Duration variedDelay;

  void validate(LoadOptions options) {
    Benchmarks.requireValid(
        scanClientCount >= 0 && variedClientCount >= 0,
        "Expected --scan-clients >= 0 and --varied-clients >= 0");
    Benchmarks.requireValid(
        variedDelay == null
            || (variedClientCount > 0 && variedDelay.compareTo(options.duration) < 0),
        "Expected --varied-after below --duration, and with --varied-clients");
  }

  @Override
  public int addClients(QueryLoad load, LoadOptions options, Part part) {
    for (int index = 0; index < part.getShare(scanClientCount); index++) {
      int number = part.getShareStart(scanClientCount) + index;
      QueryClass queryClass = number % 5 % 2 == 0 ? QueryClass.CAMPAIGN : QueryClass.FUNNEL;
      load.addClosedLoop(
          number,
          Schedule::startMillis,
          (generator, _, nowMillis) -> QueryRequest.of(generator.drawQuery(queryClass, nowMillis)));
    }
    for (int index = 0; index < part.getShare(variedClientCount); index++) {
      load.addClosedLoop(
          part.getShareStart(variedClientCount) + index,
          Schedule::variedStartMillis,
          (generator, _, nowMillis) ->
              QueryRequest.of(generator.drawVariedQuery(options.variedSets, nowMillis)));
    }
    return part.getShare(scanClientCount);
  }

  @Override
  public Schedule extendSchedule(Schedule schedule) {
    return variedClientCount == 0
        ? schedule
        : schedule.withVariedStart(
            variedDelay == null
                ? schedule.startMillis()
                : schedule.measureStartMillis() + variedDelay.toMillis());
  }

  @Override
  public Map<QueryClass, Double> getSampleShares() {
    return Map.of(
        QueryClass.LOOKUP,
        1.0 / 3,
        QueryClass.CAMPAIGN,
        1.0 / 3,
        QueryClass.FUNNEL,
        1.0 / 3,
        QueryClass.VARIED_SCAN,
        0.2,
        QueryClass.VARIED_LOOKUP,
        0.05);
  }
}
