package io.loglake.ingest.json;

import org.jspecify.annotations.Nullable;

/**
 * The reusable result of a {@link RecordDecoder}: a range of the record's array, and its syntax.
 */
public final class RecordPayload {
  int start;
  int end;

  /** Null for a JSON object. */
  @Nullable SchemaReader reader;

  RecordPayload() {}

  /** The range must not be empty. */
  public void setJson(int start, int end) {
    this.start = start;
    this.end = end;
    reader = null;
  }

  public void setBinary(int start, int end, SchemaReader reader) {
    this.start = start;
    this.end = end;
    this.reader = reader;
  }
}
