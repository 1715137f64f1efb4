package io.loglake.importer;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes on an import's messages, and limits those about progress and rejections. Thread-safe. */
final class ImportReporter {
  static final int MAX_REPORTED_REJECTIONS = 10;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private final Consumer<String> messageConsumer;
  private final Set<String> reportedMessages = new HashSet<>();
  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
  private long rejectionCount;

  ImportReporter(Consumer<String> messageConsumer) {
    this.messageConsumer = messageConsumer;
  }

  /** Omits a message that an earlier attempt has reported. */
  synchronized void reportOnce(String message) {
    if (reportedMessages.add(message)) {
      messageConsumer.accept(message);
    }
  }

  synchronized void reportMessage(String message) {
    messageConsumer.accept(message);
  }

  synchronized void reportRejection(String message) {
    if (rejectionCount++ < MAX_REPORTED_REJECTIONS) {
      reportMessage(message);
    }
  }

  synchronized void reportProgress(Supplier<String> message) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      reportMessage(message.get());
    }
  }
}
