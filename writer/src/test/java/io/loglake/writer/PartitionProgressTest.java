package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.ingest.fetch.FetchResult;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PartitionProgressTest {
  private static final long STALL_NANOS = 40;
  private static final List<String> WRITER_IDS = List.of("a", "b", "c", "d", "e", "f", "g");

  private final PartitionProgress progress = new PartitionProgress(STALL_NANOS, 0);
  private long nowNanos;

  @Test
  void keepsASlowWriterAndAnIdleOne() {
    for (long offset = 0; offset < 10; offset++) {
      assertThat(advanceTime(STALL_NANOS, offset, "a", true)).isEmpty();
    }
    assertThat(advanceTime(10 * STALL_NANOS, 10, "a", false)).isEmpty();
    assertThat(progress.isStalled()).isFalse();
  }

  @Test
  void keepsAWriterOnlyWhileItsMarkerSearchAdvances() {
    for (long offset : new long[] {1, 2, 3, 3}) {
      assertThat(advanceTime(STALL_NANOS, 0, "a", true)).isEmpty();
      progress.recordStallCause(new FetchResult.AwaitingMarker(0, offset).formatCause());
    }
    assertThat(advanceTime(1, 0, "a", true)).containsExactly("a");
  }

  @Test
  void triesEveryWriterBeforeItRepeatsOne() {
    for (int index = 0; index < WRITER_IDS.size() - 1; index++) {
      assertThat(advanceTime(STALL_NANOS + 2, 0, WRITER_IDS.get(index), true))
          .hasSameElementsAs(WRITER_IDS.subList(0, index + 1));
      assertThat(progress.isStalled()).isTrue();
    }
    assertThat(advanceTime(STALL_NANOS + 2, 0, "g", true)).containsExactly("g");
  }

  @Test
  void endsExclusionsSomeTimeAfterTheStall() {
    advanceTime(STALL_NANOS + 2, 0, "a", true);

    assertThat(advanceTime(2 * STALL_NANOS, 1, "b", false)).containsExactly("a");
    assertThat(advanceTime(2 * STALL_NANOS, 1, "b", false)).isEmpty();
  }

  @Test
  void neverExcludesTheOnlyWriter() {
    advanceTime(STALL_NANOS + 2, 0, "a", true);

    assertThat(progress.updateExcludedWriters(Set.of("a"))).isEmpty();
  }

  private Set<String> advanceTime(
      long durationNanos, long offset, String writerId, boolean hasLag) {
    for (long step = 0; step < durationNanos; step++) {
      progress.recordSample(++nowNanos, offset, writerId, hasLag);
    }
    return progress.updateExcludedWriters(Set.copyOf(WRITER_IDS));
  }
}
