package io.loglake.bench.oracle;

import com.google.common.collect.Lists;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.bench.query.WorkloadQuery.Lookup;
import io.loglake.core.Futures;
import io.loglake.workload.EventGenerator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes sampled answers row by row from the generator, without any storage or engine code. A
 * task generates the events of a subset of users once for many samples; tasks are dealt to machines
 * and run on all cores.
 */
public final class Oracle {
  /** Bounds the memory of a task, which lists its sessions. */
  private static final long SESSIONS_PER_SUBSET = 4_000_000;

  private static final int MIN_SUBSET_COUNT = 32;
  private static final int HOT_SUBSET_COUNT = 8;

  /** A hot user cannot be divided among tasks, so the samples are. */
  private static final int SAMPLES_PER_HOT_TASK = 24;

  private record Task(UserSubset users, List<Integer> sampleIndexes, @Nullable Attribute group) {}

  private Oracle() {}

  /** Returns whether the memory for the answer to {@code query} is small enough. */
  public static boolean canVerify(Dataset dataset, WorkloadQuery query) {
    return switch (query) {
      case WorkloadQuery.Varied varied -> VariedOracle.canVerify(dataset, varied);
      case WorkloadQuery.Analysis analysis -> AnalysisOracle.canVerify(analysis);
      case Lookup _, Campaign _, Funnel _ -> true;
    };
  }

  /**
   * Returns this part's contribution to each sample.
   *
   * @param endMillis an arrival time after that of every record in the sampled snapshots
   */
  public static List<PartialAnswer> computePart(
      Dataset dataset, long endMillis, List<Sample> samples, int part, int partCount) {
    List<PartialAnswer> answers =
        Stream.generate(PartialAnswer::createEmpty).limit(samples.size()).toList();
    List<Consumer<List<SnapshotCuts.Cut>>> tasks = new ArrayList<>();
    for (int index : IntStream.range(0, samples.size()).toArray()) {
      if (samples.get(index).query() instanceof WorkloadQuery.Varied varied) {
        tasks.add(
            cuts ->
                answers
                    .get(index)
                    .records()
                    .addAll(VariedOracle.computeRows(dataset, varied, cuts.get(index))));
      }
    }
    for (Task task : planTasks(dataset, endMillis, samples)) {
      tasks.add(cuts -> runTask(task, dataset, samples, cuts, answers));
    }
    if (part >= tasks.size()) {
      return answers;
    }
    List<SnapshotCuts.Cut> cuts = new SnapshotCuts(dataset, endMillis).findCuts(samples);
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      IntStream.iterate(part, index -> index < tasks.size(), index -> index + partCount)
          .mapToObj(index -> executor.submit(() -> tasks.get(index).accept(cuts)))
          .toList()
          .forEach(Futures::await);
    }
    return answers;
  }

  /** Returns the tasks of the reference classes, the longest first. */
  private static List<Task> planTasks(Dataset dataset, long endMillis, List<Sample> samples) {
    List<Task> tasks = new ArrayList<>();
    EventGenerator generator = dataset.generator();
    long endIndex = generator.findSessionIndex(endMillis + 1);
    ToLongFunction<Integer> getFirstIndex =
        index -> SnapshotFilter.findFirstSessionIndex(dataset, samples.get(index).query().range());
    List<Integer> indexes =
        IntStream.range(0, samples.size())
            .filter(index -> !(samples.get(index).query() instanceof WorkloadQuery.Varied))
            .boxed()
            .sorted(Comparator.comparingLong(getFirstIndex))
            .toList();
    if (indexes.isEmpty()) {
      return tasks;
    }
    Map<Optional<Attribute>, List<Integer>> indexesByGroup =
        indexes.stream()
            .collect(
                Collectors.groupingBy(
                    index ->
                        Optional.ofNullable(
                            samples.get(index).query() instanceof Funnel funnel
                                ? funnel.group()
                                : null),
                    LinkedHashMap::new,
                    Collectors.toList()));
    indexesByGroup.forEach(
        (group, groupIndexes) -> {
          for (List<Integer> batch : Lists.partition(groupIndexes, SAMPLES_PER_HOT_TASK)) {
            long firstIndex = getFirstIndex.applyAsLong(batch.getFirst());
            for (int subset = 0; subset < HOT_SUBSET_COUNT; subset++) {
              tasks.add(
                  new Task(
                      new UserSubset(
                          generator, firstIndex, endIndex, true, subset, HOT_SUBSET_COUNT),
                      batch,
                      group.orElse(null)));
            }
          }
        });
    long firstIndex = getFirstIndex.applyAsLong(indexes.getFirst());
    int subsetCount =
        (int) Math.max(MIN_SUBSET_COUNT, (endIndex - firstIndex) / SESSIONS_PER_SUBSET);
    for (int subset = 0; subset < subsetCount; subset++) {
      tasks.add(
          new Task(
              new UserSubset(generator, firstIndex, endIndex, false, subset, subsetCount),
              indexes,
              null));
    }
    tasks.sort(Comparator.comparingLong(task -> task.users.firstSessionIndex()));
    return tasks;
  }

  private static void runTask(
      Task task,
      Dataset dataset,
      List<Sample> samples,
      List<SnapshotCuts.Cut> cuts,
      List<PartialAnswer> totals) {
    var runner = new OracleTask(dataset, task.users);
    Map<Integer, PartialAnswer> answers = new HashMap<>();
    task.sampleIndexes.forEach(
        index -> answers.put(index, runner.addQuery(samples.get(index).query(), cuts.get(index))));
    runner.addUsers(task.group);
    answers.forEach((index, answer) -> totals.get(index).addAnswer(answer));
  }

  /** Returns the expected rows of {@code query} from the contributions of all parts. */
  public static List<List<String>> combineAnswers(WorkloadQuery query, List<PartialAnswer> parts) {
    PartialAnswer answer = PartialAnswer.createEmpty();
    parts.forEach(answer::addAnswer);
    return switch (query) {
      case Lookup lookup -> LookupOracle.formatRows(lookup, answer);
      case Campaign campaign -> CampaignOracle.formatRows(campaign, answer);
      case Funnel funnel -> FunnelOracle.formatRows(funnel, answer);
      case WorkloadQuery.Analysis analysis -> AnalysisOracle.formatRows(analysis.query(), answer);
      case WorkloadQuery.Varied _ -> answer.records();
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
}
