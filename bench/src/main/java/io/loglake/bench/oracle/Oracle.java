package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.bench.query.WorkloadQuery.Lookup;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.core.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes sampled answers row by row from the generator, without any storage or engine code. A
 * task is one sample and one subset of users; tasks are dealt to machines and run on all cores.
 */
public final class Oracle {
  private static final Range ALL_TIME = new Range(0, Range.OPEN, 0);

  private record Task(double cost, Runnable action) {}

  private Oracle() {}

  /**
   * Returns this part's contribution to each sample.
   *
   * @param endMillis an arrival time after that of every record in the sampled snapshots
   */
  public static List<PartialAnswer> computePart(
      Dataset dataset, long endMillis, List<Sample> samples, int part, int partCount) {
    List<long[]> lastOrders = new SnapshotCuts(dataset, endMillis).findLastOrders(samples);
    List<PartialAnswer> answers =
        Stream.generate(PartialAnswer::createEmpty).limit(samples.size()).toList();
    List<Task> tasks = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      WorkloadQuery query = samples.get(index).query();
      PartialAnswer total = answers.get(index);
      SnapshotRows rows =
          switch (query) {
            case Lookup _ ->
                new SnapshotRows(dataset, lastOrders.get(index), endMillis, ALL_TIME, null);
            case Campaign campaign ->
                new SnapshotRows(
                    dataset,
                    lastOrders.get(index),
                    endMillis,
                    campaign.range(),
                    campaign.condition());
            case Funnel funnel ->
                new SnapshotRows(
                    dataset, lastOrders.get(index), endMillis, funnel.range(), funnel.condition());
          };
      double[] costs =
          query instanceof Lookup
              ? new double[] {rows.getSessionCount()}
              : rows.estimateSubsetCosts();
      IntStream.range(0, costs.length)
          .forEach(
              subset ->
                  tasks.add(
                      new Task(
                          costs[subset],
                          () ->
                              total.addAnswer(computeSubset(query, rows, subset, costs.length)))));
    }
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      selectTasks(tasks, part, partCount).stream()
          .map(task -> executor.submit(task.action()))
          .toList()
          .forEach(Futures::await);
    }
    return answers;
  }

  /**
   * Deals each task, the most costly first, to the part with the least work, and returns those of
   * {@code part}.
   */
  private static List<Task> selectTasks(List<Task> tasks, int part, int partCount) {
    double[] partCosts = new double[partCount];
    List<Task> selected = new ArrayList<>();
    for (Task task :
        tasks.stream().sorted(Comparator.comparingDouble(Task::cost).reversed()).toList()) {
      int owner =
          com.google.common.primitives.Doubles.indexOf(
              partCosts, com.google.common.primitives.Doubles.min(partCosts));
      partCosts[owner] += task.cost();
      if (owner == part) {
        selected.add(task);
      }
    }
    return selected;
  }

  private static PartialAnswer computeSubset(
      WorkloadQuery query, SnapshotRows rows, int subset, int subsetCount) {
    PartialAnswer answer = PartialAnswer.createEmpty();
    switch (query) {
      case Lookup lookup -> LookupOracle.addUser(lookup, rows, answer);
      case Campaign campaign ->
          rows.forEachUser(
              subset,
              subsetCount,
              sessions -> CampaignOracle.addUser(campaign, rows, sessions, answer));
      case Funnel funnel ->
          rows.forEachUser(subset, subsetCount, new FunnelOracle(funnel, rows, answer)::addUser);
    }
    return answer;
  }

  /** Returns the expected rows of {@code query} from the contributions of all parts. */
  public static List<List<String>> combineAnswers(WorkloadQuery query, List<PartialAnswer> parts) {
    PartialAnswer answer = PartialAnswer.createEmpty();
    parts.forEach(answer::addAnswer);
    return switch (query) {
      case Lookup lookup -> LookupOracle.formatRows(lookup, answer);
      case Campaign campaign -> CampaignOracle.formatRows(campaign, answer);
      case Funnel funnel -> FunnelOracle.formatRows(funnel, answer);
    };
  }

  /** Returns the groups of {@code answer} in the ascending SQL order of {@code attribute}. */
  static List<Integer> sortGroups(PartialAnswer answer, @Nullable Attribute attribute) {
    return answer.countsByGroup().keySet().stream()
        .sorted(
            attribute != null && attribute.isText()
                ? Comparator.comparing(attribute::formatValue)
                : Comparator.<Integer>naturalOrder())
        .toList();
  }

  /** Describes the first difference between two answers, if there is one. */
  public static Optional<String> findDifference(
      List<List<String>> expected, List<List<String>> actual) {
    return IntStream.range(0, Math.max(expected.size(), actual.size()))
        .filter(
            row ->
                row >= Math.min(expected.size(), actual.size())
                    || !expected.get(row).equals(actual.get(row)))
        .mapToObj(
            row ->
                "row %d: expected %s, got %s"
                    .formatted(
                        row,
                        row < expected.size() ? expected.get(row) : "no row",
                        row < actual.size() ? actual.get(row) : "no row"))
        .findFirst();
  }
}
