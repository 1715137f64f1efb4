package io.loglake.scan.reuse;

import io.loglake.cache.block.Block;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.FileSet;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.engine.value.BatchCodec;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.KernelDeclinedException;
import io.loglake.scan.task.ResultMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Computes an aggregate from the stored partial results of some file sets and a scan of the others.
 * A partial result is a block of its set's first segment, so the cache accounts for it, evicts it
 * by its cost, and drops it with the files.
 *
 * @param maxBytesPerRow limits the size of a partial result, per row of its set
 * @param sourceFactory returns the source of the rows that a shard has in some sets
 */
record PartialMerge(
    AggregateSplit split,
    BlockName name,
    double maxBytesPerRow,
    BiFunction<Shard, List<FileSet>, PlanSource> sourceFactory,
    ReadContext readContext,
    QueryContext context) {
  private static final int MAX_STORED_BYTES = 4 << 20;

  /** Rows take up to this multiple of their encoded size in memory. */
  private static final int MAX_EXPANSION = 16;

  private static final int ENCODED_BYTES_INDEX = 0;
  private static final int DECODED_BYTES_INDEX = 1;

  /** Throws {@link KernelDeclinedException} if a partial result is too large to store. */
  BatchStream computeRows(List<ShardParts> shards) {
    try (MemoryAccount partialMemory = MemoryAccount.createForKernel(context);
        ResultMemory resultMemory = new ResultMemory(context)) {
      List<Supplier<BatchStream>> partials = new ArrayList<>();
      for (ShardParts parts : shards) {
        parts
            .reusedSets()
            .forEach(set -> partials.add(() -> readPartial(parts.shard(), set, partialMemory)));
        if (!parts.scannedSets().isEmpty()) {
          partials.add(() -> scanSets(parts.shard(), parts.scannedSets()));
        }
      }
      PlanNode plan =
          split.createFinish(
              split.createCombine(new PlanNode.Input(0, split.getPartial().getOutputTypes())));
      List<Batch> result = new ArrayList<>();
      Engine.execute(
              plan,
              node -> node instanceof PlanNode.Input ? new LazyStream(partials) : null,
              context)
          .forEachBatch(
              batch -> {
                resultMemory.reserveBytes(batch.getSizeBytes());
                result.add(batch);
              });
      return resultMemory.openStream(result);
    }
  }

  private BatchStream scanSets(Shard shard, List<FileSet> sets) {
    return Engine.execute(split.getPartial(), sourceFactory.apply(shard, sets), context);
  }

  /** The rows stay reserved in {@code memory} until the next call. */
  private BatchStream readPartial(Shard shard, FileSet set, MemoryAccount memory) {
    memory.releaseUsed();
    try (SegmentReader reader =
        new SegmentReader(set.getSegments().getFirst(), List.of(), readContext, _ -> {})) {
      Block block = reader.getDerivedBlock(name, () -> buildBlock(shard, set));
      long encodedBytes = block.getHeader(ENCODED_BYTES_INDEX);
      memory.reserve(encodedBytes + block.getHeader(DECODED_BYTES_INDEX));
      return BatchStream.of(
          BatchCodec.decode(
              ByteBuffer.wrap(
                  block
                      .getWritableSection(0)
                      .asSlice(0, encodedBytes)
                      .toArray(ValueLayout.JAVA_BYTE))));
    }
  }

  private Block buildBlock(Shard shard, FileSet set) {
    int maxBytes = (int) Math.min(MAX_STORED_BYTES, maxBytesPerRow * set.getEstimatedRowCount());
    try (MemoryAccount memory = MemoryAccount.createForKernel(context)) {
      List<Batch> rows = new ArrayList<>();
      scanSets(shard, List.of(set))
          .forEachBatch(
              batch -> {
                memory.reserve(batch.getSizeBytes());
                if (memory.getUsedBytes() > (long) MAX_EXPANSION * MAX_STORED_BYTES) {
                  throw createSizeException(maxBytes);
                }
                rows.add(batch);
              });
      long decodedBytes = memory.getUsedBytes();
      memory.reserve(Math.min(decodedBytes, maxBytes));
      byte[] encoded = BatchCodec.tryEncode(rows, maxBytes);
      if (encoded == null) {
        throw createSizeException(maxBytes);
      }
      return Block.create(
          new long[] {encoded.length, decodedBytes}, MemorySegment.ofArray(encoded));
    }
  }

  private static KernelDeclinedException createSizeException(int maxBytes) {
    return new KernelDeclinedException(
        Counter.DECLINED_MEMORY, "A partial result exceeds maxBytes=" + maxBytes);
  }
}
