package io.loglake.importer;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.ConcurrentModificationException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Converts the states of earlier versions, which imported through the table's topic. Their progress
 * counts the records that were sent, and writers may not have saved all of those.
 */
final class KafkaImportMigration {
  private final Catalog catalog;
  private final ObjectStore store;
  private final SourceTopics topics;

  /** {@code pending} is the progress after a Kafka transaction whose outcome was not recorded. */
  private record State(Progress committed, @Nullable Progress pending) {}

  /**
   * The records that were sent.
   *
   * @param topicId empty if RESUME INGEST may have skipped records below {@code endOffsets}
   * @param endOffsets by partition, the offset that writers must reach; empty once the import has
   *     seen that they did
   */
  private record Progress(
      long transactionCount,
      int nextIndex,
      int rejectedCount,
      String rejectedBitmap,
      String topicId,
      Map<Integer, Long> endOffsets) {
    ImportState.Progress toCurrentFormat() {
      return new ImportState.Progress("", nextIndex, rejectedCount, rejectedBitmap);
    }

    /** Each transaction also committed its progress as a consumer group's offset. */
    boolean matchesOffset(OffsetAndMetadata offset) {
      return offset.offset() == transactionCount
          && Splitter.on(',')
              .splitToList(offset.metadata())
              .getFirst()
              .equals(Integer.toString(nextIndex));
    }
  }

  KafkaImportMigration(Catalog catalog, ObjectStore store, SourceTopics topics) {
    this.catalog = catalog;
    this.store = store;
    this.topics = topics;
  }

  /** Returns whether the table may lack records that the progress of {@code entry} counts. */
  static boolean isUnconfirmed(ImportHistory.Entry entry) {
    return decodeState(entry) instanceof State sent
        && (sent.pending() != null || !sent.committed().endOffsets().isEmpty());
  }

  /**
   * Returns once the stored state counts exactly the records that {@code table} has. Throws if
   * those are unknown, with {@code UNAVAILABLE} while writers can still save them.
   */
  void migrateState(TableSnapshot table, CheckedFile file, ImportHistory.Entry entry) {
    if (!(decodeState(entry) instanceof State sent)
        || !(isUnconfirmed(entry) || entry.state().hasRecordsToLoad(file))) {
      return;
    }
    Progress progress = sent.committed();
    // After a restore, writers save again what was sent after the backup of this state.
    if (sent.pending() != null || (catalog.isRestored() && entry.state().hasRecordsToLoad(file))) {
      Optional<OffsetAndMetadata> offset = readGroupOffset(table, entry.key());
      Progress latest = Objects.requireNonNullElse(sent.pending(), sent.committed());
      progress =
          Stream.of(sent.committed(), latest)
              .filter(candidate -> offset.filter(candidate::matchesOffset).isPresent())
              .findFirst()
              .orElseThrow(
                  () -> createRefusal(file, sent.committed(), "whether it sent more is unknown"));
    }
    if (!progress.endOffsets().isEmpty()) {
      requireSaved(table, file, progress, entry.version());
      requireEqualRows(table, file, entry.state().content().startIndex(), progress);
    }
    ImportState state = new ImportState(entry.state().content(), progress.toCurrentFormat());
    if (!catalog.compareAndSetProperty(
        entry.key(), entry.version(), VersionedProperty.encode(state))) {
      throw new ConcurrentModificationException("Another import of the same file is running");
    }
  }

  private void requireSaved(
      TableSnapshot table, CheckedFile file, Progress progress, long stateVersion) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    if (progress.topicId().isEmpty()
        || positions.values().stream()
            .anyMatch(position -> !position.topicId().equals(progress.topicId()))
        || TableProperties.getResumeVersion(catalog, table.getDefinition().tableId())
            >= stateVersion) {
      throw createRefusal(file, progress, "the topic was replaced or has lost records since");
    }
    for (Map.Entry<Integer, Long> end : progress.endOffsets().entrySet()) {
      SourcePosition position = positions.get(end.getKey());
      if (position == null || position.nextOffset() < end.getValue()) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "%s: writers have not yet saved the records that an earlier version sent to Kafka: partition=%d, endOffset=%d"
                .formatted(file.getInput().getName(), end.getKey(), end.getValue()));
      }
    }
  }

  private void requireEqualRows(
      TableSnapshot table, CheckedFile file, int startIndex, Progress progress) {
    BitSet recordIndexes = new BitSet();
    recordIndexes.set(startIndex, progress.nextIndex());
    recordIndexes.andNot(progress.toCurrentFormat().decodeRejectedIndexes());
    var check = new SentRecordCheck(table, file, recordIndexes);
    check.scanRows(store, progress.endOffsets());
    if (check.countMissingRecords() > 0) {
      throw createRefusal(
          file, progress, "%d of them have no equal row".formatted(check.countMissingRecords()));
    }
    // The equal rows may be those of another import. A rejected last record has no row.
    if (progress.rejectedCount() == 0
        && check.countCompletePartitions() < progress.endOffsets().size()) {
      throw createRefusal(file, progress, "other records have their offsets");
    }
  }

  /** Waits for the end of the import's open transaction. The offset may have expired. */
  private Optional<OffsetAndMetadata> readGroupOffset(TableSnapshot table, String key) {
    if (!(topics.findConfirmedTopic(SourceTopics.getTopicName(table.getDefinition())).orElse(null)
        instanceof SourceTopics.Topic topic)) {
      return Optional.empty();
    }
    String groupId =
        "loglake-import-"
            + Hashing.sha256().hashString(topic.topicId() + key, StandardCharsets.UTF_8);
    try {
      return Optional.ofNullable(
          topics
              .getAdmin()
              .listConsumerGroupOffsets(
                  groupId, new ListConsumerGroupOffsetsOptions().requireStable(true))
              .partitionsToOffsetAndMetadata()
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .get(new TopicPartition(topic.name(), 0)));
    } catch (CompletionException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Reading the progress of an earlier version's import from Kafka failed: "
              + exception.getMessage(),
          exception);
    }
  }

  private static @Nullable State decodeState(ImportHistory.Entry entry) {
    return entry.state().committed().commitId() == null
        ? VersionedProperty.decode(Objects.requireNonNull(entry.value()), State.class)
        : null;
  }

  private static LogLakeException createRefusal(CheckedFile file, Progress progress, String cause) {
    return file.getInput()
        .createError(
            "an earlier version sent its first %d records to Kafka, and %s; a query shows which records the table has; put the missing lines in a file of their own, or, %s"
                .formatted(progress.nextIndex(), cause, ImportHistory.NEW_ID_HINT));
  }
}
