package io.loglake.scan.filter;

import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a cache would retain with an expression as its key. */
public final class ExpressionSizes {
  private static final int OBJECT_BYTES = 48;

  private ExpressionSizes() {}

  /** {@code value} is an expression, a name, the value of a literal, or a collection of those. */
  public static long estimateHeapBytes(@Nullable Object value) {
    return OBJECT_BYTES
        + switch (value) {
          case Call call -> estimateHeapBytes(call.arguments());
          case BlockName name -> name.estimateHeapBytes();
          case Literal literal -> estimateHeapBytes(literal.value());
          case Collection<?> elements -> {
            long bytes = 0;
            for (Object element : elements) {
              bytes += estimateHeapBytes(element);
            }
            yield bytes;
          }
          case Map<?, ?> map -> estimateHeapBytes(map.keySet()) + estimateHeapBytes(map.values());
          case String text -> (long) Character.BYTES * text.length();
          case byte[] bytes -> bytes.length;
          case null, default -> 0;
        };
  }
}
