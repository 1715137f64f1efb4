package io.loglake.importer;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the Parquet files of Delta Lake, Hudi, Iceberg and Paimon tables. They hold deleted and
 * replaced rows, which only the table's metadata excludes.
 */
final class TableFormatDetector {
  private final Set<Path> checkedDirectories = new HashSet<>();

  /** Checks every ancestor, because an argument may be a table's partition or one of its files. */
  void requirePlainFile(InputFile file) throws IOException {
    for (Path path :
        List.of(Path.of(file.getName()).toAbsolutePath().normalize(), file.getRealPath())) {
      for (Path directory = path.getParent();
          directory != null && checkedDirectories.add(directory);
          directory = directory.getParent()) {
        if (findFormatName(directory) instanceof String formatName) {
          throw file.createError(
              "it belongs to the %s table %s, whose files also hold deleted and replaced rows; export the table's current rows to Parquet files outside that directory, and import those"
                  .formatted(formatName, directory));
        }
      }
    }
  }

  private static @Nullable String findFormatName(Path directory) throws IOException {
    if (Files.isDirectory(directory.resolve("_delta_log"))) {
      return "Delta Lake";
    }
    if (Files.isDirectory(directory.resolve(".hoodie"))) {
      return "Hudi";
    }
    if (hasEntry(directory.resolve("schema"), "schema-[0-9]*")
        && Files.isDirectory(directory.resolve("manifest"))) {
      return "Paimon";
    }
    return hasEntry(directory.resolve("metadata"), "{v,}[0-9]*.metadata.json{,.gz}")
        ? "Iceberg"
        : null;
  }

  private static boolean hasEntry(Path directory, String glob) throws IOException {
    if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
      return false;
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      return entries.iterator().hasNext();
    }
  }
}
