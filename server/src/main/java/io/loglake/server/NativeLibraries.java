package io.loglake.server;

import com.github.luben.zstd.util.Native;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Factory;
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

  /** The random part of these names tells them from libraries that the system provides. */
  private static final Pattern UNPACKED_FILE =
      Pattern.compile(
          "/.*/(snappy-[^/]*-[0-9a-f-]{36}-libsnappyjava|liblz4-java-\\d+)\\.so$",
          Pattern.MULTILINE);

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
      var _ = LZ4Factory.fastestInstance();
    } catch (LinkageError | SnappyError failure) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot load a compression library; java.io.tmpdir=%s must be writable and allow execution: %s"
              .formatted(directory, failure),
          failure);
    }
    deleteUnpackedFiles();
  }

  /** Snappy and LZ4 delete their files only at a clean exit, so each crash would leave a copy. */
  private static void deleteUnpackedFiles() {
    try {
      Matcher matcher = UNPACKED_FILE.matcher(Files.readString(Path.of("/proc/self/maps")));
      while (matcher.find()) {
        Files.deleteIfExists(Path.of(matcher.group()));
        Files.deleteIfExists(Path.of(matcher.group() + ".lck"));
      }
    } catch (IOException failure) {
      LOG.warn("Cannot delete an unpacked compression library", failure);
    }
  }
}
