package io.loglake.server.config;

import io.loglake.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Files and directories that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Replaces {@code file} atomically. */
  public static void writeFile(Path file, String content) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    createDirectory(directory);
    Path temporaryFile = Files.createTempFile(directory, ".", ".partial");
    DurableFiles.replaceFile(Files.writeString(temporaryFile, content), file);
  }
}
