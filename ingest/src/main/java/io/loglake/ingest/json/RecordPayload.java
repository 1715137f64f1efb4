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

  /** If not null, the range is in this array instead. */
  byte @Nullable [] convertedBytes;

  Action action = Action.STORE;

  /** What a record does to its table. */
  enum Action {
    STORE,
    DELETE,
    IGNORE
  }

  RecordPayload() {}

  /** The range must not be empty. */
  public void setJson(int start, int end) {
    this.start = start;
    this.end = end;
    reader = null;
    convertedBytes = null;
  }

  void setConvertedJson(byte[] object) {
    setJson(0, object.length);
    convertedBytes = object;
  }

  public void setBinary(int start, int end, SchemaReader reader) {
    this.start = start;
    this.end = end;
    this.reader = reader;
  }
}
