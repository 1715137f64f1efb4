package io.loglake.engine.expression;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.DictionaryCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A test of one text value that cannot fail and is NULL only for NULL. It is evaluated for all
 * entries of a small dictionary at once, after which a row costs one table lookup.
 */
final class DictionaryTestNode implements ExpressionNode {
  /** Bounds the table of results, which no memory account counts. */
  private static final int MAX_ENTRY_COUNT = 1023;

  private static final int MAX_ENTRIES_PER_ROW = 4;

  private final ExpressionNode source;

  /** The test, which reads column 0. */
  private final ExpressionNode test;

  /** The same test for any other input. */
  private final ExpressionNode fallback;

  private @Nullable BytesVector dictionary;

  /** 1 or 0 for each {@link DictionaryCache#toSlot slot} of {@link #dictionary}. */
  private byte[] results = new byte[0];

  DictionaryTestNode(ExpressionNode source, ExpressionNode test) {
    this.source = source;
    this.test = test;
    fallback = new DictionaryNode(rows -> rows.getColumn(0), test, DataType.BOOLEAN);
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    ColumnVector input = source.evaluateRows(rows);
    return input instanceof DictionaryVector encoded && tryTestEntries(encoded)
        ? gatherResults(encoded.codes(), results, rows.count())
        : fallback.evaluate(new Batch(List.of(input), rows.count()));
  }

  @Override
  public int selectTrue(SelectionVector rows, int[] indexes) {
    ColumnVector input = source.evaluateRows(rows);
    return input instanceof DictionaryVector encoded && tryTestEntries(encoded)
        ? selectMatches(encoded.codes(), results, rows.count(), indexes)
        : fallback.selectRows(new Batch(List.of(input), rows.count()), indexes);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean tryTestEntries(DictionaryVector encoded) {
    BytesVector entries = encoded.dictionary();
    if (entries != dictionary
        && entries.size() > 0
        && entries.size()
            <= Math.min(MAX_ENTRY_COUNT, (long) MAX_ENTRIES_PER_ROW * encoded.size())) {
      long[] values =
          ((LongVector) test.evaluate(new Batch(List.of(entries), entries.size()))).values();
      results = new byte[entries.size() + 1];
      for (int code = 0; code < entries.size(); code++) {
        results[DictionaryCache.toSlot(code)] = (byte) values[code];
      }
      dictionary = entries;
    }
    return entries == dictionary;
  }

  private static LongVector gatherResults(int[] codes, byte[] results, int count) {
    long[] values = new long[count];
    int signBits = 0;
    for (int row = 0; row < count; row++) {
      signBits |= codes[row];
      values[row] = results[DictionaryCache.toSlot(codes[row])];
    }
    boolean[] nulls = signBits < 0 ? new boolean[count] : null;
    for (int row = 0; nulls != null && row < count; row++) {
      nulls[row] = codes[row] >>> 31 != 0;
    }
    return new LongVector(values, nulls, count);
  }

  private static int selectMatches(int[] codes, byte[] results, int count, int[] indexes) {
    int matchCount = 0;
    for (int row = 0; row < count; row++) {
      indexes[matchCount] = row;
      matchCount += results[DictionaryCache.toSlot(codes[row])];
    }
    return matchCount;
  }
}
