package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the errors of a run by kind, and prints the first of each. Thread-safe. */
public final class ErrorLog {
  private final Map<String, LoadResult.ErrorCount> errors = new TreeMap<>();

  public synchronized void recordError(String kind, @Nullable String message) {
    if (!errors.containsKey(kind)) {
      Benchmarks.printProgress("First error of kind " + kind + ": " + message);
    }
    errors.merge(
        kind,
        new LoadResult.ErrorCount(1, String.valueOf(message)),
        LoadResult.ErrorCount::addCount);
  }

  synchronized Map<String, LoadResult.ErrorCount> getErrors() {
    return new TreeMap<>(errors);
  }
}
