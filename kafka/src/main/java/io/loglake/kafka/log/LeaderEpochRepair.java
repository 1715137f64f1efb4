package io.loglake.kafka.log;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.loglake.core.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a corrupt {@code leader-epoch-checkpoint} from the batch headers. No checksum covers the
 * epochs in either, and {@link BatchHeaderRepair} trusts the checkpoint. It is therefore rebuilt
 * only if two sources contradict it: two batches, or one batch and this node's copy of the epochs.
 */
final class LeaderEpochRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderEpochRepair.class);

  private final Path logDirectory;

  /** One line for each entry: the log's directory name, the epoch and its start offset. */
  private final Path copyFile;

  private @Nullable String recordedContent;

  LeaderEpochRepair(Path logDirectory) {
    this.logDirectory = logDirectory;
    copyFile = logDirectory.resolve("leader-epochs.v1");
  }

  void recordEpochs(Collection<UnifiedLog> logs) throws IOException {
    String content =
        logs.stream().map(LeaderEpochRepair::formatEntries).sorted().collect(Collectors.joining());
    if (!content.equals(recordedContent)) {
      DurableFiles.writeFile(copyFile, content.getBytes(StandardCharsets.UTF_8));
      recordedContent = content;
    }
  }

  /** Kafka must not be running. */
  void repairCheckpoints() throws IOException {
    recordedContent = null;
    ListMultimap<String, EpochEntry> copies = readCopies();
    for (Path directory : SegmentFiles.listLogDirectories(logDirectory)) {
      repairCheckpoint(directory, copies.get(directory.toFile().getName()));
    }
  }

  private static String formatEntries(UnifiedLog log) {
    return log.leaderEpochCache().epochEntries().stream()
        .map(entry -> log.dir().getName() + " " + entry.epoch() + " " + entry.startOffset() + "\n")
        .collect(Collectors.joining());
  }

  /** Omits malformed lines. */
  private ListMultimap<String, EpochEntry> readCopies() throws IOException {
    ListMultimap<String, EpochEntry> copies = ArrayListMultimap.create();
    byte[] content = Files.exists(copyFile) ? Files.readAllBytes(copyFile) : new byte[0];
    for (String line : new String(content, StandardCharsets.UTF_8).lines().toList()) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      if (fields.size() == 3
          && Ints.tryParse(fields.get(1)) instanceof Integer epoch
          && Longs.tryParse(fields.get(2)) instanceof Long startOffset) {
        copies.put(fields.getFirst(), new EpochEntry(epoch, startOffset));
      }
    }
    return copies;
  }

  private static void repairCheckpoint(Path directory, List<EpochEntry> copy) throws IOException {
    LeaderEpochCheckpointFile checkpoint = SegmentFiles.openEpochCheckpoint(directory);
    List<EpochEntry> stored;
    try {
      stored = checkpoint.read();
    } catch (RuntimeException exception) {
      LOG.warn("Rebuilding the leader epochs of {}: {}", directory, exception.toString());
      checkpoint.write(new BatchScan(List.of(), copy).scanLog(directory));
      return;
    }
    if (stored.equals(copy)) {
      return;
    }
    BatchScan scan = new BatchScan(stored, copy);
    List<EpochEntry> scanned = scan.scanLog(directory);
    if (scan.refutesCheckpoint()) {
      LOG.warn("Rebuilding the leader epochs of {}: {} becomes {}", directory, stored, scanned);
      checkpoint.write(scanned);
    }
  }

  /** Compares the epoch of each batch with a checkpoint and its copy. */
  private static final class BatchScan {
    private final List<EpochEntry> stored;
    private final List<EpochEntry> copy;
    private final List<EpochEntry> scanned = new ArrayList<>();
    private long nextOffset;
    private int contradictionCount;
    private boolean hasCorruptHeader;

    BatchScan(List<EpochEntry> stored, List<EpochEntry> copy) {
      this.stored = stored;
      this.copy = copy;
    }

    /** Returns the entries that the batches imply. */
    List<EpochEntry> scanLog(Path directory) throws IOException {
      NavigableMap<Long, Path> segments = SegmentFiles.indexSegments(directory);
      for (Map.Entry<Long, Path> segment : segments.entrySet()) {
        nextOffset = segment.getKey();
        int finalEpoch = findAgreedEpoch(segments.higherEntry(nextOffset));
        // Epochs only rise, so nothing after the first agreed batch of finalEpoch can differ.
        var _ =
            SegmentFiles.findBatchEnd(
                segment.getValue(),
                0,
                end -> {
                  visitBatch(end);
                  return end.leaderEpoch() == finalEpoch
                      && SegmentFiles.findEpoch(stored, nextOffset - 1) == finalEpoch;
                });
      }
      return scanned;
    }

    boolean refutesCheckpoint() {
      return contradictionCount >= 2 && !hasCorruptHeader;
    }

    /** Returns the epoch of the first batch if the checkpoint has it too, and otherwise -1. */
    private int findAgreedEpoch(Map.@Nullable Entry<Long, Path> segment) throws IOException {
      return segment == null
          ? -1
          : SegmentFiles.findBatchEnd(segment.getValue(), 0, _ -> true)
              .map(SegmentFiles.BatchEnd::leaderEpoch)
              .filter(epoch -> epoch == SegmentFiles.findEpoch(stored, segment.getKey()))
              .orElse(-1);
    }

    private void visitBatch(SegmentFiles.BatchEnd end) {
      int epoch = end.leaderEpoch();
      long lastOffset = end.nextOffset() - 1;
      int previousEpoch = scanned.isEmpty() ? -1 : scanned.getLast().epoch();
      hasCorruptHeader |= epoch < previousEpoch || lastOffset < nextOffset;
      if (epoch > previousEpoch) {
        scanned.add(new EpochEntry(epoch, nextOffset));
      }
      // Trimming moves the start of the first entry, also into a batch, and leaves earlier batches
      // without an epoch.
      long firstOffset =
          copy.isEmpty()
              ? nextOffset
              : Math.min(lastOffset, Math.max(nextOffset, copy.getFirst().startOffset()));
      int storedEpoch = SegmentFiles.findEpoch(stored, lastOffset);
      if (LongStream.of(firstOffset, lastOffset)
          .anyMatch(
              offset ->
                  SegmentFiles.findEpoch(copy, offset) == epoch
                      && SegmentFiles.findEpoch(stored, offset) != epoch)) {
        contradictionCount += 2;
      } else if (storedEpoch >= 0 && storedEpoch != epoch) {
        contradictionCount++;
      }
      nextOffset = end.nextOffset();
    }
  }
}
