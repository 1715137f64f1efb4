package io.loglake.blob;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on one node's disk. Thread-safe; methods block on the disk. */
final class ReplicaStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);
  private static final Duration UPLOAD_TIMEOUT = BlobProtocol.CALL_TIMEOUT.multipliedBy(2);

  private final Path objectDirectory;
  private final Path uploadDirectory;
  private final long maxBytes;
  private final long minFreeBytes;
  private final Striped<Lock> pathLocks = Striped.lock(256);
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong objectCount = new AtomicLong();
  private final Map<Long, Upload> uploads = new ConcurrentHashMap<>();
  private final Set<String> corruptPaths = ConcurrentHashMap.newKeySet();
  private final Set<String> evictingPaths = ConcurrentHashMap.newKeySet();
  private final Set<String> deletedPaths =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder().maximumSize(100_000).<String, Boolean>build().asMap());

  private record Upload(long remainingBytes, long lastPartNanos) {}

  ReplicaStore(Path directory, long maxBytes, long minFreeBytes) throws IOException {
    this.maxBytes = maxBytes == 0 ? Long.MAX_VALUE : maxBytes;
    this.minFreeBytes = minFreeBytes;
    objectDirectory = Files.createDirectories(directory.toAbsolutePath().resolve("objects"));
    uploadDirectory = Files.createDirectories(directory.resolve("uploads"));
    com.google.common.io.MoreFiles.deleteDirectoryContents(
        uploadDirectory, com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE);
    // A crashed process may have left renames that are visible but not yet durable.
    forceFile(directory);
    forceFile(directory.resolve(".."));
    for (ObjectInfo object : listObjects("")) {
      usedBytes.addAndGet(object.sizeBytes());
      objectCount.incrementAndGet();
    }
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getObjectCount() {
    return objectCount.get();
  }

  Set<String> getCorruptPaths() {
    return Set.copyOf(corruptPaths);
  }

  /** Returns the size of the largest object that this node accepts now. */
  long getAvailableBytes() {
    long reservedBytes = uploads.values().stream().mapToLong(Upload::remainingBytes).sum();
    return Math.min(
            maxBytes - usedBytes.get(), objectDirectory.toFile().getUsableSpace() - minFreeBytes)
        - reservedBytes;
  }

  /** Appends a part to its upload. After the last part, the replica is durable and visible. */
  void writePart(WritePart part) throws IOException {
    Path target = resolvePath(part.path());
    Path uploadFile = getUploadFile(part.uploadId());
    long remainingBytes = part.sizeBytes() - part.offset() - part.data().remaining();
    boolean isFinished = true;
    try {
      if (!BlobProtocol.computeBlockChecksums(part.data()).equals(part.checksums())) {
        throw new LogLakeException(
            ErrorCode.DATA_CORRUPTED,
            "A part was corrupted in transit: path=%s, offset=%d"
                .formatted(part.path(), part.offset()));
      }
      if (part.offset() == 0) {
        startUpload(part, uploadFile);
      }
      if (uploads.replace(part.uploadId(), new Upload(remainingBytes, System.nanoTime())) == null
          || Files.size(uploadFile) != part.offset()) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The upload was interrupted: path=%s, offset=%d".formatted(part.path(), part.offset()));
      }
      appendBytes(uploadFile, part.data());
      appendBytes(ReplicaFile.getChecksumFile(uploadFile), part.checksums());
      isFinished = remainingBytes == 0;
      if (isFinished) {
        commitUpload(part, uploadFile, target);
      }
    } finally {
      if (isFinished) {
        abortUpload(part.uploadId());
      }
    }
  }

  private void startUpload(WritePart part, Path uploadFile) throws IOException {
    synchronized (uploads) {
      long availableBytes = getAvailableBytes();
      if (part.sizeBytes() > availableBytes) {
        throw new LogLakeException(
            ErrorCode.DISK_FULL,
            "The blob disk is full: directory=%s, sizeBytes=%d, availableBytes=%d"
                .formatted(objectDirectory, part.sizeBytes(), Math.max(0, availableBytes)));
      }
      uploads.put(part.uploadId(), new Upload(part.sizeBytes(), System.nanoTime()));
    }
    Files.createFile(uploadFile);
    appendBytes(
        Files.createFile(ReplicaFile.getChecksumFile(uploadFile)),
        ReplicaFile.createHeader(part.sizeBytes()));
  }

  private void commitUpload(WritePart part, Path uploadFile, Path target) throws IOException {
    Path uploadChecksums = ReplicaFile.getChecksumFile(uploadFile);
    Path targetChecksums = ReplicaFile.getChecksumFile(target);
    forceFile(uploadFile);
    forceFile(uploadChecksums);
    Lock lock = pathLocks.get(part.path());
    lock.lock();
    try {
      if (deletedPaths.contains(part.path())) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_OBJECT,
            "A deleted object cannot be written again: path=" + part.path());
      }
      boolean exists = Files.exists(target);
      if (exists
          && verifyReplica(part.path(), _ -> {}).hasBytes()
          && !corruptPaths.contains(part.path())
          && Files.mismatch(uploadChecksums, targetChecksums) >= 0) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_OBJECT,
            "The object exists with different content: path=" + part.path());
      }
      long previousBytes = exists ? Files.size(target) : 0;
      Files.createDirectories(target.resolveSibling(""));
      Files.move(uploadChecksums, targetChecksums, StandardCopyOption.ATOMIC_MOVE);
      Files.move(uploadFile, target, StandardCopyOption.ATOMIC_MOVE);
      corruptPaths.remove(part.path());
      evictingPaths.remove(part.path());
      usedBytes.addAndGet(part.sizeBytes() - previousBytes);
      objectCount.addAndGet(exists ? 0 : 1);
    } finally {
      lock.unlock();
    }
    forceDirectories(target);
  }

  private void forceDirectories(Path file) throws IOException {
    for (Path directory = file.getParent();
        directory != null && directory.startsWith(objectDirectory);
        directory = directory.getParent()) {
      forceFile(directory);
    }
  }

  void abortUpload(long uploadId) throws IOException {
    uploads.remove(uploadId);
    deleteFiles(getUploadFile(uploadId));
  }

  /** Frees the space of uploads whose clients are gone. */
  void abortExpiredUploads() throws IOException {
    for (Map.Entry<Long, Upload> entry : uploads.entrySet()) {
      if (System.nanoTime() - entry.getValue().lastPartNanos() > UPLOAD_TIMEOUT.toNanos()) {
        abortUpload(entry.getKey());
      }
    }
  }

  /** Returns the response to {@code request}. */
  byte[] readRanges(ReadRequest request) throws IOException {
    try (ReplicaFile replica = new ReplicaFile(resolvePath(request.path()))) {
      long sizeBytes = replica.getSizeBytes();
      int byteCount =
          request.ranges().stream()
              .mapToInt(range -> BlobProtocol.getClampedLength(range, sizeBytes))
              .sum();
      ByteBuffer response =
          ByteBuffer.allocate(Long.BYTES + byteCount + Integer.BYTES).putLong(sizeBytes);
      for (ByteRange range : request.ranges()) {
        replica.readRange(
            range.offset(), BlobProtocol.getClampedLength(range, sizeBytes), response);
      }
      return response
          .putInt(BlobProtocol.computeChecksum(response.slice(0, response.position())))
          .array();
    } catch (NoSuchFileException exception) {
      throw new LogLakeException(ErrorCode.UNDEFINED_OBJECT, "The node has no replica", exception);
    } catch (LogLakeException exception) {
      recordCorruption(request.path(), exception);
      throw exception;
    }
  }

  ReplicaState getState(String path) {
    if (deletedPaths.contains(path)) {
      return ReplicaState.DELETED;
    }
    // The eviction mark is read first: it is cleared only after the file is gone.
    boolean isEvicting = evictingPaths.contains(path);
    if (!Files.isRegularFile(resolvePath(path))) {
      return ReplicaState.MISSING;
    }
    if (corruptPaths.contains(path)) {
      return ReplicaState.CORRUPT;
    }
    return isEvicting ? ReplicaState.EVICTING : ReplicaState.PRESENT;
  }

  /** Reads a whole replica, records whether it is corrupt, and returns its state. */
  ReplicaState verifyReplica(String path, IntConsumer throttle) throws IOException {
    try (ReplicaFile replica = new ReplicaFile(resolvePath(path))) {
      replica.verifyBlocks(throttle);
      corruptPaths.remove(path);
    } catch (NoSuchFileException exception) {
      corruptPaths.remove(path);
      return deletedPaths.contains(path) ? ReplicaState.DELETED : ReplicaState.MISSING;
    } catch (LogLakeException exception) {
      recordCorruption(path, exception);
    }
    return getState(path);
  }

  /**
   * Verifies a replica on which another node may rely, and makes sure that its directory entry is
   * durable.
   */
  ReplicaState confirmReplica(String path) throws IOException {
    ReplicaState state = verifyReplica(path, _ -> {});
    if (state == ReplicaState.PRESENT) {
      forceDirectories(resolvePath(path));
    }
    return state;
  }

  /** Records a {@code DATA_CORRUPTED} failure, and throws any other. */
  private void recordCorruption(String path, LogLakeException failure) {
    if (failure.getErrorCode() != ErrorCode.DATA_CORRUPTED) {
      throw failure;
    }
    if (corruptPaths.add(path)) {
      LOGGER.warn("{}", failure.getMessage());
    }
  }

  /** Deletes a replica and remembers that the object no longer exists. */
  void deleteObject(String path) throws IOException {
    Path file = resolvePath(path);
    deletedPaths.add(path);
    removeReplica(path, file, () -> true);
  }

  /**
   * Removes a surplus replica if {@code isRedundant} holds. During that check the replica is {@code
   * EVICTING}, so two nodes can never each remove a copy because of the other's.
   */
  void evictReplica(String path, BooleanSupplier isRedundant) throws IOException {
    evictingPaths.add(path);
    try {
      // A write that is acknowledged meanwhile clears the mark and so keeps the replica.
      if (isRedundant.getAsBoolean()) {
        removeReplica(path, resolvePath(path), () -> evictingPaths.contains(path));
      }
    } finally {
      evictingPaths.remove(path);
    }
  }

  private void removeReplica(String path, Path file, BooleanSupplier precondition)
      throws IOException {
    Lock lock = pathLocks.get(path);
    lock.lock();
    try {
      if (precondition.getAsBoolean() && Files.isRegularFile(file)) {
        long sizeBytes = Files.size(file);
        deleteFiles(file);
        corruptPaths.remove(path);
        usedBytes.addAndGet(-sizeBytes);
        objectCount.decrementAndGet();
      }
    } finally {
      lock.unlock();
    }
  }

  List<ObjectInfo> listObjects(String prefix) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    int lastSeparator = prefix.lastIndexOf('/');
    Files.walkFileTree(
        lastSeparator < 0 ? objectDirectory : resolvePath(prefix.substring(0, lastSeparator)),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String path = objectDirectory.relativize(file).toString();
            if (path.startsWith(prefix) && BlobProtocol.isValidPath(path)) {
              objects.add(new ObjectInfo(path, attributes.size()));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    return objects;
  }

  private Path resolvePath(String path) {
    BlobProtocol.validatePath(path);
    return objectDirectory.resolve(path);
  }

  private Path getUploadFile(long uploadId) {
    return uploadDirectory.resolve(Long.toHexString(uploadId));
  }

  private static void deleteFiles(Path dataFile) throws IOException {
    Files.deleteIfExists(dataFile);
    Files.deleteIfExists(ReplicaFile.getChecksumFile(dataFile));
  }

  private static void appendBytes(Path file, ByteBuffer bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, APPEND)) {
      for (ByteBuffer remaining = bytes.duplicate(); remaining.hasRemaining(); ) {
        channel.write(remaining);
      }
    }
  }

  private static void forceFile(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }
}
