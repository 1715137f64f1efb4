package io.loglake.ingest.json;

import java.io.IOException;

/** Receives the members of one object, map or array. Each selected sink takes exactly one value. */
public abstract class ContainerSink {
  /** Selects a field of an object by its index in the {@link FieldList}, or an array element. */
  public ValueSink selectIndex(int index) throws IOException {
    throw new IllegalStateException("A map has no indexes: index=" + index);
  }

  /** Selects a map entry by its key, which is valid UTF-8 in a padded array. */
  public ValueSink selectKey(byte[] bytes, int start, int length) throws IOException {
    throw new IllegalStateException("Only a map has keys");
  }

  public final ValueSink selectKey(String key) throws IOException {
    PaddedText text = new PaddedText(key);
    return selectKey(text.bytes, 0, text.length);
  }

  public void finishContainer() throws IOException {}
}
