package io.loglake.importer;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read imported files.
 *
 * @param format null selects Parquet by content, and JSON or CSV by file name, then by the first
 *     character
 * @param charset the encoding of files without a byte order mark
 * @param nullText an unquoted cell that means NULL, besides the format's own spelling
 * @param decimalMark null selects the point, and refuses numbers that have two readings
 * @param dateOrder null refuses dates that have two readings
 * @param columnNames the columns of files without a header; empty if they have one
 * @param separator null selects by the format and the content
 * @param quoting null selects by the separator and the content
 * @param importId a file is loaded once for each value
 * @param acceptsRoundedNumbers whether a number like 5.41E+08 may fill an exact column
 */
public record ImportOptions(
    @Nullable Format format,
    Charset charset,
    String nullText,
    @Nullable DecimalMark decimalMark,
    @Nullable DateOrder dateOrder,
    List<String> columnNames,
    @Nullable Character separator,
    @Nullable Quoting quoting,
    String importId,
    boolean acceptsRoundedNumbers) {
  public static final ImportOptions DEFAULTS =
      new ImportOptions(
          null, StandardCharsets.UTF_8, "", null, null, List.of(), null, null, "", false);

  public ImportOptions {
    if (separator != null && "\r\n\"\\".indexOf(separator) >= 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "--separator cannot be a line break, a double quote or a backslash");
    }
    if (format == Format.TEXT && quoting == Quoting.CSV) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "--format text has no quoting; omit --quoting csv");
    }
  }

  ImportOptions withFormat(Format newFormat) {
    return new ImportOptions(
        newFormat,
        charset,
        nullText,
        decimalMark,
        dateOrder,
        columnNames,
        separator,
        quoting,
        importId,
        acceptsRoundedNumbers);
  }

  /** Whether double quotes enclose cells, as in RFC 4180, or are text. */
  public enum Quoting {
    CSV,
    NONE
  }

  /** The character before a number's fraction. The other one separates thousands. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** The order of month and day in a numeric date that ends with the year. */
  public enum DateOrder {
    MDY,
    DMY
  }

  /** The file formats. TEXT is that of PostgreSQL's COPY and of ClickHouse's TabSeparated. */
  public enum Format {
    JSON,
    CSV,
    TEXT,
    PARQUET
  }
}
