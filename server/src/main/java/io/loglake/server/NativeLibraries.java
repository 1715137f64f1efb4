package io.loglake.server;

import com.github.luben.zstd.util.Native;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.File;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Loads the compression libraries at start. Each is unpacked to the temporary directory at its
 * first use, and one that fails to load stays unusable for the life of the process.
 */
final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

  /** More than the size of all libraries. */
  private static final int REQUIRED_BYTES = 4 << 20;

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(3);

  private NativeLibraries() {}

  /** Waits until the temporary directory has space. */
  static void loadAll() {
    File directory = new File(System.getProperty("java.io.tmpdir"));
    while (directory.canWrite() && directory.getUsableSpace() < REQUIRED_BYTES) {
      LOG.warn(
          "Waiting for space in the temporary directory: java.io.tmpdir={}, requiredBytes={}",
          directory,
          REQUIRED_BYTES);
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
    try {
      Native.load();
      var _ = Snappy.maxCompressedLength(0);
    } catch (LinkageError | SnappyError failure) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot load a compression library; java.io.tmpdir=%s must be writable and allow execution: %s"
              .formatted(directory, failure),
          failure);
    }
  }
}
