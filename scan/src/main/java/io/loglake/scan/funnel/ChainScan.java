package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.ChainIndex.CLASS_BITS;
import static io.loglake.scan.funnel.ChainIndex.CLASS_MASK;
import static io.loglake.scan.funnel.LaneMatcher.REACHED_SHIFT;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.OR;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Bitmaps;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Reads the {@link LaneMatcher} flags of all keys of a shard from its {@link ChainIndex}. The keys
 * with rows in other segments continue from there in a {@link LaneScan}. Its buffers are reused
 * between shards and queries.
 */
final class ChainScan {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final FunnelContext context;
  private final int[] batchUnits = new int[RunUnits.MAX_COUNT];
  private final int[] batchKeys = new int[RunUnits.MAX_COUNT];

  /** By key; 0 for one without a selected row, or that a {@link LaneScan} has taken. */
  private int[] flags = new int[0];

  private int[] ordinals = new int[0];

  /** The number of keys with a row in the time range. */
  private int keyCount;

  /** The start of the time range, as an offset of the index. */
  private int minOffset;

  ChainScan(FunnelContext context) {
    this.context = context;
  }

  /** Starts a shard. */
  void readFlags(ChainBinder.Binding binding) {
    FunnelQuery query = context.getQuery();
    ChainIndex index = binding.index();
    minOffset = Math.clamp(query.minTime - index.baseMillis, 0, ChainIndex.MAX_MILLIS - 1);
    keyCount = query.minTime > index.getMaxMillis() ? 0 : index.countKeysSince(minOffset);
    flags = context.memory.grow(flags, (long) keyCount + INTS.length());
    Arrays.fill(flags, 0, keyCount, query.impliedConditions.isEmpty() ? LaneMatcher.HAS_ROW : 0);
    int classCount = SpanLimits.countCertainClasses(query.windowMillis);
    for (int step = 0; step < query.stepCount; step++) {
      markLatestChains(index, binding.nodes()[query.stepCount + step], classCount, 1 << step);
      if (step > 0) {
        markLatestChains(index, binding.nodes()[step], classCount, 1 << REACHED_SHIFT << step);
        markEarlierChains(index, binding.nodes()[step], classCount, 1 << REACHED_SHIFT << step);
      }
    }
  }

  private void markLatestChains(ChainIndex index, int node, int classCount, int flag) {
    long address = index.getLatestChains(node);
    int minChain = minOffset << CLASS_BITS;
    for (int key = 0; key < keyCount; key += INTS.length()) {
      IntVector chains =
          IntVector.fromMemorySegment(
              INTS, MEMORY, address + (long) Integer.BYTES * key, ByteOrder.nativeOrder());
      VectorMask<Integer> fits =
          chains.compare(GE, minChain).and(chains.and(CLASS_MASK).lt(classCount));
      IntVector.fromArray(INTS, flags, key).lanewise(OR, flag, fits).intoArray(flags, key);
    }
  }

  private void markEarlierChains(ChainIndex index, int node, int classCount, int flag) {
    int minChain = minOffset << CLASS_BITS;
    for (long pair = index.getEarlierChains(node), end = index.getEarlierChains(node + 1);
        pair < end && NativeMemory.getInt(pair, 0) < keyCount;
        pair += Long.BYTES) {
      int chain = NativeMemory.getInt(pair, 1);
      flags[NativeMemory.getInt(pair, 0)] |=
          flag & (~(chain - minChain) & (chain & CLASS_MASK) - classCount) >> 31;
    }
  }

  /** Drops the keys whose runs are not among the {@code selectedRuns} of their segments. */
  void restrictKeys(ChainBinder.Binding binding, Function<SegmentReader, long[]> selectedRuns) {
    long[][] bitmaps = new long[binding.readers().length][];
    Arrays.setAll(
        bitmaps,
        segment ->
            binding.readers()[segment] instanceof SegmentReader reader
                ? selectedRuns.apply(reader)
                : new long[0]);
    ChainIndex index = binding.index();
    for (int key = 0; key < keyCount; key++) {
      int run = index.getRun(index.getFirstRun(key));
      flags[key] &=
          Bitmaps.isSet(bitmaps[run >>> ChainIndex.RUN_BITS], ChainIndexBuilder.getRun(run))
              ? -1
              : 0;
    }
  }

  /** Moves the keys of {@code units} to their initial {@code states}. */
  void seedStates(
      LaneFunnel funnel,
      ChainBinder.Binding binding,
      FunnelUnits units,
      LaneStates states,
      UncertainUnits uncertainUnits) {
    for (int from = 0; from < units.count; from += batchUnits.length) {
      int to = Math.min(units.count, from + batchUnits.length);
      seedBatch(funnel, binding, units.ordinals, from, to, states, uncertainUnits);
    }
  }

  private void seedBatch(
      LaneFunnel funnel,
      ChainBinder.Binding binding,
      int[] unitOrdinals,
      int from,
      int to,
      LaneStates states,
      UncertainUnits uncertainUnits) {
    FunnelQuery query = context.getQuery();
    ChainIndex index = binding.index();
    long baseMillis = index.baseMillis - (funnel.chainOrigin << funnel.tickShift);
    // Each loop is short and has no branch, so that its cache misses overlap.
    for (int unit = from; unit < to; unit++) {
      batchKeys[unit - from] = index.findKey(unitOrdinals[unit]);
    }
    int count = 0;
    for (int unit = from; unit < to; unit++) {
      batchUnits[count] = unit;
      batchKeys[count] = batchKeys[unit - from];
      count += StepMasks.testLess(batchKeys[count], keyCount);
    }
    int seededCount = 0;
    for (int position = 0; position < count; position++) {
      int unit = batchUnits[position];
      int key = batchKeys[position];
      states.addFlags(unit, flags[key]);
      flags[key] = 0;
      long lastTick = (baseMillis + index.getLastOffset(key)) >> funnel.tickShift;
      if (lastTick > LaneFunnel.MAX_TICK_COUNT) {
        // No state holds a time so far after those of the other keys.
        uncertainUnits.addEvents(unit, query.getAllSteps(), query.minTime, query.maxTime);
      } else {
        states.setTick(unit, LaneStates.LAST_TICK, (int) Math.max(0, lastTick));
        states.setEpoch(unit, funnel.chainEpoch);
        batchUnits[seededCount] = unit;
        batchKeys[seededCount++] = key;
      }
    }
    for (int step = 0; step < query.stepCount - 1; step++) {
      long chains = index.getLatestChains(binding.nodes()[step]);
      for (int position = 0; position < seededCount; position++) {
        int start = NativeMemory.getInt(chains, batchKeys[position]) >> CLASS_BITS;
        int tick = (int) Math.max(0, (baseMillis + start) >> funnel.tickShift);
        // A start before the time range gives 0.
        states.setTick(batchUnits[position], step, tick & ~(start - minOffset >> 31));
      }
    }
  }

  /** Returns the units of the keys that no {@link LaneScan} has taken. */
  UnitResults listRemainingUnits(ChainBinder.Binding binding) {
    ordinals = context.memory.grow(ordinals, keyCount);
    long keyOrdinals = binding.index().getOrdinals();
    for (int key = 0; key < keyCount; key++) {
      ordinals[key] = NativeMemory.getInt(keyOrdinals, key);
      flags[key] = LaneStates.getLevel(flags[key]);
    }
    return new UnitResults(keyCount, ordinals, flags, flags, flags, new Object[0]);
  }
}
