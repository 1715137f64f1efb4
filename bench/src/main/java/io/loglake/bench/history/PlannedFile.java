package io.loglake.bench.history;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.primitives.Longs;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.EventOrder;
import io.loglake.core.table.DataFile;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * A file that is described but not written.
 *
 * @param metadata the estimated catalog entry; its buckets are those for which compaction wrote it
 */
record PlannedFile(DataFile metadata, List<RowSet> rowSets, long createdMillis) {
  private static final int SESSION_NUMBER_BITS = 40;

  /**
   * The rows of {@code buckets} and event {@code times} that arrive in {@code [startMillis,
   * endMillis)}.
   */
  record RowSet(
      long startMillis,
      long endMillis,
      ImmutableRangeSet<Integer> buckets,
      ImmutableRangeSet<Long> times,
      double estimatedRowCount) {
    private boolean containsEvent(Session event) {
      return event.getArrivalMillis() >= startMillis
          && event.getArrivalMillis() < endMillis
          && times.contains(event.getEventTimeMillis());
    }
  }

  /** Passes the events of each bucket to {@code consumer}, in the order of the buckets. */
  void generateBuckets(Dataset dataset, Consumer<List<Session>> consumer) {
    EventGenerator generator = dataset.generator();
    MissingRows missingRows = new MissingDay(dataset).getInitiallyMissingRows();
    long[] firstIndexes =
        rowSets.stream()
            .mapToLong(
                rows -> generator.findSessionIndex(rows.startMillis - Session.MAX_DURATION_MILLIS))
            .toArray();
    long[] endIndexes =
        rowSets.stream().mapToLong(rows -> generator.findSessionIndex(rows.endMillis)).toArray();
    long firstIndex = Longs.min(firstIndexes);
    long[] keys =
        LongStream.range(firstIndex, Longs.max(endIndexes))
            .map(
                index ->
                    (long) EventOrder.computeBucket(generator.openSession(index))
                            << SESSION_NUMBER_BITS
                        | (index - firstIndex))
            .filter(key -> metadata.buckets().contains((int) (key >> SESSION_NUMBER_BITS)))
            .sorted()
            .toArray();
    List<Session> events = new ArrayList<>();
    for (int position = 0; position < keys.length; position++) {
      int bucket = (int) (keys[position] >> SESSION_NUMBER_BITS);
      long sessionIndex = firstIndex + (keys[position] & ((1L << SESSION_NUMBER_BITS) - 1));
      for (int index = 0; index < firstIndexes.length; index++) {
        RowSet rows = rowSets.get(index);
        if (sessionIndex >= firstIndexes[index]
            && sessionIndex < endIndexes[index]
            && rows.buckets.contains(bucket)) {
          for (Session event = generator.openSession(sessionIndex); event.advance(); ) {
            if (rows.containsEvent(event) && !missingRows.containsRow(event)) {
              events.add(event.copyCursor());
            }
          }
        }
      }
      if (position + 1 == keys.length || keys[position + 1] >> SESSION_NUMBER_BITS != bucket) {
        consumer.accept(events);
        events.clear();
      }
    }
  }
}
