package io.loglake.catalog.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** The latest removals of properties, which leave no trace in a state. Thread-safe. */
final class RemovedProperties {
  private static final int MAX_REMOVAL_COUNT = 10_000;

  private final Deque<Removal> removals = new ArrayDeque<>();

  /** {@link #removals} has every removal after this sequence. */
  private long baseSequence;

  private record Removal(long sequence, String key) {}

  synchronized void addRemoval(long sequence, String key) {
    removals.add(new Removal(sequence, key));
    if (removals.size() > MAX_REMOVAL_COUNT) {
      baseSequence = removals.remove().sequence();
    }
  }

  /** Records that the removals up to {@code sequence} are unknown. */
  synchronized void resetHistory(long sequence) {
    removals.clear();
    baseSequence = sequence;
  }

  /** Returns false only if no key of {@code keyFilter} was removed after {@code sequence}. */
  synchronized boolean mayHaveRemoval(long sequence, Predicate<String> keyFilter) {
    return sequence < baseSequence
        || removals.stream()
            .anyMatch(removal -> removal.sequence() > sequence && keyFilter.test(removal.key()));
  }
}
