package io.loglake.cache.column;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns 16-bit codes to the values of one column, shared by all segments of a table on this node,
 * so a kernel evaluates a predicate once per value and indexes its groups by code. Code 0 is NULL.
 * Codes never change. A dictionary that overflows stays readable and accepts nothing more.
 * Thread-safe.
 */
public final class ValueDictionary {
  public static final int NULL_CODE = 0;
  static final int MAX_CODE = 0xffff;
  private static final int MAX_TEXT_BYTES = 4 << 20;

  private static final int MAX_REMEMBERED_VECTORS = 256;

  private final DataType type;
  private final Object2IntOpenHashMap<Object> codeByValue = new Object2IntOpenHashMap<>();

  /**
   * For each vector of dictionary entries that was encoded, the result of {@link #getEntryCodes}.
   */
  private final Cache<BytesVector, int[]> codesByEntries =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_REMEMBERED_VECTORS)
          .executor(Runnable::run)
          .build();

  private final VectorBuilder builder;
  private volatile ColumnVector values;
  private volatile boolean isFull;
  private long textBytes;

  public ValueDictionary(DataType type) {
    this.type = type;
    builder = new VectorBuilder(type);
    values = builder.build();
    isFull =
        switch (type.kind()) {
          case BOOLEAN, INTEGER, BIGINT, DATE, VARCHAR -> false;
          default -> true;
        };
  }

  /** Returns the values so far; code {@code c} is at position {@code c - 1}. */
  public ColumnVector getValues() {
    return values;
  }

  /** Returns one more than the largest code so far. */
  public int getCodeLimit() {
    return values.size() + 1;
  }

  /** Returns whether segments that are loaded from now on store this column without codes. */
  public boolean isFull() {
    return isFull;
  }

  /** Returns the codes of those of the boxed {@code candidates} that have one; null is NULL. */
  public synchronized int[] findCodes(Set<@Nullable Object> candidates) {
    return candidates.stream()
        .filter(value -> value == null || codeByValue.containsKey(toKey(value)))
        .mapToInt(value -> value == null ? NULL_CODE : codeByValue.getInt(toKey(value)))
        .toArray();
  }

  /** Returns the values of {@code codes[0..count)}. Overwrites {@code codes}. */
  public ColumnVector decodeCodes(int[] codes, int count) {
    for (int index = 0; index < count; index++) {
      codes[index]--;
    }
    return values instanceof BytesVector text
        ? new DictionaryVector(codes, text, count)
        : values.gather(codes, count);
  }

  /** Returns the codes of {@code additions}, which has no NULL, or null if they do not fit. */
  synchronized int @Nullable [] addValues(ColumnVector additions) {
    int[] codes = new int[additions.size()];
    for (int position = 0; position < codes.length && !isFull; position++) {
      Object key =
          additions instanceof BytesVector text
              ? ByteBuffer.wrap(
                  Arrays.copyOfRange(
                      text.bytes(), text.offsets()[position], text.offsets()[position + 1]))
              : Objects.requireNonNull(Vectors.getValue(additions, type, position));
      codes[position] = codeByValue.getInt(key);
      if (codes[position] == NULL_CODE) {
        textBytes += key instanceof ByteBuffer bytes ? bytes.remaining() : 0;
        isFull = builder.size() == MAX_CODE || textBytes > MAX_TEXT_BYTES;
        if (!isFull) {
          builder.appendFrom(additions, position);
          codes[position] = builder.size();
          codeByValue.put(key, codes[position]);
        }
      }
    }
    if (builder.size() != values.size()) {
      values = builder.build();
    }
    return isFull ? null : codes;
  }

  /**
   * Returns the code of each of {@code entries} at one more than its position, or -1 where it is
   * not known yet. Encoders of the same file share the array and fill it without a lock, since they
   * write equal values.
   */
  int[] getEntryCodes(BytesVector entries) {
    return codesByEntries.get(
        entries,
        _ -> {
          int[] codes = new int[entries.size() + 1];
          @SuppressWarnings("ReferenceEquality")
          boolean isOwnVector = entries == values;
          Arrays.setAll(codes, index -> isOwnVector || index == NULL_CODE ? index : -1);
          return codes;
        });
  }

  void markFull() {
    isFull = true;
  }

  private static Object toKey(Object value) {
    return value instanceof String text
        ? ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8))
        : value;
  }
}
