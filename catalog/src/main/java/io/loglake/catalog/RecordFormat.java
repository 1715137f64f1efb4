package io.loglake.catalog;

import java.util.Locale;

/** The encoding of a topic's record values: the table option {@code format}. */
public enum RecordFormat {
  JSON,
  AVRO,
  PROTOBUF,
  DEBEZIUM_JSON;

  static RecordFormat parse(String text) {
    for (RecordFormat format : values()) {
      if (format.toString().equalsIgnoreCase(text)) {
        return format;
      }
    }
    throw TableOptions.createValueError(
        TableOptions.FORMAT, text, "'json', 'avro', 'protobuf' or 'debezium-json'");
  }

  public boolean isJson() {
    return this == JSON || this == DEBEZIUM_JSON;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
