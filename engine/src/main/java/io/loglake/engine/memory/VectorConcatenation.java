package io.loglake.engine.memory;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies vectors of one type into one vector. */
public final class VectorConcatenation {
  private static final long MAX_SHARED_DICTIONARY_BYTES = 256 << 10;

  private VectorConcatenation() {}

  /**
   * Reserves the size of the result from {@code memory}. The result is dictionary-encoded only
   * where that is smaller, or all {@code vectors} share a small dictionary.
   */
  public static ColumnVector concatenate(
      DataType type, List<ColumnVector> vectors, MemoryAccount memory) {
    int size = MemoryAccount.checkArrayLength(vectors.stream().mapToLong(ColumnVector::size).sum());
    return switch (type.kind()) {
      case VARCHAR, BINARY -> concatenateText(vectors, size, memory);
      case MAP -> concatenateMaps(vectors, size, memory);
      case DOUBLE ->
          new DoubleVector(
              copyArrays(
                  vectors,
                  memory.grow(new double[0], size),
                  vector -> ((DoubleVector) vector).values()),
              concatenateNulls(vectors, size, memory),
              size);
      case NUMERIC, INTERVAL, ARRAY -> {
        @Nullable Object[] values =
            copyArrays(
                vectors,
                memory.grow(new Object[0], size),
                vector -> ((ObjectVector) vector).values());
        memory.reserve(Arrays.stream(values).mapToLong(ObjectVector::estimateBytes).sum());
        yield new ObjectVector(values, size);
      }
      default ->
          new LongVector(
              copyArrays(
                  vectors,
                  memory.grow(new long[0], size),
                  vector -> ((LongVector) vector).values()),
              concatenateNulls(vectors, size, memory),
              size);
    };
  }

  private static <T> T copyArrays(
      List<ColumnVector> vectors, T target, Function<ColumnVector, Object> arrayAccessor) {
    int offset = 0;
    for (ColumnVector vector : vectors) {
      System.arraycopy(arrayAccessor.apply(vector), 0, target, offset, vector.size());
      offset += vector.size();
    }
    return target;
  }

  private static boolean @Nullable [] concatenateNulls(
      List<ColumnVector> vectors, int size, MemoryAccount memory) {
    boolean[] result = new boolean[0];
    int offset = 0;
    for (ColumnVector vector : vectors) {
      boolean[] nulls = Batches.getNulls(vector);
      if (nulls != null) {
        result = memory.grow(result, size);
        System.arraycopy(nulls, 0, result, offset, vector.size());
      }
      offset += vector.size();
    }
    return result.length == 0 ? null : result;
  }

  private static ColumnVector concatenateText(
      List<ColumnVector> vectors, int size, MemoryAccount memory) {
    IdentityHashMap<ColumnVector, Integer> firstCodes = new IdentityHashMap<>();
    List<ColumnVector> dictionaries = new ArrayList<>();
    long entryCount = 0;
    for (ColumnVector vector : vectors) {
      ColumnVector dictionary =
          vector instanceof DictionaryVector encoded ? encoded.dictionary() : vector;
      if (firstCodes.putIfAbsent(dictionary, (int) entryCount) == null) {
        dictionaries.add(dictionary);
        entryCount += dictionary.size();
      }
    }
    if (dictionaries.size() == 1
        && vectors.stream().allMatch(DictionaryVector.class::isInstance)
        && dictionaries.getFirst().getSizeBytes() <= MAX_SHARED_DICTIONARY_BYTES) {
      // Evaluators and hash tables cache their results by dictionary instance.
      memory.reserve(dictionaries.getFirst().getSizeBytes());
      return new DictionaryVector(
          copyArrays(
              vectors,
              memory.grow(new int[0], size),
              vector -> ((DictionaryVector) vector).codes()),
          (BytesVector) dictionaries.getFirst(),
          size);
    }
    if (entryCount >= size) {
      return concatenateBytes(vectors, size, memory);
    }
    int[] codes = memory.grow(new int[0], size);
    int offset = 0;
    for (ColumnVector vector : vectors) {
      if (vector instanceof DictionaryVector encoded) {
        int firstCode = requireNonNull(firstCodes.get(encoded.dictionary()));
        for (int position = 0; position < vector.size(); position++) {
          int code = encoded.codes()[position];
          codes[offset++] = code < 0 ? -1 : firstCode + code;
        }
      } else {
        int firstCode = requireNonNull(firstCodes.get(vector));
        for (int position = 0; position < vector.size(); position++) {
          codes[offset++] = vector.isNull(position) ? -1 : firstCode + position;
        }
      }
    }
    BytesVector entries = concatenateBytes(dictionaries, (int) entryCount, memory);
    return new DictionaryVector(
        codes, new BytesVector(entries.bytes(), entries.offsets(), null, entries.size()), size);
  }

  private static BytesVector concatenateBytes(
      List<ColumnVector> vectors, int size, MemoryAccount memory) {
    byte[] bytes =
        memory.grow(new byte[0], vectors.stream().mapToLong(VectorConcatenation::countBytes).sum());
    int[] offsets = memory.grow(new int[0], size + 1L);
    int offset = 0;
    for (ColumnVector vector : vectors) {
      BytesVector flat = Vectors.flatten(vector);
      System.arraycopy(
          flat.bytes(), flat.offsets()[0], bytes, offsets[offset], (int) countBytes(flat));
      offset = appendOffsets(flat.offsets(), flat.size(), offsets, offset);
    }
    return new BytesVector(bytes, offsets, concatenateNulls(vectors, size, memory), size);
  }

  /** Returns the total length of the values of a VARCHAR or BYTEA vector. */
  public static long countBytes(ColumnVector vector) {
    if (vector instanceof DictionaryVector(int[] codes, BytesVector dictionary, int size)) {
      long byteCount = 0;
      for (int position = 0; position < size; position++) {
        byteCount += codes[position] < 0 ? 0 : dictionary.getLength(codes[position]);
      }
      return byteCount;
    }
    int[] offsets = ((BytesVector) vector).offsets();
    return offsets[vector.size()] - offsets[0];
  }

  private static int appendOffsets(int[] source, int count, int[] target, int targetIndex) {
    int shift = target[targetIndex] - source[0];
    for (int index = 1; index <= count; index++) {
      target[targetIndex + index] = source[index] + shift;
    }
    return targetIndex + count;
  }

  private static MapVector concatenateMaps(
      List<ColumnVector> vectors, int size, MemoryAccount memory) {
    int[] offsets = memory.grow(new int[0], size + 1L);
    List<ColumnVector> keys = new ArrayList<>();
    List<ColumnVector> values = new ArrayList<>();
    int offset = 0;
    for (ColumnVector vector : vectors) {
      MapVector maps = (MapVector) vector;
      int entryCount = maps.offsets()[maps.size()] - maps.offsets()[0];
      keys.add(Batches.slice(maps.keys(), maps.offsets()[0], entryCount));
      values.add(Batches.slice(maps.values(), maps.offsets()[0], entryCount));
      offset = appendOffsets(maps.offsets(), maps.size(), offsets, offset);
    }
    return new MapVector(
        offsets,
        concatenate(DataType.VARCHAR, keys, memory),
        concatenate(DataType.VARCHAR, values, memory),
        concatenateNulls(vectors, size, memory),
        size);
  }
}
