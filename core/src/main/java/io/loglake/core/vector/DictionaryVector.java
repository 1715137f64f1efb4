package io.loglake.core.vector;

/**
 * VARCHAR values as indexes into a dictionary without NULL entries. A negative code is NULL. The
 * dictionary may be unsorted and may hold duplicate or unused entries.
 */
public record DictionaryVector(int[] codes, BytesVector dictionary, int size)
    implements ColumnVector {
  @Override
  public boolean isNull(int position) {
    return codes[position] < 0;
  }

  @Override
  public DictionaryVector gather(int[] positions, int count) {
    int[] result = new int[count];
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      result[index] = size == 0 ? -1 : codes[position & ~(position >> 31)] | (position >> 31);
    }
    return new DictionaryVector(result, dictionary, count);
  }

  public BytesVector flatten() {
    return dictionary.gather(codes, size);
  }

  /**
   * Counts at most one mean dictionary entry per row, because many vectors share a large
   * dictionary.
   */
  @Override
  public long getSizeBytes() {
    return 4L * codes.length
        + dictionary.getSizeBytes()
            * Math.min(size, dictionary.size())
            / Math.max(1, dictionary.size());
  }
}
