package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareCapacityTest {
  /** Each disk is a zone letter followed by its spare bytes. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no disks, '', 0",
    "equal disks, a90 b90 c90 a90 b90 c90, 180",
    "one full disk, a0 b90 c90 a90 b90 c90, 150",
    "one nearly full disk, a3 b90 c90 a90 b90 c90, 150",
    "a full minority in one zone, a0 a0 a90 a90 a90, 90",
    "half of the disks full, a0 b0 c0 a90 b90 c90, 0",
    "one of three disks full, a0 a90 a90, 0",
    "one of three zones full, a0 b90 c90 a0 b90 c90, 0",
    "one of four zones full, a0 b90 c90 d90, 90",
    "fewer disks than replicas, a90 b90, 60"
  })
  void leavesOutTheDisksWhoseShareCanBeHandedOff(String name, String layout, long expectedBytes) {
    List<SpareCapacity.Disk> disks =
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(layout)
            .map(
                disk ->
                    new SpareCapacity.Disk(disk.substring(0, 1), Long.parseLong(disk.substring(1))))
            .toList();

    assertThat(SpareCapacity.computeSpareBytes(disks, 3)).as(name).isEqualTo(expectedBytes);
  }
}
