package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.bench.query.WorkloadQuery.Lookup;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates several queries in one pass over the sessions of some users. */
final class OracleTask {
  private final Dataset dataset;
  private final UserSubset users;
  private final SessionEvents events;
  private final List<Evaluation> evaluations = new ArrayList<>();
  private final List<Evaluation> userEvaluations = new ArrayList<>();

  private static final class Evaluation {
    final SnapshotFilter filter;
    final QueryOracle oracle;
    boolean hasSession;

    Evaluation(SnapshotFilter filter, QueryOracle oracle) {
      this.filter = filter;
      this.oracle = oracle;
    }
  }

  OracleTask(Dataset dataset, UserSubset users) {
    this.dataset = dataset;
    this.users = users;
    events = new SessionEvents(dataset);
  }

  /** Returns the answer that {@link #addUsers} will fill. */
  PartialAnswer addQuery(WorkloadQuery query, SnapshotCuts.Cut snapshot) {
    PartialAnswer answer = PartialAnswer.createEmpty();
    var filter =
        new SnapshotFilter(
            dataset,
            snapshot,
            query.range(),
            switch (query) {
              case Lookup _, WorkloadQuery.Varied _, WorkloadQuery.Analysis _ -> null;
              case Campaign campaign -> campaign.condition();
              case Funnel funnel -> funnel.condition();
            });
    evaluations.add(
        new Evaluation(
            filter,
            switch (query) {
              case Lookup lookup -> new LookupOracle(lookup, filter, answer);
              case Campaign campaign -> new CampaignOracle(campaign, filter, answer);
              case Funnel funnel -> new FunnelOracle(funnel, filter, answer);
              case WorkloadQuery.Analysis analysis ->
                  new AnalysisOracle(analysis.query(), filter, answer);
              case WorkloadQuery.Varied _ ->
                  throw new IllegalArgumentException("Expected a reference query: " + query);
            }));
    return answer;
  }

  /** If all queries are funnels that group by {@code group}, passing it bounds the memory. */
  void addUsers(@Nullable Attribute group) {
    evaluations.sort(
        Comparator.comparingLong(evaluation -> evaluation.filter.getFirstSessionIndex()));
    users.forEachUser(
        group == null
            ? this::addUser
            : sessions -> users.splitSessions(sessions, group::getValue, this::addUser));
  }

  private void addUser(IntArrayList sessions) {
    Session last = users.openSession(sessions.getInt(sessions.size() - 1));
    userEvaluations.clear();
    for (Evaluation evaluation : evaluations) {
      if (evaluation.filter.getFirstSessionIndex() > last.getSessionIndex()) {
        break;
      }
      if (evaluation.oracle.readsUser(last.getUserId())) {
        userEvaluations.add(evaluation);
      }
    }
    for (int index = 0; index < sessions.size(); index++) {
      addSession(users.firstSessionIndex() + sessions.getInt(index));
    }
    for (Evaluation evaluation : userEvaluations) {
      if (evaluation.hasSession) {
        evaluation.hasSession = false;
        evaluation.oracle.finishUser();
      }
    }
  }

  private void addSession(long sessionIndex) {
    events.moveTo(sessionIndex);
    for (Evaluation evaluation : userEvaluations) {
      if (evaluation.filter.getFirstSessionIndex() > sessionIndex) {
        break;
      }
      int candidateCount = evaluation.filter.countCandidates(events);
      if (candidateCount > 0) {
        evaluation.hasSession = true;
        evaluation.oracle.addSession(events, candidateCount);
      }
    }
  }
}
