package io.loglake.ingest.importer;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * How to read imported files.
 *
 * @param format null selects by file name, then by the first character
 * @param charset the encoding of files without a byte order mark
 * @param nullText a CSV cell that means NULL, besides the empty one
 * @param hasDecimalComma whether CSV numbers are written like {@code 1.234,5}
 */
public record ImportOptions(
    @Nullable Format format, Charset charset, String nullText, boolean hasDecimalComma) {
  public static final ImportOptions DEFAULTS =
      new ImportOptions(null, StandardCharsets.UTF_8, "", false);

  /** The file formats. */
  public enum Format {
    JSON,
    CSV
  }
}
