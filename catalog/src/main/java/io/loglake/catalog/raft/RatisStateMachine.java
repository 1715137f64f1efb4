package io.loglake.catalog.raft;

import io.loglake.core.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/** Adapts a {@link ReplicatedState} to Ratis and stores its images as Raft snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(10);

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final ReplicatedState state;
  private final Consumer<LogPosition> beforeApply;
  private final NavigableMap<Long, CompletableFuture<Void>> futuresByIndex = new TreeMap<>();
  private volatile boolean hasLogFailed;
  private volatile boolean isCreatingImage;
  private long nextSnapshotNanos = System.nanoTime();

  RatisStateMachine(ReplicatedState state, Consumer<LogPosition> beforeApply) {
    this.state = state;
    this.beforeApply = beforeApply;
  }

  /** Returns whether applying entries waits for computation, and not for the disk. */
  boolean isCreatingImage() {
    return isCreatingImage;
  }

  boolean hasLogFailed() {
    return hasLogFailed;
  }

  /**
   * Completes once the entry at {@code index} is applied. The futures of {@code queryStale} never
   * do.
   */
  CompletableFuture<Void> awaitApplied(long index) {
    synchronized (futuresByIndex) {
      return getLastAppliedTermIndex().getIndex() >= index
          ? CompletableFuture.completedFuture(null)
          : futuresByIndex.computeIfAbsent(index, _ -> new CompletableFuture<>());
    }
  }

  @Override
  protected boolean updateLastAppliedTermIndex(TermIndex applied) {
    boolean hasAdvanced = super.updateLastAppliedTermIndex(applied);
    List<CompletableFuture<Void>> futures;
    synchronized (futuresByIndex) {
      Map<Long, CompletableFuture<Void>> reached = futuresByIndex.headMap(applied.getIndex(), true);
      futures = List.copyOf(reached.values());
      reached.clear();
    }
    futures.forEach(future -> future.complete(null));
    return hasAdvanced;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    hasLogFailed = true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    state.clear();
    reinitialize();
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle()
        .startAndTransition(
            () -> {
              SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
              if (snapshot != null) {
                // A follower would reject this snapshot forever if its digest were wrong.
                if (snapshot.hasMd5()) {
                  MD5FileUtil.verifySavedMD5(
                      snapshot.getFile().getPath().toFile(),
                      MD5FileUtil.computeMd5ForFile(snapshot.getFile().getPath().toFile()));
                }
                state.loadImage(Files.readAllBytes(snapshot.getFile().getPath()));
                setLastAppliedTermIndex(snapshot.getTermIndex());
              }
            },
            IOException.class);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    beforeApply.accept(new LogPosition(entry.getTerm(), entry.getIndex()));
    byte[] reply = state.applyEntry(entry.getStateMachineLogEntry().getLogData().toByteArray());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(reply)));
  }

  @Override
  public long takeSnapshot() throws IOException {
    // Ratis repeats a failed snapshot after every entry.
    if (System.nanoTime() - nextSnapshotNanos < 0) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    TermIndex applied = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
    MD5Hash digest;
    try {
      RatisDirectory.replaceFile(file, createImage());
      digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
      DurableFiles.forceFile(file.getParentFile().toPath());
    } catch (IOException | RuntimeException exception) {
      nextSnapshotNanos = System.nanoTime() + SNAPSHOT_RETRY_DELAY.toNanos();
      Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(file).toPath());
      Files.deleteIfExists(file.toPath());
      throw new IOException("Cannot write the Raft snapshot: path=" + file, exception);
    }
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), applied));
    // Ratis stops deleting old snapshots once it cannot parse the digest of one.
    try (Stream<Path> paths = Files.list(file.getParentFile().toPath())) {
      for (Path path : paths.toList()) {
        // The leader may have installed a later snapshot in the meantime.
        Matcher name =
            SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(path.getFileName().toString());
        if (name.lookingAt() && Long.parseLong(name.group(2)) < applied.getIndex()) {
          Files.delete(path);
        }
      }
    }
    return applied.getIndex();
  }

  private byte[] createImage() {
    isCreatingImage = true;
    try {
      return state.createImage();
    } finally {
      isCreatingImage = false;
    }
  }
}
