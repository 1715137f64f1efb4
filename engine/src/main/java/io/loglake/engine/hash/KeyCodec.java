package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;

/** Maps the values of one key column, NULL included, one-to-one to longs. */
interface KeyCodec {
  /** The code of NULL in a codec that does not intern its values. */
  long NULL_CODE = 0x8BAD_F00D_0000_0000L;

  static KeyCodec create(DataType type, MemoryAccount memory) {
    return switch (type.kind()) {
      case VARCHAR, BINARY -> new TextKeyCodec(memory);
      case NUMERIC, INTERVAL, MAP, ARRAY -> new ObjectKeyCodec(type, memory);
      default -> new NumberKeyCodec(type);
    };
  }

  /**
   * Returns an encoder for one thread. Unless it inserts, it gives unknown values a code that no
   * known value has.
   */
  Encoder createEncoder(boolean insertsAbsent);

  ColumnVector decode(long[] codes, int count);

  /**
   * Returns the number of codes if they are consecutive from 0, with -1 for unknown values;
   * otherwise -1.
   */
  int getDenseCodeCount();

  @FunctionalInterface
  interface Encoder {
    /**
     * Returns the codes of {@code vector}, either in {@code buffer} or in an array of the vector.
     */
    long[] encode(ColumnVector vector, int count, long[] buffer);
  }
}
