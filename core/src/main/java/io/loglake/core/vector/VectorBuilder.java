package io.loglake.core.vector;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends values of one type and builds a vector that shares its arrays. Not thread-safe. */
public final class VectorBuilder {
  private final DataType type;
  private boolean[] nulls = new boolean[0];
  private long[] longs = new long[0];
  private double[] doubles = new double[0];
  private @Nullable Object[] objects = new Object[0];
  private int[] offsets = new int[1];
  private byte[] bytes = new byte[0];
  private final List<VectorBuilder> entryBuilders;
  private boolean hasNull;
  private int size;

  public VectorBuilder(DataType type) {
    this.type = type;
    entryBuilders =
        type.kind() == TypeKind.MAP
            ? List.of(new VectorBuilder(DataType.VARCHAR), new VectorBuilder(DataType.VARCHAR))
            : List.of();
  }

  public int size() {
    return size;
  }

  public void appendNull() {
    ensureCapacity();
    hasNull = true;
    nulls[size++] = true;
    if (offsets.length > 1) {
      offsets[size] = offsets[size - 1];
    }
  }

  public void appendLong(long value) {
    ensureCapacity();
    longs[size++] = value;
  }

  public void appendDouble(double value) {
    ensureCapacity();
    doubles[size++] = value;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    ensureCapacity();
    int start = offsets[size];
    int end = Math.addExact(start, length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    System.arraycopy(source, offset, bytes, start, length);
    offsets[++size] = end;
  }

  /** Appends a boxed value as {@link Vectors} defines it. */
  public void appendValue(@Nullable Object value) {
    switch (value) {
      case null -> appendNull();
      case Long number -> appendLong(number);
      case Double number -> appendDouble(number);
      case String text -> appendValue(text.getBytes(StandardCharsets.UTF_8));
      case byte[] binary -> appendBytes(binary, 0, binary.length);
      case Map<?, ?> map -> {
        map.keySet().forEach(entryBuilders.get(0)::appendValue);
        map.values().forEach(entryBuilders.get(1)::appendValue);
        finishMap();
      }
      default -> {
        ensureCapacity();
        objects[size++] = value;
      }
    }
  }

  /** Appends the value at {@code position} of a vector of the same type. */
  public void appendFrom(ColumnVector vector, int position) {
    if (vector.isNull(position)) {
      appendNull();
      return;
    }
    switch (vector) {
      case LongVector source -> appendLong(source.values()[position]);
      case DoubleVector source -> appendDouble(source.values()[position]);
      case BytesVector source ->
          appendBytes(source.bytes(), source.offsets()[position], source.getLength(position));
      case DictionaryVector source -> appendFrom(source.dictionary(), source.codes()[position]);
      case ObjectVector source -> appendValue(source.values()[position]);
      case MapVector source -> {
        for (int entry = source.offsets()[position];
            entry < source.offsets()[position + 1];
            entry++) {
          entryBuilders.get(0).appendFrom(source.keys(), entry);
          entryBuilders.get(1).appendFrom(source.values(), entry);
        }
        finishMap();
      }
    }
  }

  public ColumnVector build() {
    boolean[] nullFlags = hasNull ? nulls : null;
    return switch (type.kind()) {
      case DOUBLE -> new DoubleVector(doubles, nullFlags, size);
      case VARCHAR, BINARY -> new BytesVector(bytes, offsets, nullFlags, size);
      case NUMERIC, INTERVAL, ARRAY -> new ObjectVector(objects, size);
      case MAP ->
          new MapVector(
              offsets, entryBuilders.get(0).build(), entryBuilders.get(1).build(), nullFlags, size);
      default -> new LongVector(longs, nullFlags, size);
    };
  }

  private void finishMap() {
    ensureCapacity();
    offsets[++size] = entryBuilders.get(0).size;
  }

  private void ensureCapacity() {
    if (size < nulls.length) {
      return;
    }
    int capacity = Math.max(16, 2 * size);
    nulls = Arrays.copyOf(nulls, capacity);
    switch (type.kind()) {
      case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
      case VARCHAR, BINARY, MAP -> offsets = Arrays.copyOf(offsets, capacity + 1);
      case NUMERIC, INTERVAL, ARRAY -> objects = Arrays.copyOf(objects, capacity);
      default -> longs = Arrays.copyOf(longs, capacity);
    }
  }
}
