package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense group ids, in order of first appearance, to rows of key columns. NULL equals NULL.
 * Once insertion has ended, several threads may each use their own {@link Finder}.
 */
public final class GroupTable {
  private final List<KeyCodec> codecs;
  private final TupleTable tuples;
  private final Map<Integer, KeyVariants> variantsByColumn = new HashMap<>();

  /** Whether the only key's codes are the group ids, which makes {@code tuples} unnecessary. */
  private final boolean usesCodesAsIds;

  private final Finder inserter;
  private final MemoryAccount memory;
  private @Nullable DirectIndex directIndex;

  /** Without key columns there is exactly one group. */
  public GroupTable(List<DataType> keyTypes, MemoryAccount memory) {
    this.memory = memory;
    codecs = keyTypes.stream().map(type -> KeyCodec.create(type, memory)).toList();
    tuples = new TupleTable(codecs.size(), memory);
    usesCodesAsIds = codecs.size() == 1 && codecs.getFirst().getDenseCodeCount() >= 0;
    inserter = new Finder(true);
    for (int column = 0; !usesCodesAsIds && column < codecs.size(); column++) {
      DataType type = keyTypes.get(column);
      if (ValueOrder.hasEqualVariants(type)) {
        variantsByColumn.put(column, new KeyVariants(codecs.get(column), type, memory));
      }
    }
  }

  public int getGroupCount() {
    return codecs.isEmpty()
        ? 1
        : usesCodesAsIds ? codecs.getFirst().getDenseCodeCount() : tuples.size;
  }

  /**
   * Returns the group id of each row, adding groups as needed. The next call overwrites the array.
   */
  public int[] insertRows(Batch keys) {
    int firstGroup = getGroupCount();
    int[] groups = inserter.findGroups(keys);
    variantsByColumn.forEach(
        (column, variants) ->
            variants.addGroups(
                keys.getColumn(column),
                inserter.codes[column],
                groups,
                keys.rowCount(),
                firstGroup));
    return groups;
  }

  /**
   * Returns the group ids of all rows of a batch of any size, in an array that {@code memory}
   * accounts for.
   */
  public int[] insertAllRows(Batch keys, MemoryAccount memory) {
    int[] groups = memory.grow(new int[0], keys.rowCount());
    for (int start = 0; start < groups.length; start += Batches.MAX_ROW_COUNT) {
      memory.getContext().checkCanceled();
      int count = Math.min(Batches.MAX_ROW_COUNT, groups.length - start);
      System.arraycopy(insertRows(Batches.slice(keys, start, count)), 0, groups, start, count);
    }
    return groups;
  }

  /**
   * Returns whether the last insertion had neither small key ranges nor runs of equal keys to
   * exploit.
   */
  public boolean hashesEveryRow() {
    return inserter.hashesEveryRow;
  }

  /**
   * Avoids rehashing on the way to {@code groupCount} groups, as far as the slots fit the CPU
   * cache.
   */
  public void reserveSlots(int groupCount) {
    tuples.reserveSlots(usesCodesAsIds ? 0 : groupCount);
  }

  /** Returns the number of groups that are found through the hash table. */
  public int getHashedGroupCount() {
    return getGroupCount() - (directIndex == null ? 0 : directIndex.getIndexedCount());
  }

  /**
   * Lets an array of at most {@code maxBytes} replace hashing for the range of the keys so far,
   * after enough further rows. Returns false if no array fits, or if it is already in use.
   */
  public boolean prepareDirectIndex(long maxBytes) {
    if (directIndex == null && codecs.size() == 1 && !usesCodesAsIds) {
      directIndex = DirectIndex.tryCreate(tuples, maxBytes);
    }
    return directIndex != null && !directIndex.isActive();
  }

  public Finder createFinder() {
    return new Finder(false);
  }

  /** Returns the key columns of the groups {@code start..start + count}. */
  public List<ColumnVector> getKeys(int start, int count) {
    int[] groups = new int[count];
    Arrays.setAll(groups, index -> start + index);
    return getKeys(groups);
  }

  /** Returns the key columns of {@code groups}. */
  public List<ColumnVector> getKeys(int[] groups) {
    List<ColumnVector> columns = new ArrayList<>();
    for (int column = 0; column < codecs.size(); column++) {
      long[] codes = new long[groups.length];
      for (int index = 0; index < groups.length; index++) {
        codes[index] = usesCodesAsIds ? groups[index] : tuples.getValue(groups[index], column);
      }
      KeyVariants variants = variantsByColumn.get(column);
      columns.add(
          variants == null
              ? codecs.get(column).decode(codes, groups.length)
              : variants.decodeGroups(groups, codes));
    }
    return columns;
  }

  /** The buffers and caches of one thread's lookups. */
  public final class Finder {
    private final boolean insertsAbsent;
    private final List<KeyCodec.Encoder> encoders;
    private final TupleCache rangeCache = new TupleCache(codecs.size());
    private final RunCompactor runCompactor = new RunCompactor(codecs.size());
    private final long[][] codes = new long[codecs.size()][];
    private long[][] buffers = new long[0][];
    private long[] hashes = new long[0];
    private int[] groups = new int[0];
    private boolean hashesEveryRow;

    private Finder(boolean insertsAbsent) {
      this.insertsAbsent = insertsAbsent;
      encoders = codecs.stream().map(codec -> codec.createEncoder(insertsAbsent)).toList();
    }

    /**
     * Returns the group id of each row, or -1 if it has none. The next call overwrites the array.
     */
    public int[] findGroups(Batch keys) {
      int count = keys.rowCount();
      if (groups.length < count) {
        groups = new int[count];
        buffers = new long[codecs.size()][count];
        hashes = new long[codecs.isEmpty() ? 0 : count];
      }
      if (count == 0 || codecs.isEmpty()) {
        return groups;
      }
      for (int column = 0; column < codes.length; column++) {
        codes[column] = encoders.get(column).encode(keys.getColumn(column), count, buffers[column]);
      }
      hashesEveryRow = false;
      if (usesCodesAsIds) {
        long[] ids = codes[0];
        for (int row = 0; row < count; row++) {
          groups[row] = (int) ids[row];
        }
      } else if (directIndex != null && directIndex.isActive()) {
        directIndex.findIds(codes, count, insertsAbsent, hashes, groups);
        hashesEveryRow = true;
      } else if (!rangeCache.tryFindIds(tuples, codes, count, insertsAbsent, groups)
          && !runCompactor.tryFindIds(tuples, codes, count, insertsAbsent, hashes, groups)) {
        tuples.findIds(codes, count, insertsAbsent, hashes, groups);
        hashesEveryRow = count >= RunCompactor.SAMPLE_ROW_COUNT;
        if (directIndex != null && insertsAbsent) {
          directIndex.recordHashedRows(count, memory);
        }
      }
      return groups;
    }
  }
}
