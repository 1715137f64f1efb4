package io.loglake.sql.plan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression;
import java.util.List;

/**
 * Reserves the expressions of a plan until its statement ends. WITH queries and predicate pushdown
 * repeat them, so the reservation for the statement's text covers only the largest.
 */
final class PlanMemory {
  /** A node's copies, its JSON and its compiled form. */
  private static final long BYTES_PER_NODE = 160;

  private static final long LITERAL_COPY_COUNT = 4;
  private static final long UNRESERVED_BYTES = 256 << 10;

  /** A quarter of the query memory, which leaves room to run the plan. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final MemoryAccount memory =
      Cancellation.CONTEXT.isBound()
          ? new MemoryAccount(Cancellation.CONTEXT.get())
          : MemoryAccount.createUnlimited();
  private long totalBytes;
  private long largestBytes = UNRESERVED_BYTES;

  /** Call before copying {@code expressions} into the plan. */
  void reserveExpressions(List<Expression> expressions) {
    long sizeBytes = estimateBytes(expressions);
    totalBytes += sizeBytes;
    largestBytes = Math.max(largestBytes, sizeBytes);
    if (totalBytes - largestBytes > MAX_BYTES) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "The expressions of the query need too much memory after expansion: maxBytes="
              + MAX_BYTES);
    }
    memory.updateUsage(totalBytes - largestBytes);
  }

  /** Starts to count a plan that replaces the counted one and takes over its reservation. */
  void restartCount() {
    totalBytes = 0;
  }

  private static long estimateBytes(List<Expression> expressions) {
    long sizeBytes = BYTES_PER_NODE * expressions.size();
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Call call) {
        sizeBytes += estimateBytes(call.arguments());
      } else if (expression instanceof Expression.Literal literal) {
        sizeBytes += LITERAL_COPY_COUNT * ObjectVector.estimateBytes(literal.value());
      }
    }
    return sizeBytes;
  }
}
