package io.loglake.writer;

import com.google.common.base.Throwables;
import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The buffer that the readers of a table share. It seals a checkpoint on size or time; sealed
 * checkpoints are written in parallel and committed in order. Thread-safe.
 */
final class CheckpointPipeline implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointPipeline.class);

  /** While this many checkpoints are uncommitted, only size seals another. */
  private static final int MAX_TIMED_PENDING_COUNT = 2;

  /** This many bursts in a row are committed when they end, without waiting for the interval. */
  private static final int MAX_EARLY_SEAL_COUNT = 4;

  private static final int EXTRA_PENDING_COUNT = 3;

  private final WriterContext context;
  private final TableDefinition table;
  private final long lingerNanos;
  private final ExecutorService commitExecutor;
  private final Queue<PendingCheckpoint> pendingCheckpoints = new LinkedBlockingQueue<>();
  private List<ConvertedBatch> convertedBatches = new ArrayList<>();
  private long bufferedBytes;
  private boolean hasRecords;
  private long firstAppendNanos;
  private long lastAppendNanos;

  /**
   * Advances by one interval per timed checkpoint, which keeps their mean rate at one per interval.
   */
  private long earlySealNanos = System.nanoTime();

  private long nextSealNanos = System.nanoTime();
  private volatile boolean isClosed;
  private volatile @Nullable String lastFailure;

  /** {@code linger} is the least time that a first converted batch waits for more. */
  CheckpointPipeline(WriterContext context, TableDefinition table, Duration linger) {
    this.context = context;
    this.table = table;
    lingerNanos = linger.toNanos();
    commitExecutor =
        Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("ingest-commit-" + table.name()).factory());
  }

  /** Returns whether readers must wait before they read more. */
  boolean isFull() {
    return context.memory().isExhausted()
        || pendingCheckpoints.size() >= context.node().coreCount() + EXTRA_PENDING_COUNT;
  }

  /** Returns why checkpoints do not commit, if they do not. */
  Optional<String> findFailure() {
    return context
        .checkpointWriter()
        .findUploadFailure()
        .or(() -> Optional.ofNullable(lastFailure));
  }

  boolean hasPendingCheckpoints() {
    return !pendingCheckpoints.isEmpty();
  }

  synchronized void appendBatch(ConvertedBatch converted) {
    if (isClosed) {
      return;
    }
    if (convertedBatches.isEmpty()) {
      firstAppendNanos = System.nanoTime();
    }
    lastAppendNanos = System.nanoTime();
    long sizeBytes = converted.batches().getSizeBytes();
    convertedBatches.add(converted);
    hasRecords |= converted.batches().countRecords() > 0;
    bufferedBytes += sizeBytes;
    context.memory().addBytes(sizeBytes);
    if (bufferedBytes >= context.checkpointBytes()) {
      sealCheckpoint();
    }
  }

  synchronized void sealCheckpointIfDue() {
    long nowNanos = System.nanoTime();
    long intervalNanos = context.checkpointInterval().toNanos();
    boolean isTimeUp = nowNanos - nextSealNanos >= 0 && nowNanos - firstAppendNanos >= lingerNanos;
    boolean hasBurstEnded =
        nowNanos - lastAppendNanos >= lingerNanos
            && earlySealNanos - nowNanos <= (MAX_EARLY_SEAL_COUNT - 1) * intervalNanos;
    if ((isTimeUp || hasBurstEnded) && pendingCheckpoints.size() < MAX_TIMED_PENDING_COUNT) {
      if (hasRecords) {
        earlySealNanos =
            nowNanos
                + Math.clamp(
                    earlySealNanos - nowNanos, 0, (MAX_EARLY_SEAL_COUNT - 1) * intervalNanos)
                + intervalNanos;
      }
      sealCheckpoint();
    } else if (context.memory().isExhausted()
        && pendingCheckpoints.stream().noneMatch(PendingCheckpoint::holdsMemory)) {
      // The pending checkpoints may wait for a stripe whose reader needs this buffer's memory.
      sealCheckpoint();
    }
  }

  synchronized void sealCheckpoint() {
    if (convertedBatches.isEmpty()) {
      return;
    }
    PendingCheckpoint checkpoint =
        new PendingCheckpoint(context, table, convertedBatches, bufferedBytes);
    if (hasRecords) {
      nextSealNanos = System.nanoTime() + context.checkpointInterval().toNanos();
    }
    convertedBatches = new ArrayList<>();
    bufferedBytes = 0;
    hasRecords = false;
    pendingCheckpoints.add(checkpoint);
    Future<PendingCheckpoint.WrittenFiles> files =
        context.encodingExecutor().submit(checkpoint::writeFiles);
    commitExecutor.execute(() -> commitCheckpoint(checkpoint, files));
  }

  /** Drops what is not committed. */
  @Override
  public synchronized void close() {
    isClosed = true;
    context.memory().addBytes(-bufferedBytes);
    bufferedBytes = 0;
    convertedBatches.clear();
    // Queued commits return at once now, after releasing their memory.
    commitExecutor.shutdownNow().forEach(Runnable::run);
  }

  private void commitCheckpoint(
      PendingCheckpoint checkpoint, Future<PendingCheckpoint.WrittenFiles> files) {
    try {
      if (!isClosed) {
        checkpoint.commitFiles(files.get());
        lastFailure = null;
      }
    } catch (ExecutionException | InterruptedException | RuntimeException exception) {
      checkpoint.invalidateSessions();
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      lastFailure =
          "The last checkpoint failed: " + Throwables.getRootCause(exception).getMessage();
      if (!isClosed) {
        context.getCounter("failures", table).increment();
        LOG.error(
            "Checkpoint of table {} failed; its records will be read again",
            table.name(),
            exception);
      }
    } finally {
      files.cancel(true);
      checkpoint.releaseMemory();
      pendingCheckpoints.remove(checkpoint);
    }
  }
}
