package io.loglake.query.coordinator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.BatchCodec;
import io.loglake.engine.value.Numbers;
import io.loglake.query.plan.RankedStage;
import io.loglake.query.plan.Ranking;
import io.loglake.query.plan.Stage;
import io.loglake.query.plan.StagePlacement;
import io.loglake.query.worker.GroupBounds;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.QueryAccount;
import io.loglake.rpc.RpcClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The groups with the largest upper bounds, for a top-N. A result over these groups alone is final
 * if its last row exceeds the bound of all other groups.
 */
final class CandidateGroups {
  /** Far above the rounding error of a bound, which is 2^-53 for each term. */
  private static final double BOUND_MARGIN = 1 + 1e-6;

  private final StagePlacement.TopGroups top;

  private final QueryAccount account;
  private final GroupBounds bounds;

  private CandidateGroups(StagePlacement.TopGroups top, QueryAccount account, GroupBounds bounds) {
    this.top = top;

    this.account = account;
    this.bounds = bounds;
  }

  /**
   * Returns null if all rows are already on this node, a stage had started without its ranking, or
   * no result could be final.
   */
  static @Nullable CandidateGroups trySelect(
      StagePlacement.TopGroups top,
      Function<Stage, List<TaskResult>> readResults,
      int candidateCount,
      QueryAccount account) {
    List<TaskResult> results =
        top.sources().stream()
            .flatMap(source -> readResults.apply(source.stage()).stream())
            .toList();
    List<GroupBounds> parts = new ArrayList<>(TaskResult.listBounds(results));
    if (parts.isEmpty()
        || results.stream()
            .anyMatch(result -> result.bounds() == null && !result.locations().isEmpty())) {
      return null;
    }
    for (RankedStage source : top.sources()) {
      parts.add(
          GroupBounds.summarizeRows(
              TaskResult.listRows(readResults.apply(source.stage())),
              source.ranking(),
              2 * candidateCount,
              account));
    }
    Ranking ranking = top.sources().getFirst().ranking();
    GroupBounds bounds = GroupBounds.addBounds(parts, ranking.keyTypes(), candidateCount, account);
    return bounds.groups().rowCount() < ranking.topGroupCount()
            || Double.isInfinite(bounds.threshold())
        ? null
        : new CandidateGroups(top, account, bounds);
  }

  /** Returns the bound of all other groups. */
  double getThreshold() {
    return bounds.threshold();
  }

  Batch getKeys() {
    return bounds.getKeys();
  }

  /** Returns the results of each source, reduced to the partial rows of the candidates. */
  Map<Stage, List<TaskResult>> fetchRows(
      Function<Stage, List<TaskResult>> readResults, RpcClient rpc, Duration timeout) {
    List<DataType> keyTypes = top.sources().getFirst().ranking().keyTypes();
    List<byte[]> keyFrames = List.of(BatchCodec.encode(List.of(bounds.getKeys())));
    Map<Stage, List<CompletableFuture<byte[]>>> repliesByStage = new HashMap<>();
    for (RankedStage source : top.sources()) {
      List<CompletableFuture<byte[]>> replies = new ArrayList<>();
      for (TaskResult result : readResults.apply(source.stage())) {
        if (!result.locations().isEmpty()) {
          PlanNode combinePlan =
              result.locations().size() == 1 ? null : source.stage().getFragment().combinePlan();
          Protocol.SelectRequest request =
              new Protocol.SelectRequest(
                  result.locations(), keyTypes, combinePlan, timeout.toMillis());
          replies.add(
              rpc.call(
                  result.address(),
                  Protocol.SELECT_GROUPS,
                  Protocol.encodeMessage(request, keyFrames),
                  timeout));
        }
      }
      repliesByStage.put(source.stage(), replies);
    }
    Map<Stage, List<TaskResult>> resultsByStage = new HashMap<>();
    repliesByStage.forEach(
        (stage, replies) -> {
          List<Batch> rows =
              new ArrayList<>(
                  GroupBounds.selectRows(
                      TaskResult.listRows(readResults.apply(stage)),
                      bounds.getKeys(),
                      keyTypes,
                      account));
          replies.forEach(reply -> rows.addAll(readRows(account.await(reply))));
          resultsByStage.put(stage, List.of(TaskResult.of(rows)));
        });
    return resultsByStage;
  }

  private List<Batch> readRows(byte[] reply) {
    account.addCount(QueryContext.Counter.EXCHANGE_BYTES, reply.length);
    List<Batch> rows = Protocol.readRows(ByteBuffer.wrap(reply));
    account.reserveMemory(Protocol.computeSizeBytes(rows));
    return rows;
  }

  /**
   * Returns whether {@code sortedRows}, the top-N of the candidates, is also that of all groups.
   */
  boolean isFinal(List<Batch> sortedRows) {
    List<Batch> batches = sortedRows.stream().filter(batch -> batch.rowCount() > 0).toList();
    if (batches.stream().mapToLong(Batch::rowCount).sum() < top.limit()) {
      return false;
    }
    ColumnVector values = batches.getLast().getColumn(top.sortColumn());
    int lastRow = batches.getLast().rowCount() - 1;
    return !values.isNull(lastRow)
        && Numbers.getUpperBound(values, lastRow) > BOUND_MARGIN * bounds.threshold();
  }
}
