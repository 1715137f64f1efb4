package io.loglake.engine.hash;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The values of one column of a composite key that are equal but not identical to the interned
 * value, such as 30 days and 1 month. The interned value may come from a row of another group.
 */
final class KeyVariants {
  private final ObjectKeyCodec codec;
  private final MemoryAccount memory;
  private final Map<Integer, Object> valueByGroup = new HashMap<>();

  KeyVariants(ObjectKeyCodec codec, MemoryAccount memory) {
    this.codec = codec;
    this.memory = memory;
  }

  /** Records the value in the first row of each group whose id is at least {@code firstGroup}. */
  void addGroups(ColumnVector values, long[] codes, int[] groups, int rowCount, int firstGroup) {
    BitSet visitedGroups = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      int index = groups[row] - firstGroup;
      if (index >= 0 && !visitedGroups.get(index)) {
        visitedGroups.set(index);
        Object value = Vectors.getValue(values, codec.getType(), row);
        if (value != null && !value.equals(codec.getValue(codes[row]))) {
          memory.reserve(ObjectKeyCodec.ENTRY_OVERHEAD_BYTES + ObjectVector.estimateBytes(value));
          valueByGroup.put(groups[row], value);
        }
      }
    }
  }

  ColumnVector decodeGroups(int[] groups, long[] codes) {
    VectorBuilder builder = new VectorBuilder(codec.getType());
    for (int index = 0; index < groups.length; index++) {
      Object variant = valueByGroup.get(groups[index]);
      builder.appendValue(variant == null ? codec.getValue(codes[index]) : variant);
    }
    return builder.build();
  }
}
