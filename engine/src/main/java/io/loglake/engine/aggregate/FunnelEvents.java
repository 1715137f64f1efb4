package io.loglake.engine.aggregate;

import io.loglake.core.vector.BytesVector;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The partial state of {@code window_funnel}: a list of events, each a time and the bits of the
 * conditions that it satisfies (bit 0 for the first). Merging states concatenates their events.
 */
public final class FunnelEvents {
  private FunnelEvents() {}

  @FunctionalInterface
  interface EventConsumer {
    void accept(long epochMillis, int conditionMask);
  }

  /**
   * Encodes the events {@code from..to}. They may be in any order, but ascending times are the most
   * compact.
   */
  public static byte[] encode(long[] epochMillis, int[] conditionMasks, int from, int to) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(to - from);
    for (int index = from; index < to; index++) {
      writer.writeSignedVarLong(epochMillis[index] - (index == from ? 0 : epochMillis[index - 1]));
      writer.writeVarLong(Integer.toUnsignedLong(conditionMasks[index]));
    }
    return writer.toByteArray();
  }

  static void decode(BytesVector states, int position, EventConsumer consumer) {
    ByteReader reader =
        new ByteReader(
            ByteBuffer.wrap(
                states.bytes(), states.offsets()[position], states.getLength(position)));
    long epochMillis = 0;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      epochMillis += reader.readSignedVarLong();
      consumer.accept(epochMillis, (int) reader.readVarLong());
    }
  }
}
