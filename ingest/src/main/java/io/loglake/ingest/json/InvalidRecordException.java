package io.loglake.ingest.json;

/** A record or value that cannot become a row. The message is the reason shown to users. */
public final class InvalidRecordException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidRecordException(String reason) {
    super(reason, null, false, false);
  }
}
