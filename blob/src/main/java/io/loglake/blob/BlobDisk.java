package io.loglake.blob;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.blob.DiskState.Member;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a blob node: its replicas and its {@link DiskState}. Thread-safe. */
public final class BlobDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobDisk.class);

  private final ReplicaStore store;
  private final VolatileDiskFingerprint volatileFingerprint;
  private final Path stateFile;
  private final Path lostPathsFile;
  private final Path positionFile;
  private final Settings settings;
  private final String previousNodeId;
  private volatile DiskState state;
  private volatile Set<String> lostPaths;
  private boolean isSaved = true;
  private volatile boolean wasEverSaved;

  private BlobDisk(NodeContext context) throws IOException {
    store =
        new ReplicaStore(
            context.dataDirectory(),
            context.settings().get(BlobService.MAX_SIZE),
            context.settings().get(BlobService.MIN_FREE_SPACE));
    // The file is among the replicas, so that it cannot outlive them.
    stateFile = store.getObjectDirectory().resolve(".disk-state");
    lostPathsFile = stateFile.resolveSibling(".lost-objects");
    positionFile = stateFile.resolveSibling(".catalog-position");
    lostPaths =
        Files.exists(lostPathsFile)
            ? Set.copyOf(Files.readAllLines(lostPathsFile, StandardCharsets.ISO_8859_1))
            : Set.of();
    settings = context.settings();
    state = readState(context.nodeId());
    previousNodeId = state.nodeId();
    state = state.withNodeId(context.nodeId());
    saveState();
    volatileFingerprint = new VolatileDiskFingerprint(context);
    store.setPathListener(volatileFingerprint::togglePath);
    volatileFingerprint.compareWithPreviousRun();
  }

  /** Opens {@code context.dataDirectory()}, and gives it an id if it has none. */
  public static BlobDisk open(NodeContext context) {
    try {
      return new BlobDisk(context);
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot open the blob directory %s: %s".formatted(context.dataDirectory(), exception),
          exception);
    }
  }

  /**
   * Returns the attributes with which the node registers. The only disk of a store that is older
   * than {@code blob.min_replicas} omits that setting's default, so the store keeps one replica.
   */
  public Map<String, String> getNodeAttributes() {
    String key = BlobService.MIN_REPLICAS.key();
    return state.declaresMinReplicas()
            || state.getMemberIds().size() > 1
            || settings.values().containsKey(key)
        ? Map.of(
            NodeInfo.BLOB_DISK_ID,
            getDiskId(),
            key,
            settings.get(BlobService.MIN_REPLICAS).toString())
        : Map.of(NodeInfo.BLOB_DISK_ID, getDiskId());
  }

  String getDiskId() {
    return state.diskId();
  }

  /** Returns the node id of this disk's previous start, if it differs from the current one. */
  public Optional<String> findPreviousNodeId() {
    return Optional.of(previousNodeId).filter(nodeId -> !nodeId.equals(state.nodeId()));
  }

  /** Returns whether the directory was emptied while it was open, which outdates this object. */
  boolean wasEmptied() {
    return wasEverSaved && Files.notExists(stateFile);
  }

  ReplicaStore getStore() {
    return store;
  }

  VolatileDiskFingerprint getVolatileFingerprint() {
    return volatileFingerprint;
  }

  DiskState getState() {
    return state;
  }

  /**
   * Adds the registered nodes. A removed member is added again only if it is live. They are read
   * under the lock, so that an older view cannot undo a removal.
   */
  synchronized void addMembers(Placement placement) {
    Map<String, Member> added = new HashMap<>();
    for (NodeInfo node : placement.getNodes()) {
      Member member = state.members().get(node.nodeId());
      if (member == null || (member.isRemoved() && node.state() != NodeInfo.State.DOWN)) {
        added.put(
            node.nodeId(),
            new Member(node.getBlobDiskId(), false, member == null ? 0 : member.version() + 1));
      }
    }
    mergeMembers(added);
  }

  /** Returns whether {@code nodeId} was a member. */
  synchronized boolean removeMember(String nodeId) {
    Member member = state.members().get(nodeId);
    if (member == null || member.isRemoved()) {
      return false;
    }
    mergeMembers(Map.of(nodeId, new Member(member.firstDiskId(), true, member.version() + 1)));
    return true;
  }

  synchronized void mergeMembers(Map<String, Member> members) {
    updateState(state.mergeMembers(members));
  }

  void copyMarkers(Collection<ObjectList> lists) throws IOException {
    for (ObjectInfo marker : listMissingObjects(lists, true)) {
      store.writePart(WritePart.createEmpty(marker.path()));
    }
  }

  /** Returns the markers, or the other objects, of {@code lists} that this disk lacks. */
  List<ObjectInfo> listMissingObjects(Collection<ObjectList> lists, boolean isMarker) {
    return lists.stream()
        .flatMap(list -> list.objects().stream())
        .filter(object -> BlobProtocol.isMarker(object.path()) == isMarker)
        .distinct()
        .filter(object -> store.getState(object.path()) == ReplicaState.MISSING)
        .toList();
  }

  synchronized void markCaughtUp() {
    updateState(state.withProgress(true, true, false));
  }

  synchronized void recordMarkersCopied() {
    updateState(state.withProgress(state.isCaughtUp(), true, state.hasLostReplicas()));
  }

  synchronized void recordLostReplicas() {
    updateState(state.withProgress(false, false, true));
  }

  /** Returns the objects that {@code blob.accept_data_loss} has declared lost. */
  Set<String> getLostPaths() {
    return lostPaths;
  }

  /** Needs no atomic write: a damaged line only makes the node wait for that object again. */
  void writeLostPaths(Set<String> paths) throws IOException {
    DurableFiles.forceFile(Files.write(lostPathsFile, paths));
    lostPaths = Set.copyOf(paths);
  }

  /** Returns the last position of the catalog that this disk has seen while it was admitted. */
  Optional<DiskCatalog.Position> readCatalogPosition() {
    try {
      return decodeWithChecksum(Files.readAllBytes(positionFile), DiskCatalog.Position.class);
    } catch (IOException exception) {
      LOGGER.debug("The blob disk has no catalog position: file={}", positionFile, exception);
      return Optional.empty();
    }
  }

  /** Needs no atomic write: a damaged file only makes the node wait for an admitted peer. */
  void writeCatalogPosition(DiskCatalog.Position position) throws IOException {
    if (!wasEmptied()) {
      DurableFiles.forceFile(Files.write(positionFile, encodeWithChecksum(position)));
    }
  }

  private static byte[] encodeWithChecksum(Object value) {
    byte[] json = Json.encode(value);
    return Bytes.concat(
        json, Ints.toByteArray(BlobProtocol.computeChecksum(ByteBuffer.wrap(json))));
  }

  /** Returns empty if the checksum does not match. */
  private static <T> Optional<T> decodeWithChecksum(byte[] bytes, Class<T> type) {
    int length = bytes.length - Integer.BYTES;
    return length > 0
            && ByteBuffer.wrap(bytes).getInt(length)
                == BlobProtocol.computeChecksum(ByteBuffer.wrap(bytes, 0, length))
        ? Optional.of(Json.decode(Arrays.copyOf(bytes, length), type))
        : Optional.empty();
  }

  private void updateState(DiskState updated) {
    if (!isSaved || !updated.equals(state)) {
      state = updated;
      saveState();
    }
  }

  /** A full disk must still serve reads, so a failed write is repeated at the next update. */
  private void saveState() {
    if (wasEmptied()) {
      return;
    }
    try {
      DurableFiles.writeFile(stateFile, encodeWithChecksum(state));
      isSaved = true;
      wasEverSaved = true;
    } catch (IOException exception) {
      if (isSaved) {
        LOGGER.warn("Cannot write {} yet: {}", stateFile, exception.toString());
      }
      isSaved = false;
    }
  }

  /** A damaged file is replaced by the state of a new disk, which has to catch up. */
  private DiskState readState(String nodeId) {
    boolean isCaughtUp = false;
    try {
      Optional<DiskState> stored =
          decodeWithChecksum(Files.readAllBytes(stateFile), DiskState.class);
      if (stored.isPresent()) {
        return stored.get();
      }
      LOGGER.warn("The checksum of {} does not match", stateFile);
    } catch (NoSuchFileException _) {
      // Replicas without this file were stored by a version that did not write it.
      isCaughtUp = store.getObjectCount() > 0;
    } catch (IOException exception) {
      LOGGER.warn("Cannot read {}: {}", stateFile, exception.toString());
    }
    return new DiskState(
        UUID.randomUUID().toString(), nodeId, isCaughtUp, false, false, !isCaughtUp, Map.of());
  }
}
