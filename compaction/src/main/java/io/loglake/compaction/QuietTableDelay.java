package io.loglake.compaction;

import io.loglake.compaction.CompactionPolicy.Candidate;
import io.loglake.core.cluster.QuietTableSlowdown;
import java.util.List;

/** Delays the level-0 merges of quiet tables, which would otherwise add a file for every two. */
final class QuietTableDelay {
  private static final long MAX_DELAYED_BYTES = 1 << 20;
  private static final int DELAYS_PER_SLOWDOWN_STEP = 4;

  private QuietTableDelay() {}

  /**
   * Lowers the ages of {@code candidates} while their level-0 files are tiny. {@code
   * slowdownFactor} is that of {@link QuietTableSlowdown}.
   */
  static List<Candidate> scaleAges(List<Candidate> candidates, int slowdownFactor) {
    long level0Bytes =
        candidates.stream()
            .filter(candidate -> candidate.file().level() == 0)
            .mapToLong(candidate -> candidate.file().sizeBytes())
            .sum();
    int divisor = 1 + DELAYS_PER_SLOWDOWN_STEP * (slowdownFactor - 1);
    return level0Bytes > MAX_DELAYED_BYTES
        ? candidates
        : candidates.stream()
            .map(candidate -> new Candidate(candidate.file(), candidate.ageMillis() / divisor))
            .toList();
  }
}
