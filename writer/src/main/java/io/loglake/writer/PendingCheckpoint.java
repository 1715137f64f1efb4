package io.loglake.writer;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.json.RecordConverter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The converted batches of one checkpoint, from sealing until the outcome of its commit is known.
 */
final class PendingCheckpoint {
  private static final Logger LOG = LoggerFactory.getLogger(PendingCheckpoint.class);
  private static final Duration TURN_POLL_INTERVAL = Duration.ofMillis(20);

  private final WriterContext context;
  private final TableDefinition table;
  private final List<ConvertedBatch> convertedBatches;
  private final List<ReadSession.Range> allRanges;
  private final AtomicLong heldBytes;

  /** Stored files and the ranges that they hold. */
  record WrittenFiles(List<ReadSession.Range> ranges, Checkpoint checkpoint) {}

  PendingCheckpoint(
      WriterContext context,
      TableDefinition table,
      List<ConvertedBatch> convertedBatches,
      long heldBytes) {
    this.context = context;
    this.table = table;
    this.convertedBatches = convertedBatches;
    this.heldBytes = new AtomicLong(heldBytes);
    Map<ReadSession, ReadSession.Range> merged = new LinkedHashMap<>();
    convertedBatches.stream()
        .flatMap(converted -> converted.ranges().stream())
        .forEach(range -> merged.merge(range.session(), range, ReadSession.Range::appendRange));
    allRanges = List.copyOf(merged.values());
  }

  /** Writes the rows of the sessions that are still valid. */
  WrittenFiles writeFiles() {
    List<ReadSession.Range> ranges = findValidRanges();
    Set<ReadSession> sessions =
        ranges.stream().map(ReadSession.Range::session).collect(Collectors.toSet());
    List<RecordConverter.Batches> batches =
        convertedBatches.stream()
            .map(converted -> converted.retainSessions(table, sessions).batches())
            .toList();
    Checkpoint checkpoint =
        context
            .checkpointWriter()
            .writeFiles(
                table,
                ranges.stream().map(ReadSession.Range::toSourceRange).toList(),
                batches.stream().map(RecordConverter.Batches::rows).toList(),
                batches.stream().map(RecordConverter.Batches::rejectedRows).toList(),
                batches.stream().map(RecordConverter.Batches::tombstones).toList());
    if (ranges.size() <= 1) {
      // One range commits whole or not at all, and a stripe must not hold memory while it waits.
      convertedBatches.clear();
      releaseMemory();
    }
    return new WrittenFiles(ranges, checkpoint);
  }

  /** Commits the valid ranges. A range that conflicts is dropped without delaying the others. */
  void commitFiles(WrittenFiles firstFiles) throws InterruptedException {
    WrittenFiles files = firstFiles;
    while (true) {
      List<Checkpoint.SourceRange> sourceRanges = new ArrayList<>();
      for (ReadSession.Range range : files.ranges()) {
        sourceRanges.add(
            (range.session().share.isStriped() ? waitForPrecedingStripe(range) : range)
                .toSourceRange());
      }
      List<ReadSession.Range> ranges = findValidRanges();
      if (ranges.isEmpty()) {
        return;
      }
      if (ranges.size() < files.ranges().size()) {
        files = writeFiles();
      } else if (!isTopicUnchanged(ranges.getFirst().end().topicId())) {
        invalidateSessions();
      } else if (tryCommit(new WrittenFiles(ranges, files.checkpoint().withRanges(sourceRanges)))) {
        return;
      }
    }
  }

  void invalidateSessions() {
    allRanges.forEach(range -> range.session().invalidate());
  }

  boolean holdsMemory() {
    return heldBytes.get() > 0;
  }

  void releaseMemory() {
    context.memory().addBytes(-heldBytes.getAndSet(0));
  }

  private List<ReadSession.Range> findValidRanges() {
    return allRanges.stream().filter(range -> range.session().isValid()).toList();
  }

  /** Records carry no topic id, so the id is checked after they are read. */
  private boolean isTopicUnchanged(String topicId) {
    return CheckpointWriter.retryWhileUnavailable(
            "topic check", () -> context.topics().findTopic(SourceTopics.getTopicName(table)))
        .filter(topic -> topic.topicId().equals(topicId))
        .isPresent();
  }

  private boolean tryCommit(WrittenFiles files) {
    files.ranges().forEach(range -> range.session().setExpectedCommittedOffset(-1));
    Checkpoint checkpoint = files.checkpoint();
    if (context.checkpointWriter().commitCheckpoint(checkpoint)
        instanceof CommitResult.Conflict conflict) {
      LOG.info("Checkpoint of table {} conflicts: {}", table.name(), conflict.reason());
      context.getCounter("conflicts", table).increment();
      invalidateStaleSessions(files.ranges());
      return false;
    }
    files
        .ranges()
        .forEach(range -> range.session().setExpectedCommittedOffset(range.end().nextOffset()));
    context
        .getCounter("rows", table)
        .increment(checkpoint.dataFiles().stream().mapToLong(DataFile::rowCount).sum());
    context
        .getCounter("rejected.records", table)
        .increment(checkpoint.rejectedFiles().stream().mapToLong(DataFile::rowCount).sum());
    context.getCounter("files", table).increment(checkpoint.dataFiles().size());
    context
        .getCounter("file.bytes", table)
        .increment(checkpoint.dataFiles().stream().mapToLong(DataFile::sizeBytes).sum());
    return true;
  }

  private void invalidateStaleSessions(List<ReadSession.Range> ranges) {
    Map<Integer, SourcePosition> positions =
        context
            .findLatestTable(table.tableId())
            .map(TableSnapshot::getSourcePositions)
            .orElse(Map.of());
    List<ReadSession.Range> staleRanges =
        ranges.stream()
            .filter(
                range ->
                    positions.getOrDefault(range.getPartition(), range.start()).nextOffset()
                        != range.start().nextOffset())
            .toList();
    // Any other cause, such as a changed definition, concerns every range.
    (staleRanges.isEmpty() ? ranges : staleRanges).forEach(range -> range.session().invalidate());
  }

  /**
   * Waits until the committed offset reaches {@code range}, or invalidates its session. Returns the
   * range to commit.
   */
  private ReadSession.Range waitForPrecedingStripe(ReadSession.Range range)
      throws InterruptedException {
    ReadSession session = range.session();
    long startOffset = range.start().nextOffset();
    while (session.isValid()) {
      SourcePosition committed = findPosition(context.findLocalTable(table.tableId()), range);
      if (session.share.findNextOffset(committed.nextOffset()) < startOffset) {
        // The local replica is behind this session's last commit, or the catalog was restored.
        committed = findPosition(context.findLatestTable(table.tableId()), range);
      }
      if (committed.nextOffset() == startOffset) {
        // Log compaction may have removed the marker of an inherited transaction.
        ReadSession.Range continued =
            range.inheritTransactions(
                TableOptions.parse(table).allowsCompactedTopic()
                    ? OpenTransactions.listResumedTransactions(committed.openTransactions())
                    : committed.openTransactions());
        if (continued != null) {
          return continued;
        }
      }
      if (committed.nextOffset() >= startOffset
          || session.share.findNextOffset(committed.nextOffset()) < startOffset) {
        session.invalidate();
      }
      Thread.sleep(TURN_POLL_INTERVAL);
    }
    return range;
  }

  private static SourcePosition findPosition(
      Optional<TableSnapshot> table, ReadSession.Range range) {
    return table
        .map(found -> found.getSourcePositions().get(range.getPartition()))
        .orElse(range.start());
  }
}
