package io.loglake.engine.operator;

import io.loglake.core.CpuAccount;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SpillFile;
import io.loglake.engine.memory.SpillWriter;
import io.loglake.engine.memory.Spiller;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operator that keeps its input in memory on one hash partition of its keys at a time, if
 * all of it exceeds the operator's memory share. Each pass reads a table scan again, from the
 * cache. Any other input is computed once more and spilled in partitions.
 */
final class MultiPassStream implements BatchStream {
  private static final int BITS_PER_SPLIT = 2;
  private static final int PART_COUNT = 1 << BITS_PER_SPLIT;
  private static final int MAX_BIT_COUNT = 6;

  /** Skips the hash bits that a partitioned aggregation uses. */
  private static final int HASH_SHIFT = 32;

  private static final long SPILL_CHUNK_BYTES = 256 << 10;

  private final Function<Pass, BatchStream> operatorFactory;
  private final QueryContext context;
  private final Deque<Pass> remainingPasses = new ArrayDeque<>();
  private final @Nullable Spiller spiller;
  private @Nullable SpillFile spillFile;
  private @Nullable BatchStream current;

  /** An input of the operator, which {@code opener} can open several times. */
  record KeyedInput(Supplier<BatchStream> opener, List<Integer> keyColumns) {}

  /** {@code spiller} is null if each opening of an input gives the same rows. */
  MultiPassStream(
      List<KeyedInput> inputs,
      Function<Pass, BatchStream> operatorFactory,
      @Nullable Spiller spiller,
      QueryContext context) {
    this.operatorFactory = operatorFactory;
    this.spiller = spiller;
    this.context = context;
    remainingPasses.add(new Pass(context, inputs, 0, true));
  }

  @Override
  public @Nullable Batch readBatch() {
    while (current != null || !remainingPasses.isEmpty()) {
      Batch batch = current == null ? startPass(remainingPasses.pop()) : current.readBatch();
      if (batch != null) {
        return batch;
      }
      closeCurrent();
    }
    return null;
  }

  /** Returns the first batch of {@code pass}, or null if it has none or was split. */
  private @Nullable Batch startPass(Pass pass) {
    try {
      current = operatorFactory.apply(pass);
      Batch batch = current.readBatch();
      pass.canSplit = false;
      return batch;
    } catch (ShareExceededException _) {
      closeCurrent();
      int bitCount = pass.bitCount + BITS_PER_SPLIT;
      List<List<KeyedInput>> parts =
          pass.inputs.stream().map(input -> splitInput(input, pass.bitCount)).toList();
      for (int index = 0; index < PART_COUNT; index++) {
        int part = index;
        // The last split cannot divide one large key, so only the query's limit applies to it.
        remainingPasses.push(
            new Pass(
                context,
                parts.stream().map(input -> input.get(part)).toList(),
                bitCount,
                bitCount < MAX_BIT_COUNT));
      }
      return null;
    }
  }

  /** Divides {@code input} by the hash bits after the first {@code bitCount}. */
  private List<KeyedInput> splitInput(KeyedInput input, int bitCount) {
    List<List<SpillFile.Extent>> extents =
        spiller == null ? null : spillInput(input, bitCount, spiller);
    return IntStream.range(0, PART_COUNT)
        .mapToObj(
            part ->
                new KeyedInput(
                    () ->
                        extents == null
                            ? selectRows(input, bitCount, part)
                            : SpillFile.openExtents(extents.get(part)),
                    input.keyColumns))
        .toList();
  }

  private BatchStream selectRows(KeyedInput source, int bitCount, int part) {
    return new Operator(source.opener.get(), context) {
      @Override
      @Nullable Batch computeBatch() {
        Batch batch = input.readBatch();
        if (batch == null) {
          return null;
        }
        int[] positions = computeParts(batch, source.keyColumns, bitCount);
        int count = 0;
        for (int row = 0; row < positions.length; row++) {
          int isSelected = ((positions[row] ^ part) - 1) >>> 31;
          positions[count] = row;
          count += isSelected;
        }
        return Batches.fillPlaceholders(batch).gather(positions, count);
      }
    };
  }

  private List<List<SpillFile.Extent>> spillInput(KeyedInput input, int bitCount, Spiller files) {
    SpillFile file = spillFile == null ? files.createSpillFile() : spillFile;
    spillFile = file;
    List<SpillWriter> writers =
        Stream.generate(() -> new SpillWriter(file, SPILL_CHUNK_BYTES)).limit(PART_COUNT).toList();
    try (BatchStream rows = input.opener.get()) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        context.checkCanceled();
        List<Batch> parts =
            GroupIndex.create(
                    computeParts(batch, input.keyColumns, bitCount), batch.rowCount(), PART_COUNT)
                .splitBatch(Batches.fillPlaceholders(batch));
        for (int part = 0; part < PART_COUNT; part++) {
          writers.get(part).addBatch(parts.get(part));
        }
      }
    }
    return writers.stream().map(SpillWriter::finishExtents).toList();
  }

  private static int[] computeParts(Batch batch, List<Integer> keyColumns, int bitCount) {
    long[] hashes = Hashes.hashRows(batch, keyColumns);
    int[] parts = new int[hashes.length];
    for (int row = 0; row < parts.length; row++) {
      parts[row] = (int) (hashes[row] >>> (HASH_SHIFT + bitCount)) & (PART_COUNT - 1);
    }
    return parts;
  }

  @Override
  public void close() {
    remainingPasses.clear();
    closeCurrent();
    if (spillFile != null) {
      spillFile.close();
    }
  }

  private void closeCurrent() {
    BatchStream stream = current;
    current = null;
    if (stream != null) {
      stream.close();
    }
  }

  private static final class ShareExceededException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** The rows of one hash partition, and the context of the operator that processes them. */
  static final class Pass implements QueryContext {
    private final QueryContext context;
    private final List<KeyedInput> inputs;
    private final int bitCount;
    private boolean canSplit;
    private long reservedBytes;

    private Pass(QueryContext context, List<KeyedInput> inputs, int bitCount, boolean canSplit) {
      this.context = context;
      this.inputs = inputs;
      this.bitCount = bitCount;
      this.canSplit = canSplit;
    }

    /** Returns a pass over all keys, without a share. */
    static Pass createSingle(List<KeyedInput> inputs, QueryContext context) {
      return new Pass(context, inputs, 0, false);
    }

    BatchStream openInput(int index) {
      return inputs.get(index).opener.get();
    }

    boolean hasAllKeys() {
      return bitCount == 0;
    }

    @Override
    public void reserveMemory(long bytes) {
      if (canSplit && exceedsShare(bytes)) {
        throw new ShareExceededException();
      }
      context.reserveMemory(bytes);
      reservedBytes += bytes;
    }

    /** A split repeats work, so it starts at twice the size of a spill. */
    private boolean exceedsShare(long addedBytes) {
      long bytes = reservedBytes + addedBytes;
      Spiller spiller = context.getSpiller();
      return bytes > context.getOperatorMemoryShare()
          || (spiller != null && spiller.shouldSpill(bytes / 2, addedBytes));
    }

    @Override
    public void releaseMemory(long bytes) {
      context.releaseMemory(bytes);
      reservedBytes -= bytes;
    }

    @Override
    public void addBatchBytes(long bytes) {
      context.addBatchBytes(bytes);
    }

    @Override
    public boolean isCostly() {
      return context.isCostly();
    }

    @Override
    public boolean isLastAttempt() {
      return context.isLastAttempt();
    }

    @Override
    public long getOperatorMemoryShare() {
      return context.getOperatorMemoryShare();
    }

    @Override
    public void checkCanceled() {
      context.checkCanceled();
    }

    @Override
    public void addCount(Counter counter, long amount) {
      context.addCount(counter, amount);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      return context.await(future);
    }

    @Override
    public Runnable acquireSplitPermit() {
      return context.acquireSplitPermit();
    }

    @Override
    public CpuAccount getCpuAccount() {
      return context.getCpuAccount();
    }
  }
}
