package io.loglake.core.table;

import com.google.common.hash.Hashing;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;

/**
 * Maps bucket keys to virtual buckets. A bucket is the low 16 bits of Iceberg's Murmur3 hash in
 * reverse order, so each Iceberg bucket of a power-of-two count is one contiguous {@link
 * BucketRange}.
 */
public final class Buckets {
  public static final int BUCKET_BITS = 16;
  public static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  public static final int NULL_KEY_BUCKET = 0;

  private Buckets() {}

  public static int computeBucket(long key) {
    return toBucket(Hashing.murmur3_32_fixed().hashLong(key).asInt());
  }

  public static int computeBucket(byte[] bytes, int offset, int length) {
    return toBucket(Hashing.murmur3_32_fixed().hashBytes(bytes, offset, length).asInt());
  }

  public static int computeBucket(ColumnVector keys, int position) {
    if (keys.isNull(position)) {
      return NULL_KEY_BUCKET;
    }
    return switch (keys) {
      case LongVector longs -> computeBucket(longs.values()[position]);
      case BytesVector text ->
          computeBucket(text.bytes(), text.offsets()[position], text.getLength(position));
      case DictionaryVector encoded ->
          computeBucket(encoded.dictionary(), encoded.codes()[position]);
      default ->
          throw new IllegalArgumentException(
              "Unsupported bucket key vector: " + keys.getClass().getSimpleName());
    };
  }

  private static int toBucket(int hash) {
    return Integer.reverse(hash) >>> (Integer.SIZE - BUCKET_BITS);
  }
}
