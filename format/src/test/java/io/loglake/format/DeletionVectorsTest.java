package io.loglake.format;

import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TimeRange;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeletionVectorsTest {
  /** The positions 0, 9 and 69 in format version 1. */
  private static final byte[] VERSION_1 =
      HexFormat.of().parseHex("4c4c44560128b52ffd240949000001020000000000002069580133");

  private static final DataFile FILE =
      new DataFile("a.parquet", 1, 100_000, 1, 1, BucketRange.ALL, TimeRange.ALL, 0, Map.of());

  private final MemoryObjectStore store = new MemoryObjectStore();

  @Test
  void readsVersion1() {
    assertThat(readContent(VERSION_1).stream()).containsExactly(0, 9, 69);
  }

  @Test
  void readsWhatItWrites() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      BitSet positions = new BitSet();
      random
          .ints(1 + random.nextInt(1 << round % 16), 0, 1 + random.nextInt(100_000))
          .forEach(positions::set);
      DeletionVector vector =
          DeletionVectors.writeVector(store, round + ".parquet", FILE, positions, 0);
      assertThat(await(DeletionVectors.readPositions(store, vector, ReadPriority.SCAN)))
          .isEqualTo(positions);
    }
  }

  @Test
  void neverReturnsOtherPositionsOfACorruptObject() {
    for (int index = 0; index < VERSION_1.length; index++) {
      byte[] content = VERSION_1.clone();
      content[index] ^= 0x03;
      assertThatThrownBy(() -> readContent(content))
          .as("index=%d", index)
          .hasMessageContaining("deletion vector is corrupt");
    }
  }

  private static BitSet readContent(byte[] content) {
    MemoryObjectStore ownStore = new MemoryObjectStore();
    await(ownStore.writeObject("a.deletions", content));
    return await(
        DeletionVectors.readPositions(
            ownStore,
            new DeletionVector("a.deletions", content.length, 3, 100, 0),
            ReadPriority.SCAN));
  }
}
