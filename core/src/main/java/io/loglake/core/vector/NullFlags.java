package io.loglake.core.vector;

import com.google.common.primitives.Booleans;
import org.jspecify.annotations.Nullable;

/** Operations on the optional NULL flags of a vector. */
final class NullFlags {
  private NullFlags() {}

  static boolean @Nullable [] gather(boolean @Nullable [] nulls, int[] positions, int count) {
    if (nulls == null) {
      int signBits = 0;
      for (int index = 0; index < count; index++) {
        signBits |= positions[index];
      }
      if (signBits >= 0) {
        return null;
      }
    }
    boolean[] result = new boolean[count];
    // The loops have no branch that depends on the data.
    if (nulls == null || nulls.length == 0) {
      for (int index = 0; index < count; index++) {
        result[index] = positions[index] >>> 31 != 0;
      }
      return result;
    }
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      result[index] = nulls[position & ~(position >> 31)] | position >>> 31 != 0;
    }
    // Without flags, later operators take their loops for values that are never NULL.
    return Booleans.contains(result, true) ? result : null;
  }
}
