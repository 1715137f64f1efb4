package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.SqlException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Creates errors that point at a node of the syntax tree. */
final class BindErrors {
  private BindErrors() {}

  static SqlException createError(ErrorCode code, SqlNode node, String message) {
    return createError(code, node, message, null);
  }

  static SqlException createError(
      ErrorCode code, SqlNode node, String message, @Nullable String hint) {
    return new SqlException(
        code, message, Math.max(0, node.getParserPosition().getColumnNum()), hint);
  }

  static SqlException createUnsupportedError(SqlNode node, String feature) {
    return createError(ErrorCode.FEATURE_NOT_SUPPORTED, node, feature + " is not supported");
  }

  /** Gives the position of {@code node} to an error that has none. */
  static SqlException addPosition(LogLakeException exception, SqlNode node) {
    return exception instanceof SqlException positioned
        ? positioned
        : createError(exception.getErrorCode(), node, String.valueOf(exception.getMessage()));
  }

  /** Returns a hint that names the candidate nearest to {@code name}, or null if none is near. */
  static @Nullable String suggestName(String name, Collection<String> candidates, String kind) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    Function<String, Integer> distance =
        candidate -> computeEditDistance(lowerCaseName, candidate.toLowerCase(Locale.ROOT));
    return name.length() > 128
        ? null
        : candidates.stream()
            .filter(
                candidate ->
                    candidate.length() <= 128
                        && distance.apply(candidate) <= Math.min(3, name.length() / 2))
            .min(Comparator.comparing(distance))
            .map(
                candidate ->
                    "Perhaps you meant to reference the %s \"%s\".".formatted(kind, candidate))
            .orElse(null);
  }

  private static int computeEditDistance(String source, String target) {
    int[] distances = IntStream.rangeClosed(0, target.length()).toArray();
    for (char character : source.toCharArray()) {
      int diagonal = distances[0]++;
      for (int index = 1; index <= target.length(); index++) {
        int substitution = diagonal + (character == target.charAt(index - 1) ? 0 : 1);
        diagonal = distances[index];
        distances[index] =
            Math.min(substitution, Math.min(distances[index], distances[index - 1]) + 1);
      }
    }
    return distances[target.length()];
  }
}
