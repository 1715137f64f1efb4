package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Interns NUMERIC, INTERVAL, MAP and ARRAY values. */
final class ObjectKeyCodec implements KeyCodec {
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private final DataType type;
  private final MemoryAccount memory;
  private final Map<@Nullable Object, Integer> idByValue = new HashMap<>();
  private final List<@Nullable Object> values = new ArrayList<>();

  ObjectKeyCodec(DataType type, MemoryAccount memory) {
    this.type = type;
    this.memory = memory;
  }

  @Override
  public int getDenseCodeCount() {
    return values.size();
  }

  @Override
  public Encoder createEncoder(boolean insertsAbsent) {
    return (vector, count, buffer) -> {
      for (int row = 0; row < count; row++) {
        Object value = Vectors.getValue(vector, type, row);
        Object key = ValueOrder.normalize(value);
        if (insertsAbsent && idByValue.putIfAbsent(key, values.size()) == null) {
          memory.reserve(ENTRY_OVERHEAD_BYTES + 2 * ObjectVector.estimateBytes(value));
          values.add(value);
        }
        buffer[row] = idByValue.getOrDefault(key, -1);
      }
      return buffer;
    };
  }

  @Override
  public ColumnVector decode(long[] codes, int count) {
    VectorBuilder builder = new VectorBuilder(type);
    for (int row = 0; row < count; row++) {
      builder.appendValue(values.get((int) codes[row]));
    }
    return builder.build();
  }
}
