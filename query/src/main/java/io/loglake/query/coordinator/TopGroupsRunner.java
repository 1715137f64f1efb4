package io.loglake.query.coordinator;

import io.loglake.core.vector.Batch;
import io.loglake.engine.value.Numbers;
import io.loglake.query.plan.RankedStage;
import io.loglake.query.plan.Ranking;
import io.loglake.query.plan.Stage;
import io.loglake.query.plan.StagePlacement;
import io.loglake.query.worker.GroupBounds;
import io.loglake.query.worker.QueryAccount;
import io.loglake.rpc.RpcClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a top-N of groups from as few partial rows as decide it.
 *
 * @param starter starts a stage with a ranking, unless it has run
 * @param finisher computes the top-N from the given results of the sources
 */
record TopGroupsRunner(
    StagePlacement.TopGroups top,
    BiFunction<Stage, Ranking, CompletableFuture<List<TaskResult>>> starter,
    Function<Map<Stage, List<TaskResult>>, List<Batch>> finisher,
    RpcClient rpc,
    QueryExecution query,
    QueryAccount account) {

  /**
   * The share by which the last row of a skewed top-N tends to exceed the threshold of the fewest
   * candidates.
   */
  private static final double EXPECTED_GAP = 0.05;

  List<Batch> computeRows() {
    Map<Stage, List<TaskResult>> results = runFirstScan();
    if (results.values().stream().anyMatch(TopGroupsRunner::lacksRows)) {
      if (tryScanCandidates(results) instanceof List<Batch> rows) {
        return rows;
      }
      results = completeSources(results, RankedStage::stage);
    }
    CandidateGroups candidates =
        CandidateGroups.trySelect(top, results::get, getRanking().getCandidateCount(), account);
    if (candidates != null) {
      List<Batch> rows = rankCandidates(candidates, results);
      if (candidates.isFinal(rows)) {
        return rows;
      }
    }
    return finisher.apply(results);
  }

  private Map<Stage, List<TaskResult>> runFirstScan() {
    RankedStage wholeKeys = top.sources().getFirst();
    RankedStage stripes = top.sources().getLast();
    Map<Stage, List<TaskResult>> results = new HashMap<>();
    // Hot keys have nearly every combination of several columns. The other keys show if those are
    // too many to list.
    if (getRanking().keyTypes().size() > 1
        && stripes.tryCreateKeyCountStage() instanceof Stage keyCount) {
      List<TaskResult> first =
          account.await(starter.apply(wholeKeys.createBoundingStage(), wholeKeys.ranking()));
      if (lacksRows(first)) {
        Batch count =
            TaskResult.listRows(account.await(starter.apply(keyCount, stripes.ranking())))
                .getFirst();
        GroupBounds bounds =
            GroupBounds.createUniform(getRanking(), Numbers.getUpperBound(count.getColumn(0), 0))
                .omitRows(0);
        return Map.of(
            wholeKeys.stage(),
            first,
            stripes.stage(),
            List.of(new TaskResult(List.of(), List.of(), "", bounds)));
      }
      results.put(wholeKeys.stage(), first);
    }
    return completeSources(results, RankedStage::createBoundingStage);
  }

  /**
   * Scans again for the groups with the largest {@code bounds}. Returns null unless that decides
   * the top-N.
   */
  private @Nullable List<Batch> tryScanCandidates(Map<Stage, List<TaskResult>> bounds) {
    List<Integer> counts = getRanking().listScannedCandidateCounts();
    CandidateGroups fewest =
        CandidateGroups.trySelect(top, bounds::get, counts.getFirst(), account);
    CandidateGroups most = CandidateGroups.trySelect(top, bounds::get, counts.getLast(), account);
    if (most == null) {
      return null;
    }
    // A bound exceeds its result by up to the lowest threshold. The first attempt allows for a part
    // of that.
    double maxThreshold =
        fewest == null
            ? Double.POSITIVE_INFINITY
            : Math.max(
                fewest.getThreshold() * (1 + EXPECTED_GAP) - most.getThreshold() / 2,
                (fewest.getThreshold() + most.getThreshold()) / 2);
    List<Batch> rows = null;
    for (int count : counts) {
      CandidateGroups candidates = CandidateGroups.trySelect(top, bounds::get, count, account);
      // More candidates are scanned only if they are certain to be enough.
      if (candidates != null
          && (rows == null
              ? candidates.getThreshold() <= maxThreshold
              : candidates.isFinal(rows))) {
        rows =
            rankCandidates(
                candidates,
                completeSources(
                    bounds, source -> source.createRestrictedStage(candidates.getKeys())));
        if (candidates.isFinal(rows)) {
          return rows;
        }
      }
    }
    return null;
  }

  private List<Batch> rankCandidates(
      CandidateGroups candidates, Map<Stage, List<TaskResult>> results) {
    return finisher.apply(candidates.fetchRows(results::get, rpc, query.getRemainingTimeout()));
  }

  /**
   * Returns the results of every source: the {@code known} ones if they have all rows, and
   * otherwise those of {@code variant}.
   */
  private Map<Stage, List<TaskResult>> completeSources(
      Map<Stage, List<TaskResult>> known, Function<RankedStage, Stage> variant) {
    Map<Stage, CompletableFuture<List<TaskResult>>> running = new HashMap<>();
    for (RankedStage source : top.sources()) {
      List<TaskResult> earlier = known.get(source.stage());
      if (earlier == null || lacksRows(earlier)) {
        running.put(source.stage(), starter.apply(variant.apply(source), source.ranking()));
      }
    }
    Map<Stage, List<TaskResult>> results = new HashMap<>(known);
    running.forEach((stage, future) -> results.put(stage, account.await(future)));
    return results;
  }

  private static boolean lacksRows(List<TaskResult> results) {
    return TaskResult.listBounds(results).stream().anyMatch(GroupBounds::lacksRows);
  }

  private Ranking getRanking() {
    return top.sources().getFirst().ranking();
  }
}
