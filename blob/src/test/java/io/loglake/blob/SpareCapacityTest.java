package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareCapacityTest {
  /** A disk's id is its zone letter followed by its spare bytes. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no disks, '', 0, ''",
    "equal disks, a90 b90 c90 a90 b90 c90, 180, ''",
    "one fuller disk, a30 b90 c90 a90 b90 c90, 60, ''",
    "one full disk, a0 b90 c90 a80 b90 c90, 80, a0",
    "one nearly full disk, a3 b90 c90 a90 b90 c90, 90, a3",
    "a full minority in one zone, a0 a1 a90 a90 a90, 90, a0 a1",
    "half of the disks full, a0 b0 c0 a90 b90 c90, 0, ''",
    "one of three disks full, a0 a90 a90, 0, ''",
    "one of three zones full, a0 b90 c90 a0 b90 c90, 0, ''",
    "one of four zones full, a0 b90 c90 d90, 90, a0",
    "fewer disks than replicas, a90 b90, 60, ''"
  })
  void excludesNearlyFullDisksIfOthersCanHoldAllReplicas(
      String name, String diskIds, long expectedBytes, String expectedExcludedIds) {
    List<SpareCapacity.Disk> disks =
        splitIds(diskIds).stream()
            .map(
                id ->
                    new SpareCapacity.Disk(id, id.substring(0, 1), Long.parseLong(id.substring(1))))
            .toList();

    SpareCapacity capacity = SpareCapacity.computeCapacity(disks, 3);

    assertThat(capacity.spareBytes()).as(name).isEqualTo(expectedBytes);
    assertThat(capacity.excludedNodeIds()).hasSameElementsAs(splitIds(expectedExcludedIds));
  }

  private static List<String> splitIds(String ids) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(ids);
  }
}
