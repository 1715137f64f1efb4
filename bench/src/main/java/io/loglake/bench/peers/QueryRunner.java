package io.loglake.bench.peers;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A system under comparison, loaded with the {@link ComparedTable}. */
interface QueryRunner {
  /** The cost and the answer of one statement. {@code error} is empty unless it failed. */
  record Outcome(double cpuSeconds, double wallSeconds, List<List<String>> rows, String error) {}

  Outcome runQuery(Shape.Query query) throws IOException;

  /** Runs the measured queries of {@code shape}, up to the first that fails. */
  default List<Outcome> measureShape(Shape shape) throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (Shape.Query query : shape.listMeasuredQueries()) {
      outcomes.add(runQuery(query));
      if (!outcomes.getLast().error().isEmpty()) {
        break;
      }
    }
    return outcomes;
  }

  /**
   * Runs queries with other literals for {@code duration}, and at least a sixth of the measured
   * count.
   */
  default void warmUp(Shape shape, Duration duration) throws IOException {
    Iterator<Shape.Query> queries =
        shape.querySource().apply(ThreadLocalRandom.current().nextLong()).iterator();
    long endNanos = System.nanoTime() + duration.toNanos();
    for (int count = 0;
        6 * count < shape.queryCount() || System.nanoTime() - endNanos < 0;
        count++) {
      if (!runQuery(queries.next()).error().isEmpty()) {
        return;
      }
    }
  }
}
