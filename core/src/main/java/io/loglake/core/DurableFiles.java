package io.loglake.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Changes of local files that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Replaces {@code file} atomically. A failed write keeps the old content. Calls for one file must
   * not overlap.
   */
  public static void writeFile(Path file, byte[] content) throws IOException {
    replaceFile(Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content), file);
  }

  /**
   * Atomically replaces {@code file} with {@code temporaryFile}, which is in the same directory.
   */
  public static void replaceFile(Path temporaryFile, Path file) throws IOException {
    forceFile(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    forceFile(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  public static void forceFile(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }
}
