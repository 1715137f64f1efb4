package io.loglake.engine.function;

import com.google.common.hash.Hashing;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@code count} buckets from {@code start} on, where bucket 0 follows the last bucket. */
public record BucketSample(int start, int count) {
  /**
   * An internal function of a bucket key and the literals {@code start} and {@code count}. It is
   * never NULL.
   */
  public static final String FUNCTION = "in_bucket_sample";

  /**
   * Returns a sample that has each bucket with the probability {@code fraction}, and contains the
   * smaller samples of the same {@code seed}.
   */
  public static BucketSample draw(double fraction, double seed) {
    long hash = Hashing.murmur3_128().hashLong(Double.doubleToLongBits(seed + 0.0)).asLong();
    double roundingOffset = Math.scalb((double) (hash >>> Integer.SIZE), -Integer.SIZE);
    return new BucketSample(
        Math.floorMod(hash, Buckets.BUCKET_COUNT),
        (int) (fraction * Buckets.BUCKET_COUNT + roundingOffset));
  }

  /** Returns the sample that {@code predicate} tests the column {@code keyIndex} for, or null. */
  public static @Nullable BucketSample tryMatch(Expression predicate, int keyIndex) {
    return predicate instanceof Call call
            && call.function().equals(FUNCTION)
            && call.arguments().getFirst() instanceof ColumnReference key
            && key.index() == keyIndex
        ? readArguments(call)
        : null;
  }

  /** Returns the condition that the bucket of {@code key} is in this sample. */
  public Expression createPredicate(Expression key) {
    return new Call(
        FUNCTION,
        List.of(
            key,
            new Literal((long) start, DataType.INTEGER),
            new Literal((long) count, DataType.INTEGER)),
        DataType.BOOLEAN);
  }

  /**
   * Returns the buckets of this sample that are in {@code range}, as up to two ascending ranges.
   */
  public List<BucketRange> intersectRange(BucketRange range) {
    List<BucketRange> ranges = new ArrayList<>();
    for (int first : new int[] {start - Buckets.BUCKET_COUNT, start}) {
      int low = Math.max(first, range.start());
      int high = Math.min(first + count, range.end());
      if (low < high) {
        ranges.add(new BucketRange(low, high));
      }
    }
    return ranges;
  }

  static void register(ScalarRegistry registry) {
    registry.addGeneric(
        FUNCTION,
        ScalarRegistry.acceptAnyTypes(3, 3, DataType.BOOLEAN),
        call -> readArguments(call)::testKeys);
  }

  private static BucketSample readArguments(Call call) {
    return new BucketSample(
        ((Long) Objects.requireNonNull(Kernels.findConstant(call, 1))).intValue(),
        ((Long) Objects.requireNonNull(Kernels.findConstant(call, 2))).intValue());
  }

  private ColumnVector testKeys(List<ColumnVector> arguments, int rowCount) {
    long[] results = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int bucket = Buckets.computeBucket(arguments.getFirst(), row);
      results[row] = Math.floorMod(bucket - start, Buckets.BUCKET_COUNT) < count ? 1 : 0;
    }
    return new LongVector(results, null, rowCount);
  }
}
