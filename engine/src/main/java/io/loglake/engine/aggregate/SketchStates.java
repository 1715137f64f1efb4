package io.loglake.engine.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.jspecify.annotations.Nullable;

/** The states of the approximate functions, on Apache DataSketches. */
final class SketchStates {
  private SketchStates() {}

  /** {@code approx_count_distinct}: HyperLogLog with 4,096 registers, a standard error of 1.6%. */
  static final class DistinctCount implements GroupState.Mergeable {
    private static final int REGISTER_BITS = 12;
    private static final int MAX_SKETCH_BYTES = (1 << REGISTER_BITS) + 256;
    private static final int BYTES_PER_VALUE = 16;
    private final HllUnion sketch = new HllUnion(REGISTER_BITS);
    private final MemoryAccount memory;
    private long reservedBytes;

    DistinctCount(MemoryAccount memory) {
      this.memory = memory;
    }

    @Override
    public void addRow(ColumnVector[] arguments, int row) {
      reserveGrowth(BYTES_PER_VALUE);
      sketch.update(Hashes.hashValue(arguments[0], row));
    }

    @Override
    public void writeState(ByteWriter writer) {
      writer.writeByteArray(sketch.getResult(TgtHllType.HLL_4).toCompactByteArray());
    }

    @Override
    public void mergeState(ByteReader reader) {
      byte[] bytes = reader.readByteArray();
      reserveGrowth(4L * bytes.length);
      sketch.update(HllSketch.heapify(bytes));
    }

    @Override
    public Object computeResult() {
      // The result of getEstimate depends on the order of updates and merges.
      return Math.round(sketch.getCompositeEstimate());
    }

    private void reserveGrowth(long bytes) {
      if (reservedBytes < MAX_SKETCH_BYTES) {
        memory.reserve(bytes);
        reservedBytes += bytes;
      }
    }
  }

  /** {@code approx_percentile}: a KLL sketch whose rank error is below 0.4% with 99% confidence. */
  static final class Quantiles implements GroupState.Mergeable {
    private static final int ACCURACY_PARAMETER = 800;
    private final KllDoublesSketch sketch = KllDoublesSketch.newHeapInstance(ACCURACY_PARAMETER);
    private final @Nullable Object fractions;

    Quantiles(@Nullable Object fractions) {
      this.fractions = fractions;
    }

    /** The sketch retains at most about three times its accuracy parameter in values. */
    static long getMaxSizeBytes() {
      return 3L * ACCURACY_PARAMETER * Double.BYTES;
    }

    @Override
    public void addRow(ColumnVector[] arguments, int row) {
      sketch.update(((DoubleVector) arguments[0]).values()[row]);
    }

    @Override
    public void writeState(ByteWriter writer) {
      writer.writeByteArray(sketch.toByteArray());
    }

    @Override
    public void mergeState(ByteReader reader) {
      sketch.merge(KllDoublesSketch.heapify(MemorySegment.ofArray(reader.readByteArray())));
    }

    @Override
    public @Nullable Object computeResult() {
      return sketch.isEmpty()
          ? null
          : fractions instanceof List<?> list
              ? list.stream().map(this::computeQuantile).toList()
              : computeQuantile(fractions);
    }

    private @Nullable Object computeQuantile(@Nullable Object fraction) {
      return fraction instanceof Double rank ? sketch.getQuantile(rank) : null;
    }
  }
}
