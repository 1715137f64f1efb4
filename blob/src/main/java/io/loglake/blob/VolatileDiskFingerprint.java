package io.loglake.blob;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.WitnessSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fingerprint of a disk's paths, kept in memory that outlasts the process. A disk that matches it
 * was not rolled back. After a reboot, or a crash during a write, the node has to check its disk
 * against the catalog instead. Thread-safe.
 */
final class VolatileDiskFingerprint {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileDiskFingerprint.class);

  private final Path file;
  private long fingerprint;
  private volatile boolean isCurrent;
  private boolean hasWriteFailed;

  VolatileDiskFingerprint(NodeContext context) {
    String owner = context.nodeId() + "@" + context.dataDirectory().toAbsolutePath().normalize();
    file =
        Path.of(context.settings().get(WitnessSettings.DIRECTORY))
            .resolve("loglake-blob-v1-" + Hashing.murmur3_128().hashUnencodedChars(owner));
  }

  /** Returns whether the disk is known to lack nothing that its node has acknowledged. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Adds a path that the fingerprint lacks, or removes one that it has. */
  synchronized void togglePath(String path) {
    fingerprint ^= Hashing.murmur3_128().hashUnencodedChars(path).asLong();
    if (isCurrent) {
      writeFingerprint();
    }
  }

  /** Compares the paths that were added so far with those of the previous run. */
  synchronized void compareWithPreviousRun() {
    try {
      isCurrent = Arrays.equals(Files.readAllBytes(file), Longs.toByteArray(fingerprint));
      if (!isCurrent) {
        Files.delete(file);
      }
    } catch (IOException exception) {
      LOGGER.debug("The blob disk has no volatile fingerprint: file={}", file, exception);
    }
  }

  synchronized void markCurrent() {
    if (!isCurrent) {
      writeFingerprint();
      isCurrent = true;
    }
  }

  private void writeFingerprint() {
    try {
      Files.write(file, Longs.toByteArray(fingerprint));
    } catch (IOException exception) {
      if (!hasWriteFailed) {
        LOGGER.warn("Cannot write the volatile fingerprint {}: {}", file, exception.toString());
      }
      hasWriteFailed = true;
    }
  }
}
