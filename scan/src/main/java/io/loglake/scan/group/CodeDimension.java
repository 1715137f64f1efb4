package io.loglake.scan.group;

import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.VectorParts;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.RunIndex;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column that is expected to have codes, which serve as its ids. From the first segment without
 * codes on, the values that had no code until then get the ids from {@link #codeLimit} on.
 */
final class CodeDimension extends GroupDimension {
  private final ValueDictionary dictionary;
  private final HashedValues values;

  /** The id of each of {@link #values}. */
  private int[] idByValue = new int[0];

  private int codeLimit = Integer.MAX_VALUE;
  private boolean readsCodes;

  CodeDimension(ExpressionReader expression, ValueDictionary dictionary, MemoryAccount memory) {
    super(expression, memory);
    this.dictionary = dictionary;
    values = new HashedValues(List.of(expression.getType()), memory);
  }

  @Override
  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    super.bind(ordinals, reader);
    readsCodes =
        expression.getFirstInput().getFixedColumn() instanceof FixedColumn fixed
            && fixed.isCoded()
            && dictionary.getCodeLimit() <= codeLimit;
    if (!readsCodes) {
      codeLimit = Math.min(codeLimit, dictionary.getCodeLimit());
    }
  }

  @Override
  int getIdLimit() {
    return NOT_DENSE;
  }

  @Override
  void findIds(RangeBatch batch, int[] target) {
    if (readsCodes) {
      expression.getFirstInput().readStored(batch, target);
      return;
    }
    int knownCount = values.getCount();
    int[] indexes = values.insertRows(List.of(expression.readValues(batch)), batch.count);
    assignIds(
        Batches.createRange(knownCount, values.getCount() - knownCount),
        indexes,
        batch.count,
        target);
  }

  /** Gives the {@code newValues} their ids, and writes those of {@code indexes[0..count)}. */
  private void assignIds(int[] newValues, int[] indexes, int count, int[] target) {
    System.arraycopy(indexes, 0, target, 0, count);
    idByValue = memory.grow(idByValue, values.getCount());
    for (int value : newValues) {
      idByValue[value] = Math.addExact(codeLimit, value);
    }
    if (newValues.length > 0) {
      ColumnVector vector = values.getRows(newValues).getFirst();
      Set<@Nullable Object> candidates = new HashSet<>();
      for (int position = 0; position < newValues.length; position++) {
        candidates.add(Vectors.getValue(vector, expression.getType(), position));
      }
      int[] codes =
          Arrays.stream(dictionary.findCodes(candidates))
              .filter(code -> code < codeLimit)
              .toArray();
      int[] codedValues =
          values.insertRows(
              List.of(dictionary.decodeCodes(codes.clone(), codes.length)), codes.length);
      for (int index = 0; index < codes.length; index++) {
        idByValue[codedValues[index]] = codes[index];
      }
    }
    for (int index = 0; index < count; index++) {
      target[index] = idByValue[target[index]];
    }
  }

  /** Returns the ids of all values of the bound segment, or none if only its rows can tell. */
  int[] listIds(SegmentReader reader) {
    return readsCodes && dictionary.isSmall()
        ? new RunIndex(reader, expression.getColumns().getFirst().fieldId()).listCodes()
        : new int[0];
  }

  @Override
  ColumnVector decodeIds(int[] valueIds) {
    if (values.getCount() == 0) {
      return dictionary.decodeCodes(valueIds, valueIds.length);
    }
    int[] codes = Arrays.stream(valueIds).filter(id -> id < codeLimit).toArray();
    int[] others =
        Arrays.stream(valueIds).filter(id -> id >= codeLimit).map(id -> id - codeLimit).toArray();
    for (int index = 0, code = 0, other = codes.length; index < valueIds.length; index++) {
      valueIds[index] = valueIds[index] < codeLimit ? code++ : other++;
    }
    return VectorParts.gather(
        expression.getType(),
        List.of(dictionary.decodeCodes(codes, codes.length), values.getRows(others).getFirst()),
        valueIds);
  }
}
