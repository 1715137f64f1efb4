package io.loglake.engine.hash;

import io.loglake.core.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The ascending positions of group {@code g} are {@code positions[offsets[g]..offsets[g + 1])}. */
public record GroupIndex(int[] offsets, int[] positions) {
  /**
   * Counting-sorts the positions {@code 0..count} by group and omits those with a negative group.
   */
  public static GroupIndex create(int[] groups, int count, int groupCount) {
    int[] offsets = new int[groupCount + 1];
    for (int position = 0; position < count; position++) {
      if (groups[position] >= 0) {
        offsets[groups[position]]++;
      }
    }
    for (int group = 1; group <= groupCount; group++) {
      offsets[group] += offsets[group - 1];
    }
    int[] positions = new int[offsets[groupCount]];
    for (int position = count - 1; position >= 0; position--) {
      if (groups[position] >= 0) {
        positions[--offsets[groups[position]]] = position;
      }
    }
    return new GroupIndex(offsets, positions);
  }

  /** Returns the rows of each group. */
  public List<Batch> splitBatch(Batch batch) {
    return IntStream.range(1, offsets.length)
        .mapToObj(
            end ->
                batch.gather(
                    Arrays.copyOfRange(positions, offsets[end - 1], offsets[end]),
                    offsets[end] - offsets[end - 1]))
        .toList();
  }
}
