package io.loglake.bench.oracle;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.loglake.bench.query.Dataset;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Translates source offsets into bounds on {@link Dataset#getProduceOrder}, by regenerating the
 * live records twice: once to count them per partition and time slot, and once to order the slots
 * in which an offset falls.
 */
final class SnapshotCuts {
  private static final int SLOT_MILLIS = 100;

  private final Dataset dataset;
  private final int slotCount;
  private final long endMillis;
  private final long firstSessionIndex;

  /** The sessions that the first pass found to end before the live records start. */
  private final boolean[] isSessionSkipped;

  /** The record at {@code rank} among those of one partition and slot. */
  private record Position(int cell, int rank) {}

  /**
   * The records of one snapshot.
   *
   * @param lastOrders by partition, the produce order of the last record, or -1 if there is none
   * @param lastArrivalMillis no record arrived later
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Cut(
      long[] lastOrders, long minLastOrder, long lastArrivalMillis, MissingRows missingRows) {}

  private interface EventConsumer {
    void accept(Session event, int cell);
  }

  /** No record of a sampled snapshot arrived after {@code endMillis}. */
  SnapshotCuts(Dataset dataset, long endMillis) {
    this.dataset = dataset;
    slotCount = (int) ((endMillis - dataset.liveStartMillis()) / SLOT_MILLIS + 1);
    this.endMillis = dataset.liveStartMillis() + (long) slotCount * SLOT_MILLIS;
    firstSessionIndex =
        dataset
            .generator()
            .findSessionIndex(dataset.liveStartMillis() - Session.MAX_DURATION_MILLIS);
    isSessionSkipped =
        new boolean
            [Math.toIntExact(
                dataset.generator().findSessionIndex(this.endMillis) - firstSessionIndex)];
  }

  List<Cut> findCuts(List<Sample> samples) {
    return Streams.zip(
            samples.stream(),
            findLastOrders(samples).stream(),
            (sample, orders) ->
                new Cut(
                    orders,
                    Longs.min(orders),
                    dataset.getArrivalMillis(Longs.max(orders)),
                    sample.missingRows()))
        .toList();
  }

  private List<long[]> findLastOrders(List<Sample> samples) {
    AtomicIntegerArray counts =
        new AtomicIntegerArray(Math.multiplyExact(dataset.partitionCount(), slotCount));
    generateLiveEvents((_, cell) -> counts.incrementAndGet(cell));
    List<List<Optional<Position>>> positions =
        samples.parallelStream()
            .map(
                sample ->
                    IntStream.range(0, dataset.partitionCount())
                        .mapToObj(
                            partition ->
                                findLastPosition(
                                    counts, partition, sample.nextOffsets().get(partition)))
                        .toList())
            .toList();
    LongArrayList[] ordersByCell = new LongArrayList[counts.length()];
    positions.stream()
        .flatMap(List::stream)
        .flatMap(Optional::stream)
        .forEach(position -> ordersByCell[position.cell()] = new LongArrayList());
    generateLiveEvents(
        (event, cell) -> {
          LongArrayList orders = ordersByCell[cell];
          if (orders != null) {
            synchronized (orders) {
              orders.add(dataset.getProduceOrder(event));
            }
          }
        });
    Arrays.stream(ordersByCell)
        .parallel()
        .filter(Objects::nonNull)
        .forEach(orders -> orders.sort(null));
    return positions.stream()
        .map(
            byPartition ->
                byPartition.stream()
                    .mapToLong(
                        last ->
                            last.map(
                                    position ->
                                        ordersByCell[position.cell()].getLong(position.rank()))
                                .orElse(-1L))
                    .toArray())
        .toList();
  }

  private Optional<Position> findLastPosition(
      AtomicIntegerArray counts, int partition, long nextOffset) {
    if (nextOffset == 0) {
      return Optional.empty();
    }
    long rank = nextOffset - 1;
    for (int cell = partition * slotCount; cell < (partition + 1) * slotCount; cell++) {
      if (rank < counts.get(cell)) {
        return Optional.of(new Position(cell, (int) rank));
      }
      rank -= counts.get(cell);
    }
    throw new LogLakeException(
        ErrorCode.DATA_CORRUPTED,
        "A snapshot has more records than were produced: partition=%d, nextOffset=%d"
            .formatted(partition, nextOffset));
  }

  private void generateLiveEvents(EventConsumer consumer) {
    IntStream.range(0, isSessionSkipped.length)
        .parallel()
        .filter(number -> !isSessionSkipped[number])
        .forEach(
            number -> {
              Session event = dataset.generator().openSession(firstSessionIndex + number);
              int firstCell = -1;
              while (event.advance() && event.getArrivalMillis() < endMillis) {
                if (event.getArrivalMillis() >= dataset.liveStartMillis()) {
                  firstCell = firstCell < 0 ? dataset.getPartition(event) * slotCount : firstCell;
                  consumer.accept(
                      event,
                      firstCell
                          + (int)
                              ((event.getArrivalMillis() - dataset.liveStartMillis())
                                  / SLOT_MILLIS));
                }
              }
              isSessionSkipped[number] = firstCell < 0;
            });
  }
}
