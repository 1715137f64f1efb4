package io.loglake.format;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The values of {@code vector} from {@code start} (inclusive) to {@code end} (exclusive). */
public record VectorSlice(ColumnVector vector, int start, int end) {
  private static final long MAX_SHORT_TEXT_BYTES = 32;

  public static VectorSlice of(ColumnVector vector) {
    return new VectorSlice(vector, 0, vector.size());
  }

  int size() {
    return end - start;
  }

  /**
   * Returns the rows of {@code batch} from {@code start} (inclusive) to {@code end} (exclusive).
   */
  public static Batch sliceBatch(Batch batch, int start, int end) {
    return new Batch(
        batch.columns().stream()
            .map(column -> concatenate(List.of(new VectorSlice(column, start, end))))
            .toList(),
        end - start);
  }

  /**
   * Estimates the size of the values of {@code batches} without dictionaries, spare capacity and
   * NULL flags.
   */
  public static long estimateFlatBytes(List<Batch> batches) {
    return batches.stream()
        .flatMap(batch -> batch.columns().stream())
        .mapToLong(VectorSlice::estimateFlatBytes)
        .sum();
  }

  static long estimateFlatBytes(ColumnVector vector) {
    long size = vector.size();
    return switch (vector) {
      case BytesVector text ->
          Integer.BYTES * size + text.offsets()[text.size()] - text.offsets()[0];
      case DictionaryVector encoded -> Integer.BYTES * size + of(encoded).countTextBytes();
      case MapVector maps ->
          Integer.BYTES * size + estimateFlatBytes(maps.keys()) + estimateFlatBytes(maps.values());
      default -> Long.BYTES * size;
    };
  }

  /** Returns the decoded size of the text in this slice. */
  public long countTextBytes() {
    return switch (vector) {
      case BytesVector text -> text.offsets()[end] - text.offsets()[start];
      case DictionaryVector encoded -> {
        long byteCount = 0;
        for (int position = start; position < end; position++) {
          int code = encoded.codes()[position];
          byteCount += code < 0 ? 0 : encoded.dictionary().getLength(code);
        }
        yield byteCount;
      }
      case MapVector _ ->
          sliceEntries(MapVector::keys).countTextBytes()
              + sliceEntries(MapVector::values).countTextBytes();
      default -> 0;
    };
  }

  /**
   * As {@link #concatenate}, but a mix of flat and dictionary-encoded text stays encoded unless its
   * values are short, because decoding copies an entry once for each use.
   */
  static ColumnVector concatenateCompactly(List<VectorSlice> slices) {
    return concatenate(
        slices.stream().anyMatch(VectorSlice::hasLongEntries)
            ? slices.stream().map(VectorSlice::encode).toList()
            : slices);
  }

  /** Returns whether decoding this slice would multiply its size. */
  boolean hasLongEntries() {
    return vector instanceof DictionaryVector && countTextBytes() > MAX_SHORT_TEXT_BYTES * size();
  }

  private VectorSlice encode() {
    if (vector instanceof DictionaryVector) {
      return this;
    }
    BytesVector text = (BytesVector) concatenate(List.of(this));
    int[] codes = new int[size()];
    Arrays.setAll(codes, position -> text.isNull(position) ? -1 : position);
    return of(
        new DictionaryVector(
            codes, new BytesVector(text.bytes(), text.offsets(), null, size()), size()));
  }

  /** Returns the column at {@code columnIndex} of all {@code batches} as one vector. */
  public static ColumnVector concatenateColumn(List<Batch> batches, int columnIndex) {
    return concatenate(listColumn(batches, columnIndex));
  }

  static List<VectorSlice> listColumn(List<Batch> batches, int columnIndex) {
    return batches.stream()
        .map(batch -> new VectorSlice(batch.getColumn(columnIndex), 0, batch.rowCount()))
        .toList();
  }

  /**
   * Joins one or more slices of one stored type. Text stays dictionary-encoded if all slices are.
   */
  public static ColumnVector concatenate(List<VectorSlice> slices) {
    VectorSlice first = slices.getFirst();
    int size = slices.stream().mapToInt(VectorSlice::size).reduce(0, Math::addExact);
    if (slices.size() == 1 && size == first.vector.size()) {
      return first.vector;
    }
    return switch (first.vector) {
      case LongVector _ ->
          new LongVector(
              copyArrays(slices, vector -> ((LongVector) vector).values(), new long[size]),
              concatenateNulls(slices, size),
              size);
      case DoubleVector _ ->
          new DoubleVector(
              copyArrays(slices, vector -> ((DoubleVector) vector).values(), new double[size]),
              concatenateNulls(slices, size),
              size);
      case BytesVector _, DictionaryVector _ ->
          slices.stream().allMatch(slice -> slice.vector instanceof DictionaryVector)
              ? concatenateCodes(slices, size)
              : concatenateBytes(slices.stream().map(VectorSlice::flatten).toList(), size);
      case MapVector _ ->
          new MapVector(
              concatenateOffsets(slices, vector -> ((MapVector) vector).offsets(), size),
              concatenate(
                  slices.stream().map(slice -> slice.sliceEntries(MapVector::keys)).toList()),
              concatenate(
                  slices.stream().map(slice -> slice.sliceEntries(MapVector::values)).toList()),
              concatenateNulls(slices, size),
              size);
      case ObjectVector _ ->
          throw new IllegalArgumentException("ObjectVector is not a stored type");
    };
  }

  /**
   * Returns the values of {@code vector} without any dictionary that is larger than their text. A
   * few rows would otherwise retain the whole dictionary of their file.
   */
  public static ColumnVector trimDictionaries(ColumnVector vector) {
    if (vector instanceof MapVector maps) {
      return new MapVector(
          maps.offsets(),
          trimDictionaries(maps.keys()),
          trimDictionaries(maps.values()),
          maps.nulls(),
          maps.size());
    }
    if (!(vector instanceof DictionaryVector encoded)
        || encoded.dictionary().getSizeBytes() <= estimateFlatBytes(vector)) {
      return vector;
    }
    int[] codes = Arrays.copyOf(encoded.codes(), encoded.size());
    int[] usedCodes = Arrays.stream(codes).filter(code -> code >= 0).sorted().distinct().toArray();
    Arrays.setAll(codes, row -> codes[row] < 0 ? -1 : Arrays.binarySearch(usedCodes, codes[row]));
    BytesVector entries = encoded.dictionary().gather(usedCodes, usedCodes.length);
    return new DictionaryVector(
        codes,
        new BytesVector(entries.bytes(), entries.offsets(), null, entries.size()),
        codes.length);
  }

  /** Returns the keys or the values of a slice of a map vector. */
  VectorSlice sliceEntries(Function<MapVector, ColumnVector> child) {
    MapVector maps = (MapVector) vector;
    return new VectorSlice(child.apply(maps), maps.offsets()[start], maps.offsets()[end]);
  }

  private VectorSlice flatten() {
    return vector instanceof DictionaryVector encoded
        ? of(encoded.dictionary().gather(Arrays.copyOfRange(encoded.codes(), start, end), size()))
        : this;
  }

  /** Returns the values of a LongVector, or the bits of those of a DoubleVector. */
  static long[] getBits(ColumnVector vector) {
    return vector instanceof LongVector longs
        ? longs.values()
        : Arrays.stream(((DoubleVector) vector).values(), 0, vector.size())
            .mapToLong(Double::doubleToRawLongBits)
            .toArray();
  }

  static boolean @Nullable [] getNulls(ColumnVector vector) {
    return switch (vector) {
      case LongVector longs -> longs.nulls();
      case DoubleVector doubles -> doubles.nulls();
      case BytesVector bytes -> bytes.nulls();
      case MapVector maps -> maps.nulls();
      default ->
          throw new IllegalArgumentException(
              "Vector has no NULL flags: " + vector.getClass().getSimpleName());
    };
  }

  private static <T> T copyArrays(
      List<VectorSlice> slices, Function<ColumnVector, T> array, T target) {
    int position = 0;
    for (VectorSlice slice : slices) {
      System.arraycopy(array.apply(slice.vector), slice.start, target, position, slice.size());
      position += slice.size();
    }
    return target;
  }

  private static boolean @Nullable [] concatenateNulls(List<VectorSlice> slices, int size) {
    boolean[] result = null;
    int position = 0;
    for (VectorSlice slice : slices) {
      boolean[] nulls = getNulls(slice.vector);
      if (nulls != null) {
        result = result == null ? new boolean[size] : result;
        System.arraycopy(nulls, slice.start, result, position, slice.size());
      }
      position += slice.size();
    }
    return result;
  }

  private static int[] concatenateOffsets(
      List<VectorSlice> slices, Function<ColumnVector, int[]> array, int size) {
    int[] result = new int[size + 1];
    int position = 0;
    for (VectorSlice slice : slices) {
      int[] offsets = array.apply(slice.vector);
      int shift =
          Math.addExact(result[position], offsets[slice.end] - offsets[slice.start])
              - offsets[slice.end];
      for (int index = 1; index <= slice.size(); index++) {
        result[position + index] = offsets[slice.start + index] + shift;
      }
      position += slice.size();
    }
    return result;
  }

  private static BytesVector concatenateBytes(List<VectorSlice> slices, int size) {
    int[] offsets = concatenateOffsets(slices, vector -> ((BytesVector) vector).offsets(), size);
    byte[] bytes = new byte[offsets[size]];
    int position = 0;
    for (VectorSlice slice : slices) {
      BytesVector source = (BytesVector) slice.vector;
      System.arraycopy(
          source.bytes(),
          source.offsets()[slice.start],
          bytes,
          offsets[position],
          offsets[position + slice.size()] - offsets[position]);
      position += slice.size();
    }
    return new BytesVector(bytes, offsets, concatenateNulls(slices, size), size);
  }

  private static DictionaryVector concatenateCodes(List<VectorSlice> slices, int size) {
    int[] codes = copyArrays(slices, vector -> ((DictionaryVector) vector).codes(), new int[size]);
    IdentityHashMap<BytesVector, Integer> firstCodes = new IdentityHashMap<>();
    List<VectorSlice> dictionaries = new ArrayList<>();
    int entryCount = 0;
    int position = 0;
    for (VectorSlice slice : slices) {
      BytesVector dictionary = ((DictionaryVector) slice.vector).dictionary();
      int firstCode = firstCodes.getOrDefault(dictionary, entryCount);
      if (firstCodes.putIfAbsent(dictionary, firstCode) == null) {
        dictionaries.add(of(dictionary));
        entryCount += dictionary.size();
      }
      for (int index = position; firstCode > 0 && index < position + slice.size(); index++) {
        codes[index] += codes[index] < 0 ? 0 : firstCode;
      }
      position += slice.size();
    }
    return new DictionaryVector(codes, (BytesVector) concatenate(dictionaries), size);
  }
}
