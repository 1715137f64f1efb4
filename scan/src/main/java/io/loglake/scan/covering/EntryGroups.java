package io.loglake.scan.covering;

import io.loglake.cache.column.ValueDictionary;
import io.loglake.core.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the groups of the rows of index entries. Groups are numbers below 65,536. */
public interface EntryGroups {
  /**
   * Returns one more than the largest group of the segments bound so far. Loads of other queries
   * can raise it between any two calls.
   */
  int getGroupLimit();

  /** Returns the group columns, none or one. May overwrite {@code groups}. */
  List<ColumnVector> decodeGroups(int[] groups);

  /** Returns a reader for the entries of {@code index}. */
  Reader bind(CoveringIndex index);

  /** The groups of one index. */
  abstract class Reader {
    /** Fills in the slices of {@code batch}. */
    abstract void describeEntries(EntryBatch batch, Slices slices);

    /** Returns a number that depends on the first line that {@code entry} needs, to load it. */
    int loadEntry(int entry) {
      return 0;
    }

    /**
     * Returns the address of a 16-bit number per value that is its group plus {@link
     * Slices#groupBase}, or 0 if the slices tell the group of each row.
     */
    long findValueGroups(SparseValues values) {
      return 0;
    }
  }

  /** Groups by the indexed column, whose codes {@code dictionary} decodes, or by nothing. */
  record OwnCodes(@Nullable ValueDictionary dictionary) implements EntryGroups {
    @Override
    public int getGroupLimit() {
      return dictionary == null ? 1 : dictionary.getCodeLimit();
    }

    @Override
    public List<ColumnVector> decodeGroups(int[] groups) {
      return dictionary == null
          ? List.of()
          : List.of(dictionary.decodeCodes(groups, groups.length));
    }

    @Override
    public Reader bind(CoveringIndex index) {
      int mask = dictionary == null ? 0 : -1;
      return new Reader() {
        @Override
        void describeEntries(EntryBatch batch, Slices slices) {
          for (int position = 0; position < batch.count; position++) {
            int entry = batch.firstEntry + position;
            batch.slices[position] =
                Slices.createSlice(
                    Slices.ONE_GROUP,
                    index.getOrdinal(entry),
                    index.getCode(entry) & mask,
                    batch.lengths[position]);
          }
        }
      };
    }
  }
}
