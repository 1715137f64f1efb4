package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limit on the total size of the properties below {@code keyPrefix}, which every node holds in
 * memory. The sender of a change checks it, so it does not affect the replay of the log. A batch
 * that has checked it is built again if one of those properties changes before it commits.
 *
 * @param subject what the properties store, for the error message
 * @param maxLength the most characters of all keys and values, with an overhead for each property
 */
public record PropertyLimit(String keyPrefix, String subject, long maxLength) {
  private static final int OVERHEAD_LENGTH = 128;

  /**
   * Sets all of {@code values}, or throws {@code PROGRAM_LIMIT_EXCEEDED}. A change that adds
   * nothing to the total succeeds even above the limit.
   */
  public void setProperties(DefinitionBatch batch, Map<String, String> values) {
    long growth = 0;
    for (Map.Entry<String, String> entry : values.entrySet()) {
      growth +=
          measureProperty(entry.getKey(), entry.getValue())
              - measureProperty(entry.getKey(), batch.findProperty(entry.getKey()).orElse(null));
    }
    if (growth > 0) {
      long totalLength = growth + batch.measureProperties(keyPrefix);
      if (totalLength > maxLength) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "The catalog has no room for more %s: totalLength=%d, maxLength=%d"
                .formatted(subject, totalLength, maxLength));
      }
    }
    values.forEach(batch::setProperty);
  }

  /** Returns what a property counts toward a limit. A null {@code value} is an absent one. */
  public static long measureProperty(String key, @Nullable String value) {
    return value == null ? 0 : (long) OVERHEAD_LENGTH + key.length() + value.length();
  }
}
