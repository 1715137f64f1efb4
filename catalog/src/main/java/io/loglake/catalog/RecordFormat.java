package io.loglake.catalog;

import java.util.Locale;

/** The encoding of a topic's record values: the table option {@code format}. */
public enum RecordFormat {
  JSON,
  AVRO,
  PROTOBUF;

  static RecordFormat parse(String text) {
    for (RecordFormat format : values()) {
      if (format.name().equalsIgnoreCase(text)) {
        return format;
      }
    }
    throw TableOptions.createValueError(TableOptions.FORMAT, text, "'json', 'avro' or 'protobuf'");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
