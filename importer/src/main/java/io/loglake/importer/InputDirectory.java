package io.loglake.importer;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Lists the data files of a directory tree, as Hive and Spark do. */
final class InputDirectory {
  private InputDirectory() {}

  /**
   * Returns the files in the order of their paths, without names that begin with _ or a period,
   * except {@code _name=value} directories.
   */
  static List<Path> listFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return !directory.equals(root) && isSkipped(directory) && !isPartition(directory)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (!isSkipped(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException cause) {
            if (!file.equals(root) && isSkipped(file) && !isPartition(file)) {
              return FileVisitResult.CONTINUE;
            }
            throw new LogLakeException(
                ErrorCode.INVALID_PARAMETER_VALUE, file + ": not readable: " + cause, cause);
          }
        });
    if (files.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, root + ": the directory has no Parquet file");
    }
    Collections.sort(files);
    return files;
  }

  private static boolean isPartition(Path directory) {
    String name = directory.getFileName().toString();
    return name.startsWith("_") && name.contains("=");
  }

  private static boolean isSkipped(Path path) {
    String name = path.getFileName().toString();
    return name.startsWith("_") || name.startsWith(".");
  }
}
