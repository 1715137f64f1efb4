package io.loglake.kafka.patch;

import io.loglake.ingest.ClockStepDetector;
import java.util.List;
import kafka.coordinator.transaction.TransactionStateManager;
import kafka.server.BrokerServer;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Kafka stores a transaction's start by the wall clock, so after a backward step, or on a
 * coordinator with a slower clock, an abandoned transaction would outlast its timeout.
 */
public final class TransactionStartTimes {
  private TransactionStartTimes() {}

  /** Moves each start that is in the future to the present, in memory. */
  public static void resetFutureStarts(BrokerServer broker) {
    TransactionStateManager manager = broker.transactionCoordinator().transactionManager();
    var ongoing =
        manager.listTransactionStates(
            CollectionConverters.asScala(List.of()).toSet(),
            CollectionConverters.asScala(List.of("Ongoing")).toSet(),
            -1,
            "");
    for (var transaction : ongoing.transactionStates()) {
      var state = manager.getTransactionState(transaction.transactionalId()).toOption();
      if (state.isDefined() && state.get().isDefined()) {
        resetFutureStart(state.get().get().transactionMetadata(), broker.time().milliseconds());
      }
    }
  }

  private static void resetFutureStart(TransactionMetadata metadata, long nowMillis) {
    metadata.inLock(
        () -> {
          // A pending transition fails if the start changes before it completes.
          if (!metadata.pendingTransitionInProgress()
              && metadata.txnStartTimestamp() > nowMillis + ClockStepDetector.MIN_STEP.toMillis()) {
            KafkaField.TRANSACTION_START.writeValue(metadata, nowMillis);
          }
          return metadata;
        });
  }
}
