package io.loglake.kafka.patch;

import org.apache.kafka.common.utils.internals.AppInfoParser;
import org.jspecify.annotations.Nullable;

/** A patch does not fit the Kafka libraries on the class path. */
public final class UnsupportedKafkaError extends LinkageError {
  UnsupportedKafkaError(String problem) {
    this(problem, null);
  }

  UnsupportedKafkaError(String problem, @Nullable Throwable cause) {
    super(
        "The kafka role cannot run, because a patch does not apply to Kafka %s: %s"
            .formatted(AppInfoParser.getVersion(), problem),
        cause);
  }
}
