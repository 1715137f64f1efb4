package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.QueryContext;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operator that keeps its input in memory on one hash partition of its keys at a time, if
 * all of it exceeds the operator's memory share. Each pass reads the input again, from the cache.
 */
final class MultiPassStream implements BatchStream {
  private static final int BITS_PER_SPLIT = 2;
  private static final int MAX_BIT_COUNT = 6;

  /** Skips the hash bits that a partitioned aggregation uses. */
  private static final int HASH_SHIFT = 32;

  private final Function<Pass, BatchStream> operatorFactory;
  private final QueryContext context;
  private final Deque<Pass> remainingPasses = new ArrayDeque<>();
  private @Nullable BatchStream current;

  MultiPassStream(Function<Pass, BatchStream> operatorFactory, QueryContext context) {
    this.operatorFactory = operatorFactory;
    this.context = context;
    remainingPasses.add(new Pass(context, 0, 0, context.getOperatorMemoryShare()));
  }

  /** Returns whether reading {@code node} again gives the same rows. */
  static boolean isRepeatable(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _ -> true;
      case PlanNode.Filter filter ->
          Expressions.isDeterministic(filter.predicate()) && isRepeatable(filter.input());
      case PlanNode.Project project ->
          project.expressions().stream().allMatch(Expressions::isDeterministic)
              && isRepeatable(project.input());
      default -> false;
    };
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
    current = operatorFactory.apply(pass);
    try {
      Batch batch = current.readBatch();
      pass.remainingBytes = Long.MAX_VALUE / 2;
      return batch;
    } catch (ShareExceededException _) {
      int bitCount = pass.bitCount + BITS_PER_SPLIT;
      // The last split cannot divide one large key, so only the query's limit applies to it.
      long shareBytes =
          bitCount < MAX_BIT_COUNT ? context.getOperatorMemoryShare() : Long.MAX_VALUE;
      for (int part = 0; part < 1 << BITS_PER_SPLIT; part++) {
        remainingPasses.push(
            new Pass(context, bitCount, pass.hashBits | part << pass.bitCount, shareBytes));
      }
      return null;
    }
  }

  @Override
  public void close() {
    remainingPasses.clear();
    closeCurrent();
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

  /**
   * The keys whose hash has {@code hashBits}, and the context of the operator that processes them.
   */
  static final class Pass implements QueryContext {
    private final QueryContext context;
    private final int bitCount;
    private final int hashBits;
    private long remainingBytes;

    private Pass(QueryContext context, int bitCount, int hashBits, long shareBytes) {
      this.context = context;
      this.bitCount = bitCount;
      this.hashBits = hashBits;
      remainingBytes = shareBytes;
    }

    /** Returns a pass over all keys, without a share. */
    static Pass createSingle(QueryContext context) {
      return new Pass(context, 0, 0, Long.MAX_VALUE);
    }

    /** Keeps the rows of {@code input} that belong to this pass. */
    BatchStream selectRows(BatchStream input, List<Integer> keyColumns) {
      return bitCount == 0
          ? input
          : new Operator(input, context) {
            @Override
            @Nullable Batch computeBatch() {
              Batch batch = input.readBatch();
              if (batch == null) {
                return null;
              }
              long[] hashes = Hashes.hashRows(batch, keyColumns);
              int[] positions = new int[hashes.length];
              int count = 0;
              for (int row = 0; row < hashes.length; row++) {
                positions[count] = row;
                count +=
                    ((((int) (hashes[row] >>> HASH_SHIFT) & ((1 << bitCount) - 1)) ^ hashBits) - 1)
                        >>> 31;
              }
              return batch.gather(positions, count);
            }
          };
    }

    @Override
    public void reserveMemory(long bytes) {
      if (bytes > remainingBytes) {
        throw new ShareExceededException();
      }
      context.reserveMemory(bytes);
      remainingBytes -= bytes;
    }

    @Override
    public void releaseMemory(long bytes) {
      context.releaseMemory(bytes);
      remainingBytes += bytes;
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
  }
}
