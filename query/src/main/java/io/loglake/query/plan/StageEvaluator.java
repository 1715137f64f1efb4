package io.loglake.query.plan;

import io.loglake.core.vector.Batch;
import java.util.List;
import java.util.Optional;

/** Runs stages whose output decides the rest of the plan. */
public interface StageEvaluator {
  /** Runs nothing, for {@code EXPLAIN}. */
  StageEvaluator DRY_RUN =
      new StageEvaluator() {
        @Override
        public void startStage(Stage stage) {}

        @Override
        public boolean canBroadcast(List<Stage> stages) {
          return true;
        }

        @Override
        public long getMemoryLimitBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public long measureBytes(List<Stage> stages) {
          return 0;
        }

        @Override
        public Optional<List<Batch>> readRows(Stage stage) {
          return Optional.empty();
        }
      };

  /** Starts a stage that the plan will need, so that it runs while others are awaited. */
  void startStage(Stage stage);

  /** Returns whether the output of {@code stages} is small enough to send to every worker. */
  boolean canBroadcast(List<Stage> stages);

  /** Returns the query's limit on this node, which stands for that on the workers. */
  long getMemoryLimitBytes();

  /** Returns the size of the output of {@code stages}. */
  long measureBytes(List<Stage> stages);

  /** Returns the output of a stage that is placed on the coordinator, or empty in a dry run. */
  Optional<List<Batch>> readRows(Stage stage);
}
