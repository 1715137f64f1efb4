package io.loglake.ingest.importer;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes on an import's messages, and limits those about progress and rejections. Thread-safe. */
final class ImportReporter {
  private static final int MAX_REPORTED_REJECTIONS = 10;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private final Consumer<String> messageConsumer;
  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
  private long rejectionCount;

  ImportReporter(Consumer<String> messageConsumer) {
    this.messageConsumer = messageConsumer;
  }

  synchronized void reportMessage(String message) {
    messageConsumer.accept(message);
  }

  synchronized void reportRejection(String fileName, long lineNumber, String reason) {
    if (rejectionCount++ < MAX_REPORTED_REJECTIONS) {
      reportMessage("%s: line %d is rejected: %s".formatted(fileName, lineNumber, reason));
    }
  }

  synchronized void reportProgress(Supplier<String> message) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      reportMessage(message.get());
    }
  }
}
