package io.loglake.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MIB = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MIB, 75 * MIB);
  private final MemoryPool.Owner query =
      pool.createQueryOwner("query", MemoryPool.Priority.SCAN, Long.MAX_VALUE);

  /** The pool refers to the totals of owners only weakly. */
  private final List<MemoryPool.Owner> owners = new ArrayList<>();

  @Test
  void asksNoSoleOwnerToRetryAfterTheCapacityShrinks() {
    MemoryPool.Owner request = pool.createRequestOwner();

    pool.setCapacityBytes(50 * MIB);

    assertThatThrownBy(() -> query.reserve(45 * MIB))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_MEMORY);
    assertThatThrownBy(() -> request.reserve(30 * MIB))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_MEMORY);

    pool.setCapacityBytes(100 * MIB);
    query.reserve(45 * MIB);

    assertThat(pool.getReservedBytes()).isEqualTo(45 * MIB);
  }

  @Test
  void keepsCapacityForQueriesBesidePreparedStatements() {
    pool.createStatementOwner().reserve(45 * MIB);

    pool.setCapacityBytes(40 * MIB);
    query.reserve(10 * MIB);

    assertThat(pool.getReservedBytes()).isEqualTo(55 * MIB);
  }

  @Test
  void keepsMemoryForAnotherUserWhateverTheQueryCountOfOne() {
    for (int index = 0; index < 20; index++) {
      createScan("batch", index).reserve(4 * MIB);
    }

    assertThatThrownBy(() -> createScan("batch", 20).reserve(10 * MIB))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    MemoryPool.Owner report = createScan("analyst", 0);
    report.reserve(10 * MIB);

    assertThat(report.holdsScarceMemory()).isFalse();
    assertThat(owners.getFirst().holdsScarceMemory()).isTrue();
  }

  private MemoryPool.Owner createScan(String userName, int index) {
    owners.add(
        pool.createQueryOwner(
            userName + index, userName, MemoryPool.Priority.SCAN, Long.MAX_VALUE));
    return owners.getLast();
  }
}
