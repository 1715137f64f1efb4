package io.loglake.engine.memory;

import io.loglake.core.DiskTimeout;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** The directory of a node's spill files. It bounds every wait for its disk. Thread-safe. */
public final class SpillDisk {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final Duration timeout;
  private final DiskTimeout diskTimeout;
  private final AtomicLong spilledBytes = new AtomicLong();
  private final Executor closeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("spill-close").factory());

  public SpillDisk(Path directory, Duration timeout) {
    this.directory = directory;
    this.timeout = timeout;
    diskTimeout = new DiskTimeout("spill-disk-", timeout);
  }

  long getSpilledBytes() {
    return spilledBytes.get();
  }

  void addSpilledBytes(long bytes) {
    spilledBytes.addAndGet(bytes);
  }

  /** Throws {@code UNAVAILABLE} if the disk hangs, so that the task is rerun on another node. */
  void runOperation(Runnable operation) {
    runOperation(operation, () -> {});
  }

  private void runOperation(Runnable operation, Runnable onAbandoned) {
    if (!diskTimeout.tryRun(operation, onAbandoned)) {
      throw createTimeoutError();
    }
  }

  /** Throws {@code UNAVAILABLE} while an operation is overdue. Does not block. */
  public void checkResponsive() {
    if (diskTimeout.hasOverdueOperation()) {
      throw createTimeoutError();
    }
  }

  private LogLakeException createTimeoutError() {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "The disk of a node's spill files does not respond: timeoutMillis=" + timeout.toMillis());
  }

  /** Accesses the disk, so it must be called within {@link #runOperation}. */
  void checkFreeSpace(long addedBytes) {
    long usableBytes = directory.toFile().getUsableSpace();
    if (spilledBytes.get() + 2 * addedBytes > usableBytes) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL,
          "Intermediate results fill half of a node's free disk: spilledBytes=%d, usableBytes=%d"
              .formatted(spilledBytes.get(), usableBytes));
    }
  }

  FileChannel openChannel() {
    var channel = new CompletableFuture<FileChannel>();
    runOperation(
        () -> channel.complete(createFile()),
        () -> {
          var _ = channel.thenAccept(this::closeChannel);
        });
    return channel.join();
  }

  private FileChannel createFile() {
    try {
      return FileChannel.open(
          Files.createDirectories(directory.toAbsolutePath()).resolve(UUID.randomUUID() + ".spill"),
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL, "Cannot create a spill file: " + exception, exception);
    }
  }

  /** Does not block, because RPC event loops release queries. */
  void closeChannel(FileChannel channel) {
    closeExecutor.execute(
        () -> {
          try {
            channel.close();
          } catch (IOException _) {
            // The descriptor is released anyway, and the content is no longer needed.
          }
        });
  }
}
