package io.loglake.scan.group;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.VectorParts;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bucket key. Its cache key is the key ordinal, and since shards have no key in common, a miss
 * is a new value.
 */
final class KeyDimension extends GroupDimension {
  private final IdCache cache;
  private final RangeBatch missedRanges = new RangeBatch();

  /** Their concatenation has the key of each id. */
  private final List<ColumnVector> keyParts = new ArrayList<>();

  private @Nullable KeyOrdinals boundOrdinals;
  private long runOrdinals;
  private int keyCount;

  KeyDimension(ExpressionReader expression, MemoryAccount memory) {
    super(expression, memory);
    cache = new IdCache(memory);
  }

  @Override
  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    super.bind(ordinals, reader);
    if (!ordinals.equals(boundOrdinals)) {
      boundOrdinals = ordinals;
      cache.clear();
    }
    runOrdinals = ordinals.getRunOrdinals(reader);
  }

  @Override
  boolean hasConstantRuns() {
    return true;
  }

  @Override
  boolean hasMixedRuns() {
    return false;
  }

  @Override
  void markMixedRuns(int[] runs, int count, int[] marks) {}

  @Override
  int getIdLimit() {
    return keyCount;
  }

  @Override
  void findIds(RangeBatch batch, int[] target) {
    int[] ordinals = getBuffer(batch.count);
    for (int index = 0; index < batch.count; index++) {
      ordinals[index] = NativeMemory.getInt(runOrdinals, batch.runs[index]);
    }
    cache.findIds(
        ordinals,
        batch.count,
        Integer.MAX_VALUE,
        target,
        (indexes, count) -> {
          missedRanges.selectRanges(batch, indexes, count);
          keyParts.add(expression.readValues(missedRanges));
          memory.reserve(2 * keyParts.getLast().getSizeBytes());
          keyCount += count;
          return IntStream.range(keyCount - count, keyCount).toArray();
        });
  }

  @Override
  ColumnVector decodeIds(int[] valueIds) {
    if (keyParts.size() != 1) {
      ColumnVector keys =
          VectorParts.gather(expression.getType(), keyParts, Batches.createRange(0, keyCount));
      keyParts.clear();
      keyParts.add(keys);
    }
    return keyParts.getFirst().gather(valueIds, valueIds.length);
  }
}
