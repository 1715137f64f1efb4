package io.loglake.kafka.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/** Writes of small state files that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically. A failed write keeps the old content. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content);
    Utils.flushFileIfExists(temporaryFile);
    Utils.atomicMoveWithFallback(temporaryFile, file);
  }
}
