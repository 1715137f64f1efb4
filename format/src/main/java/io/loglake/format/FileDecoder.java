package io.loglake.format;

import io.loglake.core.LogLakeException;
import io.loglake.format.encoding.PageCodec;
import java.util.function.Function;

/** Runs the decoders of one open file, and remembers whether one has failed. Thread-safe. */
final class FileDecoder {
  private final String path;
  private volatile boolean hasFailed;

  FileDecoder(String path) {
    this.path = path;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  <T> T decode(Function<PageCodec, T> decoder) {
    try {
      return PageCodec.decode(path, decoder);
    } catch (LogLakeException failure) {
      hasFailed = true;
      throw failure;
    }
  }
}
