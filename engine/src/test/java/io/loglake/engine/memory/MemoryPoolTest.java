package io.loglake.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MIB = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MIB, 75 * MIB);
  private final MemoryPool.Owner query =
      pool.createQueryOwner("query", MemoryPool.Priority.SCAN, Long.MAX_VALUE);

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
}
