package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The values of one key column that are equal but not identical to the value that their code
 * decodes to, such as 30 days and 1 month, or -0 and 0.
 */
final class KeyVariants {
  private final KeyCodec codec;
  private final DataType type;
  private final MemoryAccount memory;
  private final Map<Integer, Object> valueByGroup = new HashMap<>();

  KeyVariants(KeyCodec codec, DataType type, MemoryAccount memory) {
    this.codec = codec;
    this.type = type;
    this.memory = memory;
  }

  /** Records the value in the first row of each group whose id is at least {@code firstGroup}. */
  void addGroups(ColumnVector values, long[] codes, int[] groups, int rowCount, int firstGroup) {
    BitSet visitedGroups = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      int index = groups[row] - firstGroup;
      if (index >= 0 && !visitedGroups.get(index)) {
        visitedGroups.set(index);
        Object value = Vectors.getValue(values, type, row);
        if (value != null && isVariant(value, codes[row])) {
          memory.reserve(ObjectKeyCodec.ENTRY_OVERHEAD_BYTES + ObjectVector.estimateBytes(value));
          valueByGroup.put(groups[row], value);
        }
      }
    }
  }

  private boolean isVariant(Object value, long code) {
    return codec instanceof ObjectKeyCodec objects
        ? !value.equals(objects.getValue(code))
        : value.equals(-0.0);
  }

  ColumnVector decodeGroups(int[] groups, long[] codes) {
    ColumnVector decoded = codec.decode(codes, groups.length);
    if (valueByGroup.isEmpty()) {
      return decoded;
    }
    VectorBuilder builder = new VectorBuilder(type);
    for (int index = 0; index < groups.length; index++) {
      Object variant = valueByGroup.get(groups[index]);
      builder.appendValue(variant == null ? Vectors.getValue(decoded, type, index) : variant);
    }
    return builder.build();
  }
}
