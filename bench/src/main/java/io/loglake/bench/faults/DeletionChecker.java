package io.loglake.bench.faults;

import com.google.common.collect.Maps;
import io.loglake.bench.faults.History.Deletion;
import io.loglake.bench.faults.History.Read;
import io.loglake.bench.faults.History.Row;
import io.loglake.bench.faults.History.Send;
import io.loglake.bench.faults.Violation.Kind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the log table of the {@link Deleter}, and tells which records a snapshot must lack. */
final class DeletionChecker {
  /** The index of the first deletion id in a row of a COVERAGE query. */
  private static final int FIRST_ID_INDEX = 5;

  private final History history;
  private final BiConsumer<Kind, String> violationConsumer;
  private final Map<Long, Deletion> deletionsById;

  DeletionChecker(History history, BiConsumer<Kind, String> violationConsumer) {
    this.history = history;
    this.violationConsumer = violationConsumer;
    deletionsById = Maps.uniqueIndex(history.deletions(), Deletion::deletionId);
  }

  /** Checks that the deleted records are gone, and returns the final rows together with them. */
  List<Row> addDeletedRows() {
    Set<Long> finalIds = Set.copyOf(history.finalDeletionIds());
    if (finalIds.size() < history.finalDeletionIds().size()) {
      violationConsumer.accept(Kind.DUPLICATED_RECORD, "deletionIds=" + history.finalDeletionIds());
    }
    BitSet deletedIds = listRecordIds(finalIds);
    for (Row row : history.finalRows()) {
      if (row.id() >= 0 && row.id() < deletedIds.length() && deletedIds.get((int) row.id())) {
        violationConsumer.accept(Kind.RESURRECTED_RECORD, row.toString());
        deletedIds.clear((int) row.id());
      }
    }
    return Stream.concat(
            history.finalRows().stream(),
            deletedIds.stream()
                .mapToObj(
                    id -> {
                      Send send = history.sends().get(id);
                      return Row.of(
                          send.partition(), send.offset(), history.generator().createRecord(id));
                    }))
        .toList();
  }

  /**
   * A deletion is in every snapshot from its first on, and in each that is read after its
   * acknowledgement.
   */
  void checkLogTable(List<Read> coverages) {
    Set<Long> earlierIds = Set.of();
    long earlierSnapshotId = 0;
    for (Read read :
        coverages.stream().sorted(Comparator.comparingLong(Read::snapshotId)).toList()) {
      Set<Long> ids = parseDeletionIds(read);
      checkIncluded(earlierIds, ids, read.startMicros(), read);
      if (read.snapshotId() == earlierSnapshotId && !earlierIds.containsAll(ids)) {
        violationConsumer.accept(
            Kind.PARTIAL_SNAPSHOT, "One snapshot has two sets of deletions: " + read);
      }
      earlierIds = ids;
      earlierSnapshotId = read.snapshotId();
    }
    checkIncluded(
        earlierIds, Set.copyOf(history.finalDeletionIds()), Long.MAX_VALUE, "the final table");
  }

  /** Returns the ids of the records that are deleted in the snapshot of {@code coverage}. */
  BitSet listDeletedRecordIds(Read coverage) {
    return listRecordIds(parseDeletionIds(coverage));
  }

  private void checkIncluded(Set<Long> earlierIds, Set<Long> ids, long startMicros, Object source) {
    Stream.concat(
            earlierIds.stream(),
            history.deletions().stream()
                .filter(
                    deletion -> deletion.sqlState() == null && deletion.endMicros() < startMicros)
                .map(Deletion::deletionId))
        .filter(id -> !ids.contains(id))
        .findFirst()
        .ifPresent(
            id ->
                violationConsumer.accept(
                    Kind.RESURRECTED_RECORD,
                    "%s is undone in %s".formatted(deletionsById.get(id), source)));
  }

  private BitSet listRecordIds(Set<Long> deletionIds) {
    BitSet recordIds = new BitSet();
    for (long id : deletionIds) {
      Deletion deletion = deletionsById.get(id);
      if (deletion == null) {
        violationConsumer.accept(Kind.UNSENT_RECORD, "deletionId=" + id);
      } else {
        deletion.recordIds().forEach(recordIds::set);
      }
    }
    return recordIds;
  }

  private static Set<Long> parseDeletionIds(Read coverage) {
    return coverage.rows().stream()
        .flatMapToLong(row -> Arrays.stream(HistoryChecker.parseNumbers(row)).skip(FIRST_ID_INDEX))
        .filter(id -> id != 0)
        .boxed()
        .collect(Collectors.toSet());
  }
}
