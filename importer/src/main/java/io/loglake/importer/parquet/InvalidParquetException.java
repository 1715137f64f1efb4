package io.loglake.importer.parquet;

/** A file that is malformed, past a limit or unfit for the table. The message omits its name. */
public final class InvalidParquetException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InvalidParquetException(String message) {
    super(message);
  }

  InvalidParquetException(String message, Throwable cause) {
    super(message, cause);
  }
}
