package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Encodes one column of a table in the layout that suits each segment's values. Thread-safe. */
public final class ColumnCodec {
  /** The layouts, in the first header field of a block. */
  static final int FIXED = 0;

  static final int TEXT = 1;
  static final int MAP = 2;

  private final DataType type;
  private final ValueDictionary dictionary;
  private final ValueDictionary mapKeyDictionary;

  public ColumnCodec(DataType type, boolean usesDictionary, DictionaryBudget budget) {
    this.type = type;
    dictionary = new ValueDictionary(type.kind() == TypeKind.MAP ? DataType.VARCHAR : type, budget);
    mapKeyDictionary = new ValueDictionary(DataType.VARCHAR, budget);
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
   * Encodes the values at the positions of {@code rows} in the concatenation of {@code parts}.
   *
   * @param rowCount the total size of {@code parts}, each of which is valid until the next is read
   */
  public Block encodeColumn(Iterable<ColumnVector> parts, int rowCount, RowMapping rows) {
    char[] codes =
        type.kind() == TypeKind.MAP
            ? null
            : DictionaryEncoder.encodeParts(parts, rowCount, dictionary);
    if (codes != null) {
      return CodeColumnEncoder.encodeCodes(codes, rows);
    }
    if (type.isLongBacked() || type.kind() == TypeKind.DOUBLE) {
      return NumberColumnEncoder.encodeNumbers(parts, rowCount, rows);
    }
    return type.kind() == TypeKind.MAP
        ? VariableColumnEncoder.encodeMaps(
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
    return encodeColumn(List.of(values), values.size(), RowMapping.ofSingleRows(positions));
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
}
