package io.loglake.bench.peers;

import java.io.IOException;
import java.util.List;

/** A system under comparison, loaded with the table {@code events}. */
interface QueryRunner {
  /** The cost of some queries and their answers. {@code error} is empty unless one failed. */
  record Outcome(
      double cpuSeconds, double wallSeconds, List<List<List<String>>> answers, String error) {
    /** Returns {@code seconds} per query, or NaN after a failure. */
    double computeMean(double seconds) {
      return error.isEmpty() ? seconds / answers.size() : Double.NaN;
    }
  }

  /** Runs the queries one after another. */
  Outcome runQueries(List<Shape.Query> queries) throws IOException;

  /**
   * Replaces the system's process by a new one with empty caches. The operating system's page cache
   * stays.
   */
  void restartProcess() throws IOException;
}
