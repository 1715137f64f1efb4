package io.loglake.engine;

import io.loglake.core.vector.Batch;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes batches for the network. */
public final class BatchCodec {
  private BatchCodec() {}

  public static byte[] encode(List<Batch> batches) {
    throw new UnsupportedOperationException();
  }

  public static List<Batch> decode(ByteBuffer buffer) {
    throw new UnsupportedOperationException();
  }
}
