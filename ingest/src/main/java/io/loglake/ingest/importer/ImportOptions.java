package io.loglake.ingest.importer;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read imported files.
 *
 * @param format null selects by file name, then by the first character
 * @param charset the encoding of files without a byte order mark
 * @param nullText an unquoted CSV cell that means NULL, besides the empty one
 * @param hasDecimalComma whether CSV numbers are written like {@code 1.234,5}
 * @param columnNames the columns of CSV files without a header; empty if they have one
 * @param quoting null selects by the separator and the content
 * @param importId a file is loaded once for each value
 */
public record ImportOptions(
    @Nullable Format format,
    Charset charset,
    String nullText,
    boolean hasDecimalComma,
    List<String> columnNames,
    @Nullable Quoting quoting,
    String importId) {
  public static final ImportOptions DEFAULTS =
      new ImportOptions(null, StandardCharsets.UTF_8, "", false, List.of(), null, "");

  /** Whether double quotes enclose cells, as in RFC 4180, or are text. */
  public enum Quoting {
    CSV,
    NONE
  }

  /** The file formats. */
  public enum Format {
    JSON,
    CSV
  }
}
