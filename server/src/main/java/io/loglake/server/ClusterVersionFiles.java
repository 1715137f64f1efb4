package io.loglake.server;

import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Records each activated {@link ClusterVersion} in a node's data directory, so that an earlier
 * release refuses the directory before it opens, and perhaps repairs, any storage. The version is
 * in the name of an empty file, which a disk without free blocks can still hold.
 */
final class ClusterVersionFiles {
  private static final String NAME_PREFIX = "cluster-version-";
  private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "\\d{1,9}");

  private final Path dataDirectory;

  ClusterVersionFiles(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  int readVersion() {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(NAME.asMatchPredicate())
          .map(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
          .reduce(ClusterVersion.FIRST, Math::max);
    } catch (IOException exception) {
      throw createError("read", exception);
    }
  }

  void writeVersion(int version) {
    try {
      DurableFiles.writeFile(dataDirectory.resolve(NAME_PREFIX + version), new byte[0]);
    } catch (IOException exception) {
      throw createError("write", exception);
    }
  }

  private LogLakeException createError(String operation, IOException cause) {
    return new LogLakeException(
        ErrorCode.INVALID_CONFIGURATION,
        "Cannot %s the cluster version in node.data_dir=%s: %s"
            .formatted(operation, dataDirectory, cause),
        cause);
  }
}
