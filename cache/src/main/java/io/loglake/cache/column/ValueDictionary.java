package io.loglake.cache.column;

import com.google.common.hash.Hashing;
import io.loglake.cache.KeyOrder;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns 16-bit codes to the values of one column, shared by all segments of a table on this node,
 * so a kernel evaluates a predicate once per value and indexes its groups by code. Code 0 is NULL.
 * Codes never change. A dictionary that overflows, or for which the {@link DictionaryBudget} has no
 * capacity, stays readable and accepts nothing more. Thread-safe.
 */
public final class ValueDictionary {
  public static final int NULL_CODE = 0;

  private static final int MAX_CODE = 0xffff;
  private static final int MAX_TEXT_BYTES = 4 << 20;
  private static final int MIN_CAPACITY = 16;
  private static final int SLOTS_PER_VALUE = 4;

  /** A number or an offset, a NULL flag and the slots. */
  private static final int BYTES_PER_VALUE = Long.BYTES + 1 + SLOTS_PER_VALUE * Character.BYTES;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Object id = new Object();
  private final DictionaryBudget budget;
  private final VectorBuilder builder;
  private volatile Table table;
  private volatile boolean isFull;
  private long reservedBytes;

  /**
   * The values and a hash table of their codes with linear probing. Later tables fill more of the
   * same arrays, so a reader without the lock ignores codes above the size of {@code values}.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Table(ColumnVector values, char[] slots) {}

  ValueDictionary(DataType type, DictionaryBudget budget) {
    this.budget = budget;
    builder = new VectorBuilder(type);
    table = new Table(builder.build(), new char[SLOTS_PER_VALUE]);
    isFull =
        switch (type.kind()) {
          case BOOLEAN, INTEGER, BIGINT, DATE, VARCHAR -> false;
          default -> true;
        };
  }

  /** Returns the values so far; code {@code c} is at position {@code c - 1}. */
  public ColumnVector getValues() {
    return table.values;
  }

  /** Returns one more than the largest code so far. */
  public int getCodeLimit() {
    return table.values.size() + 1;
  }

  /** Returns whether segments that are loaded from now on store this column without codes. */
  public boolean isFull() {
    return isFull;
  }

  /** Returns the codes of those of the boxed {@code candidates} that have one; null is NULL. */
  public synchronized int[] findCodes(Set<@Nullable Object> candidates) {
    IntArrayList codes = new IntArrayList();
    for (Object candidate : candidates) {
      int code =
          switch (candidate) {
            case String text when table.values instanceof BytesVector ->
                findCode(DataType.VARCHAR, text);
            case Long number when table.values instanceof LongVector ->
                findCode(DataType.BIGINT, number);
            case null, default -> NULL_CODE;
          };
      if (candidate == null || code != NULL_CODE) {
        codes.add(code);
      }
    }
    return codes.toIntArray();
  }

  /** Returns the values of {@code codes[0..count)}. Overwrites {@code codes}. */
  public ColumnVector decodeCodes(int[] codes, int count) {
    for (int index = 0; index < count; index++) {
      codes[index]--;
    }
    ColumnVector values = getValues();
    return values instanceof BytesVector text
        ? new DictionaryVector(codes, text, count)
        : values.gather(codes, count);
  }

  /** Accepts no more values, and returns the memory to the budget. */
  public synchronized void close() {
    isFull = true;
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /**
   * Writes the codes of {@code numbers} to {@code target} from {@code start}, and returns whether
   * all fit. Only a new value takes the lock.
   */
  boolean encodeNumbers(LongVector numbers, char[] target, int start) {
    int position = 0;
    while ((position = copyKnownCodes(table, numbers, position, target, start)) < numbers.size()) {
      target[start + position] = (char) addValue(numbers, position);
      if (target[start + position++] == NULL_CODE) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the code of a value, other than NULL, of a vector of numbers or flat text, or {@link
   * #NULL_CODE} if it does not fit.
   */
  synchronized int addValue(ColumnVector source, int position) {
    char[] slots = table.slots;
    int slot = findSlot(table, source, position);
    if (slots[slot] != NULL_CODE) {
      return slots[slot];
    }
    if (isFull || !tryReserve(source, position)) {
      isFull = true;
      return NULL_CODE;
    }
    builder.appendFrom(source, position);
    int code = builder.size();
    slots[slot] = (char) code;
    table =
        code * SLOTS_PER_VALUE > slots.length
            ? createTable(builder.build(), 2 * slots.length)
            : new Table(builder.build(), slots);
    return code;
  }

  /**
   * Returns {@link DictionaryBudget#getEntryCodes}, or null if each code is the position plus 1.
   */
  @SuppressWarnings("ReferenceEquality")
  char @Nullable [] getEntryCodes(BytesVector entries) {
    boolean isOwnVector =
        getValues() instanceof BytesVector own && own.offsets() == entries.offsets();
    return isOwnVector ? null : budget.getEntryCodes(id, entries);
  }

  void markFull() {
    isFull = true;
  }

  /** Reserves the arrays that one more value needs; they grow by doubling. */
  private boolean tryReserve(ColumnVector source, int position) {
    int size = builder.size();
    long sizeBytes = BYTES_PER_VALUE * Math.max(MIN_CAPACITY, 2L * Integer.highestOneBit(size));
    if (table.values instanceof BytesVector text) {
      long end = (long) text.offsets()[size] + ((BytesVector) source).getLength(position);
      if (end > MAX_TEXT_BYTES) {
        return false;
      }
      int capacity = text.bytes().length;
      sizeBytes += end <= capacity ? capacity : Math.max(end, 2L * capacity);
    }
    if (size == MAX_CODE
        || (sizeBytes != reservedBytes && !budget.tryReserve(reservedBytes, sizeBytes))) {
      return false;
    }
    reservedBytes = sizeBytes;
    return true;
  }

  /** Returns the first position from {@code from} whose value {@code known} lacks, or the size. */
  private static int copyKnownCodes(
      Table known, LongVector numbers, int from, char[] target, int start) {
    long[] values = numbers.values();
    boolean[] nulls = numbers.nulls();
    long[] keys = ((LongVector) known.values).values();
    char[] slots = known.slots;
    int keyCount = known.values.size();
    for (int position = from; position < numbers.size(); position++) {
      if (nulls != null && nulls[position]) {
        continue;
      }
      long value = values[position];
      int slot = computeSlot(value, slots);
      int code = slots[slot];
      while (true) {
        if (code == NULL_CODE || code > keyCount) {
          return position;
        }
        if (keys[code - 1] == value) {
          break;
        }
        slot = (slot + 1) & (slots.length - 1);
        code = slots[slot];
      }
      target[start + position] = (char) code;
    }
    return numbers.size();
  }

  private static Table createTable(ColumnVector values, int slotCount) {
    Table created = new Table(values, new char[slotCount]);
    for (int position = 0; position < values.size(); position++) {
      created.slots[findSlot(created, values, position)] = (char) (position + 1);
    }
    return created;
  }

  /** Returns the slot that has the code of a value, or the empty slot for it. */
  private static int findSlot(Table known, ColumnVector source, int position) {
    char[] slots = known.slots;
    int slot =
        computeSlot(
            source instanceof BytesVector text
                ? Hashing.farmHashFingerprint64()
                    .hashBytes(text.bytes(), text.offsets()[position], text.getLength(position))
                    .asLong()
                : ((LongVector) source).values()[position],
            slots);
    while (slots[slot] != NULL_CODE
        && KeyOrder.compareKeys(known.values, slots[slot] - 1, source, position) != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static int computeSlot(long hash, char[] slots) {
    return (int) (hash * HASH_MULTIPLIER >>> Long.numberOfLeadingZeros(slots.length - 1));
  }

  private int findCode(DataType type, Object value) {
    return table.slots[findSlot(table, Vectors.createVector(type, List.of(value)), 0)];
  }
}
