package io.loglake.kafka.patch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.server.BrokerServer;
import org.apache.kafka.server.util.KafkaScheduler;

/**
 * A coordinator's scheduler, with one thread for the loads of each partition. A load that waits for
 * a repair then delays only the later loads of its partition, which must stay in order.
 */
final class CoordinatorScheduler extends KafkaScheduler {
  private final Map<String, KafkaScheduler> loadersByTaskName = new HashMap<>();

  private CoordinatorScheduler() {
    super(1, true, "coordinator-scheduler-");
  }

  /** Replaces the schedulers of the transaction and group coordinators, before these start. */
  static void replaceSchedulers(BrokerServer broker) {
    TransactionCoordinator transactionCoordinator = broker.transactionCoordinator();
    var transactionScheduler = new CoordinatorScheduler();
    KafkaField.TRANSACTION_SCHEDULER.writeValue(transactionCoordinator, transactionScheduler);
    KafkaField.TRANSACTION_MANAGER_SCHEDULER.writeValue(
        KafkaField.TRANSACTION_MANAGER.readValue(transactionCoordinator), transactionScheduler);

    Object groupCoordinator = KafkaField.GROUP_COORDINATOR.readValue(broker);
    Object runtime = KafkaField.GROUP_RUNTIME.readValue(groupCoordinator);
    var groupScheduler = new CoordinatorScheduler();
    // The loader's constructor has started its own scheduler, which has no thread yet.
    groupScheduler.startup();
    KafkaField.GROUP_LOADER_SCHEDULER.writeValue(
        KafkaField.GROUP_LOADER.readValue(runtime), groupScheduler);
  }

  /** Loads are the coordinator's only such tasks, and {@code name} identifies the partition. */
  @Override
  public synchronized ScheduledFuture<?> scheduleOnce(String name, Runnable task) {
    return isStarted()
        ? loadersByTaskName
            .computeIfAbsent(name, CoordinatorScheduler::startLoader)
            .scheduleOnce(name, task)
        : super.scheduleOnce(name, task);
  }

  @Override
  public void shutdown() throws InterruptedException {
    super.shutdown();
    for (KafkaScheduler loader : listLoaders()) {
      loader.shutdown();
    }
  }

  private synchronized List<KafkaScheduler> listLoaders() {
    return List.copyOf(loadersByTaskName.values());
  }

  private static KafkaScheduler startLoader(String taskName) {
    var loader = new KafkaScheduler(1, true, taskName + "-");
    loader.startup();
    return loader;
  }
}
