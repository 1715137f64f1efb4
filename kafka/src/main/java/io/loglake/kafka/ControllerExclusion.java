package io.loglake.kafka;

import io.loglake.core.DurableFiles;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.patch.RaftPeerFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's record, on its disk, that it commits no metadata and no records with one silent
 * controller. It admits that peer again only after the catalog has accepted a {@link
 * DiskGeneration} that is later than the record's deletion. If a disk with the latest generation
 * has the record, the third controller therefore has all metadata that a rollback may have removed,
 * and {@link DiskVerification} does not wait for the silent one.
 */
final class ControllerExclusion {
  static final String FILE_NAME = "excluded-controller.v1";

  private static final Logger LOG = LoggerFactory.getLogger(ControllerExclusion.class);
  private static final int SILENT_CHECK_COUNT = 3;

  private final String nodeId;
  private final Path dataDirectory;
  private final Path file;
  private @Nullable RaftPeerFilter filter;
  private State state = State.WATCHING;
  private int silentId;
  private int silentCheckCount;

  private enum State {
    WATCHING,
    EXCLUDING,
    READMITTING
  }

  ControllerExclusion(NodeContext context) {
    nodeId = context.nodeId();
    dataDirectory = context.dataDirectory();
    file = dataDirectory.resolve(FILE_NAME);
  }

  /** Returns the node that this disk's run had excluded. */
  Optional<String> findExcludedNodeId() throws IOException {
    return Files.exists(file)
        ? Optional.of(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
        : Optional.empty();
  }

  /** Must precede the generation with which Kafka starts, because a new run excludes no peer. */
  synchronized void clearExclusion() throws IOException {
    filter = null;
    deleteFile();
  }

  synchronized void beginRun(RaftPeerFilter runFilter) {
    filter = runFilter;
    state = State.WATCHING;
    silentCheckCount = 0;
  }

  /** Runs one check. Must precede each {@link #confirmGeneration} on the same thread. */
  synchronized void checkPeers(
      KafkaRegistry registry, Map<String, KafkaPeers.Status> statuses, KafkaMetadata metadata)
      throws IOException {
    int brokerId = registry.findBrokerId(nodeId);
    if (filter == null
        || registry.controllerCount() == 1
        || brokerId > registry.controllerCount()) {
      return;
    }
    Set<Integer> senderIds = filter.takeSenderIds();
    List<Integer> silentIds =
        IntStream.rangeClosed(1, registry.controllerCount())
            .filter(id -> id != brokerId && !senderIds.contains(id))
            .filter(id -> !statuses.containsKey(registry.getBroker(id).nodeId()))
            .boxed()
            .toList();
    if (state == State.WATCHING) {
      // If both peers are silent, this node is probably the one that is cut off.
      silentCheckCount = silentIds.equals(List.of(silentId)) ? silentCheckCount + 1 : 0;
      silentId = silentIds.isEmpty() ? 0 : silentIds.getFirst();
      if (silentCheckCount >= SILENT_CHECK_COUNT) {
        filter.blockPeer(silentId);
        state = State.EXCLUDING;
      }
    } else if (state == State.READMITTING || !silentIds.contains(silentId)) {
      deleteFile();
      state = State.READMITTING;
    } else if (filter.isBlockInEffect()
        && !metadata.isBrokerActive(silentId)
        && Files.notExists(file)) {
      // A fenced broker leads no partition, and without metadata it learns of no new leadership.
      String silentNodeId = registry.getBroker(silentId).nodeId();
      LOG.info("Excluding the silent Kafka controller {} until it returns", silentNodeId);
      DurableFiles.writeFile(file, silentNodeId.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Must be called when the catalog has accepted a generation. */
  synchronized void confirmGeneration() {
    if (filter != null && state == State.READMITTING) {
      filter.unblockPeer();
      state = State.WATCHING;
      silentCheckCount = 0;
    }
  }

  private void deleteFile() throws IOException {
    Files.deleteIfExists(file);
    DurableFiles.forceFile(dataDirectory);
  }
}
