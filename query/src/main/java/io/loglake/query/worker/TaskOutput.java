package io.loglake.query.worker;

import io.loglake.engine.value.BatchCodec;
import io.loglake.engine.value.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of a task as its reply carries it.
 *
 * @param rows the frame of the rows that no node holds
 * @param bounds for a task with a ranking, the bounds of the rows that are at {@code locations} or
 *     were omitted, if any
 */
@SuppressWarnings("ArrayRecordComponent")
public record TaskOutput(
    byte[] rows, List<Protocol.OutputLocation> locations, @Nullable GroupBounds bounds) {
  List<byte[]> encodeFrames() {
    return bounds == null
        ? List.of(rows)
        : List.of(
            rows,
            RecordCodec.encode(bounds.threshold()),
            FrameCompression.compress(BatchCodec.encode(List.of(bounds.groups()))),
            RecordCodec.encode(bounds.lacksRows()));
  }

  /** Reads the frames that follow the rows in a reply. */
  public static @Nullable GroupBounds readBounds(ByteBuffer reply) {
    if (!reply.hasRemaining()) {
      return null;
    }
    double threshold = Protocol.readValue(reply, Double.class);
    return new GroupBounds(
        Protocol.readRows(reply).getFirst(),
        threshold,
        reply.hasRemaining() && Protocol.readValue(reply, Boolean.class));
  }
}
