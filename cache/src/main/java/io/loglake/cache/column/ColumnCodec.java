package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Encodes one column of a table in the layout that suits each segment's values. Thread-safe. */
public final class ColumnCodec {
  /** The layouts, in the first header field of a block. */
  static final int FIXED = 0;

  static final int TEXT = 1;
  static final int MAP = 2;

  private final DataType type;
  private final ValueDictionary dictionary;
  private final ValueDictionary mapKeyDictionary = new ValueDictionary(DataType.VARCHAR);

  public ColumnCodec(DataType type, boolean usesDictionary) {
    this.type = type;
    dictionary = new ValueDictionary(type.kind() == TypeKind.MAP ? DataType.VARCHAR : type);
    if (!usesDictionary) {
      dictionary.markFull();
    }
  }

  /** Returns all dictionaries whose codes blocks of this column can hold. */
  public List<ValueDictionary> listDictionaries() {
    return List.of(dictionary, mapKeyDictionary);
  }

  public ValueDictionary getDictionary() {
    return dictionary;
  }

  /**
   * Encodes the values at {@code positions} of the concatenation of {@code parts}.
   *
   * @param rowCount the total size of {@code parts}, which may decode each part on access
   * @param runStarts the index in {@code positions} of each run, followed by their count
   */
  public Block encodeColumn(
      List<ColumnVector> parts, int rowCount, int[] positions, int[] runStarts) {
    if (type.kind() == TypeKind.MAP) {
      MapVector maps = (MapVector) VectorParts.gather(type, parts, positions);
      return VariableColumn.encodeMaps(maps, mapKeyDictionary, dictionary);
    }
    char[] codes = DictionaryEncoder.encodeParts(parts, rowCount, dictionary);
    if (codes != null) {
      return FixedColumn.encodeCodes(codes, positions, runStarts);
    }
    return switch (VectorParts.concatenate(type, parts, rowCount)
        .gather(positions, positions.length)) {
      case LongVector longs -> encodeNumbers(longs, runStarts);
      case DoubleVector doubles -> {
        long[] bits = new long[doubles.size()];
        Arrays.setAll(bits, row -> Double.doubleToRawLongBits(doubles.values()[row]));
        yield encodeNumbers(new LongVector(bits, doubles.nulls(), bits.length), runStarts);
      }
      case ColumnVector text -> VariableColumn.encodeText(Vectors.flatten(text));
    };
  }

  /**
   * Returns a view of a block of this codec.
   *
   * @param runStarts maps a run to its first row
   */
  public CachedColumn openColumn(Block block, IntUnaryOperator runStarts) {
    return switch ((int) block.getHeader(0)) {
      case FIXED -> new FixedColumn(block, type, dictionary);
      case TEXT -> ranges -> VariableColumn.readText(block, listRows(ranges, runStarts));
      default ->
          ranges ->
              VariableColumn.readMaps(
                  block, listRows(ranges, runStarts), mapKeyDictionary, dictionary);
    };
  }

  /** Encodes one value per run: the values at {@code positions} of {@code values}. */
  public Block encodeRunValues(ColumnVector values, int[] positions) {
    int[] rows = IntStream.rangeClosed(0, positions.length).toArray();
    return encodeColumn(
        List.of(values.gather(positions, positions.length)),
        positions.length,
        Arrays.copyOf(rows, positions.length),
        rows);
  }

  /** Returns a view of a block of {@link #encodeRunValues}. */
  public CachedColumn openRunValues(Block block) {
    if (block.getHeader(0) == FIXED) {
      return new FixedColumn(block, type, dictionary);
    }
    return ranges -> {
      int[] runs = new int[ranges.getCount()];
      int[] codes = new int[ranges.getRowCount()];
      Arrays.setAll(runs, ranges::getRun);
      BytesVector values = (BytesVector) VariableColumn.readText(block, runs);
      for (int range = 0, position = 0;
          range < runs.length;
          position += ranges.getLength(range++)) {
        Arrays.fill(
            codes, position, position + ranges.getLength(range), values.isNull(range) ? -1 : range);
      }
      return new DictionaryVector(
          codes,
          new BytesVector(values.bytes(), values.offsets(), null, runs.length),
          codes.length);
    };
  }

  /** Returns the row numbers of {@code ranges}. */
  public static int[] listRows(RowRanges ranges, IntUnaryOperator runStarts) {
    int[] rows = new int[ranges.getRowCount()];
    for (int range = 0, position = 0; position < rows.length; range++) {
      int row = runStarts.applyAsInt(ranges.getRun(range)) + ranges.getOffset(range);
      for (int end = position + ranges.getLength(range); position < end; position++) {
        rows[position] = row++;
      }
    }
    return rows;
  }

  /** Encodes integers without codes. Overwrites the values of {@code numbers}. */
  public static Block encodeNumbers(LongVector numbers, int[] runStarts) {
    long[] values = numbers.values();
    long min = Long.MAX_VALUE;
    for (int row = 0; row < values.length; row++) {
      min = numbers.isNull(row) ? min : Math.min(min, values[row]);
    }
    // The base stands for NULL, so it must not occur. Subtraction wraps around.
    long base = min - 1;
    if (min == Long.MIN_VALUE) {
      Set<Long> present =
          Arrays.stream(values)
              .filter(value -> value >= Long.MAX_VALUE - values.length)
              .boxed()
              .collect(Collectors.toSet());
      while (present.contains(base)) {
        base--;
      }
    }
    for (int row = 0; row < values.length; row++) {
      values[row] = numbers.isNull(row) ? 0 : values[row] - base;
    }
    return FixedColumn.encode(values, base, runStarts);
  }
}
