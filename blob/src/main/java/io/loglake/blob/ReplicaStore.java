package io.loglake.blob;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Striped;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on one node's disk. Thread-safe; methods block on the disk. */
final class ReplicaStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);
  private static final Duration UPLOAD_TIMEOUT = BlobProtocol.CALL_TIMEOUT.multipliedBy(2);

  /** The share of the capacity that copies for absent or full nodes leave to new objects. */
  private static final double RESERVE_SHARE = 0.15;

  private static final Duration WRITE_ERROR_TIMEOUT = Duration.ofMinutes(1);
  private static final int SAMPLED_FILE_COUNT = 256;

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

  /** The replicas and markers that should be on the disk. Changes under the lock of the path. */
  private final Map<String, Long> sizesByPath = new ConcurrentHashMap<>();

  private volatile Consumer<String> pathListener = _ -> {};
  private Iterator<String> sampledPaths = Collections.emptyIterator();
  private final AtomicLong lostFileCount = new AtomicLong();

  private volatile long writeErrorUntilNanos = System.nanoTime();

  /**
   * The sizes of the objects that are being uploaded and are not yet in {@code usedBytes}. Changes
   * only under the lock of {@code uploads}.
   */
  private final Map<String, Long> pendingBytesByPath = new ConcurrentHashMap<>();

  private record Upload(String path, long remainingBytes, long lastPartNanos) {}

  ReplicaStore(Path directory, long maxBytes, long minFreeBytes) throws IOException {
    this.maxBytes = maxBytes == 0 ? Long.MAX_VALUE : maxBytes;
    this.minFreeBytes = minFreeBytes;
    objectDirectory = Files.createDirectories(directory.toAbsolutePath().resolve("objects"));
    uploadDirectory = Files.createDirectories(directory.resolve("uploads"));
    com.google.common.io.MoreFiles.deleteDirectoryContents(
        uploadDirectory, com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE);
    // A crashed process may have left renames that are visible but not yet durable.
    DurableFiles.forceFile(directory);
    DurableFiles.forceFile(directory.resolve(".."));
    listObjects("").forEach(object -> addFile(object.path(), object.sizeBytes()));
  }

  /**
   * Passes the stored paths to {@code listener}, and later each path that is added or removed. Must
   * precede the first write.
   */
  void setPathListener(Consumer<String> listener) {
    sizesByPath.keySet().forEach(listener);
    pathListener = listener;
  }

  private void addFile(String path, long sizeBytes) {
    Long previousBytes = sizesByPath.put(path, sizeBytes);
    if (previousBytes == null) {
      pathListener.accept(path);
    }
    usedBytes.addAndGet(sizeBytes - (previousBytes == null ? 0 : previousBytes));
    objectCount.addAndGet(previousBytes != null || BlobProtocol.isMarker(path) ? 0 : 1);
  }

  /** Returns whether {@code path} was known. */
  private boolean removeEntry(String path) {
    Long sizeBytes = sizesByPath.remove(path);
    if (sizeBytes != null) {
      pathListener.accept(path);
      usedBytes.addAndGet(-sizeBytes);
      objectCount.addAndGet(BlobProtocol.isMarker(path) ? 0 : -1);
    }
    corruptPaths.remove(path);
    return sizeBytes != null;
  }

  /** Returns how many files were found missing that this store did not delete. */
  long getLostFileCount() {
    return lostFileCount.get();
  }

  void checkAllFilesExist() {
    sizesByPath.keySet().forEach(this::checkFileExists);
  }

  /** Each call continues with the next files. Only one thread may call it. */
  void checkSampledFilesExist() {
    if (!sampledPaths.hasNext()) {
      sampledPaths = sizesByPath.keySet().iterator();
    }
    Iterators.limit(sampledPaths, SAMPLED_FILE_COUNT).forEachRemaining(this::checkFileExists);
  }

  private void checkFileExists(String path) {
    Path file = objectDirectory.resolve(path);
    if (Files.exists(file)) {
      return;
    }
    Lock lock = pathLocks.get(path);
    lock.lock();
    try {
      if (Files.notExists(file) && removeEntry(path)) {
        lostFileCount.incrementAndGet();
      }
    } finally {
      lock.unlock();
    }
  }

  Path getObjectDirectory() {
    return objectDirectory;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getObjectCount() {
    return objectCount.get();
  }

  List<String> listDeletedPaths() {
    return List.copyOf(deletedPaths);
  }

  Set<String> getCorruptPaths() {
    return Set.copyOf(corruptPaths);
  }

  /** Returns the size of the largest object that this node accepts now. */
  long getAvailableBytes() {
    long pendingBytes = pendingBytesByPath.values().stream().mapToLong(Long::longValue).sum();
    return Math.min(maxBytes - pendingBytes - usedBytes.get(), getAvailableDiskBytes());
  }

  private long getAvailableDiskBytes() {
    long reservedBytes = uploads.values().stream().mapToLong(Upload::remainingBytes).sum();
    return objectDirectory.toFile().getUsableSpace() - minFreeBytes - reservedBytes;
  }

  /** Returns the part of {@link #getAvailableBytes} that handoff copies must leave free. */
  long getReserveBytes() {
    return (long) (RESERVE_SHARE * Math.max(0, usedBytes.get() + getAvailableBytes()));
  }

  /** Returns whether the disk has just failed a write, as a read-only one does. */
  boolean hasRecentWriteError() {
    return System.nanoTime() - writeErrorUntilNanos < 0;
  }

  /**
   * Throws {@code DISK_FULL} unless the object fits. The limits apply neither to a catalog object,
   * without which no space is freed, nor to the replacement of a corrupt replica. An object that a
   * client and repair both upload counts once against {@code maxBytes}.
   */
  void checkSpace(String path, long sizeBytes) {
    long availableBytes;
    if (path.startsWith(ObjectStore.CATALOG_PREFIX) || corruptPaths.contains(path)) {
      availableBytes = objectDirectory.toFile().getUsableSpace();
    } else if (pendingBytesByPath.containsKey(path) || Files.exists(resolvePath(path))) {
      availableBytes = getAvailableDiskBytes();
    } else {
      availableBytes = getAvailableBytes();
    }
    if (sizeBytes > availableBytes) {
      throw new LogLakeException(
          ErrorCode.DISK_FULL,
          "The blob disk is full: directory=%s, sizeBytes=%d, availableBytes=%d"
              .formatted(objectDirectory, sizeBytes, Math.max(0, availableBytes)));
    }
  }

  /** Appends a part to its upload. After the last part, the replica is durable and visible. */
  void writePart(WritePart part) throws IOException {
    writePart(part, false);
  }

  /** A replacement of a larger object may exceed the limits by half of the minimum free space. */
  void writePart(WritePart part, boolean isReplacement) throws IOException {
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
        startUpload(part, uploadFile, isReplacement ? minFreeBytes / 2 : 0);
      }
      if (uploads.replace(
                  part.uploadId(), new Upload(part.path(), remainingBytes, System.nanoTime()))
              == null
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
        writeErrorUntilNanos = System.nanoTime();
      }
    } catch (IOException exception) {
      writeErrorUntilNanos = System.nanoTime() + WRITE_ERROR_TIMEOUT.toNanos();
      throw exception;
    } finally {
      if (isFinished) {
        abortUpload(part.uploadId());
      }
    }
  }

  private void startUpload(WritePart part, Path uploadFile, long extraBytes) throws IOException {
    synchronized (uploads) {
      checkSpace(part.path(), part.sizeBytes() - extraBytes);
      uploads.put(part.uploadId(), new Upload(part.path(), part.sizeBytes(), System.nanoTime()));
      if (!Files.exists(resolvePath(part.path()))) {
        pendingBytesByPath.merge(part.path(), part.sizeBytes(), Math::max);
      }
    }
    Files.createFile(uploadFile);
    appendBytes(
        Files.createFile(ReplicaFile.getChecksumFile(uploadFile)),
        ReplicaFile.createHeader(part.sizeBytes()));
  }

  private void commitUpload(WritePart part, Path uploadFile, Path target) throws IOException {
    Path uploadChecksums = ReplicaFile.getChecksumFile(uploadFile);
    Path targetChecksums = ReplicaFile.getChecksumFile(target);
    DurableFiles.forceFile(uploadFile);
    DurableFiles.forceFile(uploadChecksums);
    Lock lock = pathLocks.get(part.path());
    lock.lock();
    try {
      if (deletedPaths.contains(part.path())) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_OBJECT,
            "A deleted object cannot be written again: path=" + part.path());
      }
      if (Files.exists(target)
          && verifyReplica(part.path(), _ -> {}).hasBytes()
          && !corruptPaths.contains(part.path())
          && Files.mismatch(uploadChecksums, targetChecksums) >= 0) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_OBJECT,
            "The object exists with different content: path=" + part.path());
      }
      // Otherwise repair could refill a sampled file and so hide the loss of others.
      checkFileExists(part.path());
      Files.createDirectories(target.resolveSibling(""));
      Files.move(uploadChecksums, targetChecksums, StandardCopyOption.ATOMIC_MOVE);
      Files.move(uploadFile, target, StandardCopyOption.ATOMIC_MOVE);
      corruptPaths.remove(part.path());
      evictingPaths.remove(part.path());
      synchronized (uploads) {
        addFile(part.path(), part.sizeBytes());
        pendingBytesByPath.remove(part.path());
      }
    } finally {
      lock.unlock();
    }
    forceDirectories(target);
  }

  private void forceDirectories(Path file) throws IOException {
    for (Path directory = file.getParent();
        directory != null && directory.startsWith(objectDirectory);
        directory = directory.getParent()) {
      DurableFiles.forceFile(directory);
    }
  }

  void abortUpload(long uploadId) throws IOException {
    synchronized (uploads) {
      Upload removed = uploads.remove(uploadId);
      if (removed != null
          && uploads.values().stream().noneMatch(upload -> upload.path().equals(removed.path()))) {
        pendingBytesByPath.remove(removed.path());
      }
    }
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
    } catch (IOException exception) {
      recordReadError(request.path(), exception);
      throw exception;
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
    } catch (IOException exception) {
      recordReadError(path, exception);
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

  /** A replica that the disk cannot read, as on a bad sector, is repaired like a corrupt one. */
  private void recordReadError(String path, IOException failure) throws IOException {
    if (failure instanceof ClosedChannelException) {
      throw failure;
    }
    if (corruptPaths.add(path)) {
      LOGGER.warn("Replica {} is unreadable: {}", path, failure.toString());
    }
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
        Files.deleteIfExists(file);
        removeEntry(path);
        Files.deleteIfExists(ReplicaFile.getChecksumFile(file));
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns all objects other than markers. */
  List<ObjectInfo> listReplicas() throws IOException {
    List<ObjectInfo> objects = listObjects("");
    objects.removeIf(object -> BlobProtocol.isMarker(object.path()));
    return objects;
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
}
