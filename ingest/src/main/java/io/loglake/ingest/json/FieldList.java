package io.loglake.ingest.json;

import java.util.List;

/** The field names of an Avro record or Protobuf message. Sinks cache their matches by identity. */
public final class FieldList {
  final List<String> names;

  public FieldList(List<String> names) {
    this.names = List.copyOf(names);
  }
}
