package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.loglake.core.Json;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.loglake.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class ClusterSessionsTest {
  private static final int HISTORY_SIZE = 10_000;

  @Test
  void reservesOnlyTheHistoryThatAPeerSends() {
    LongAdder reservedBytes = new LongAdder();

    assertThat(connectPeer(3).listQueries(HISTORY_SIZE, reservedBytes::add)).hasSize(3);

    assertThat(reservedBytes.sum()).isBetween(6000L, 30_000L);
  }

  @Test
  @ExpectedFailure(value = "N137", message = "Other statements hold the query memory")
  void listsAFullHistoryOfLongStatementsWhileOthersHoldTheMemory() {
    MemoryPool pool = new MemoryPool(1 << 30, Long.MAX_VALUE);
    MemoryPool.Owner other =
        pool.createQueryOwner("other", MemoryPool.Priority.SCAN, Long.MAX_VALUE);
    other.reserve(other.getLimitBytes());
    MemoryPool.Owner reader =
        pool.createQueryOwner("reader", MemoryPool.Priority.LOOKUP, Long.MAX_VALUE);

    assertThatCode(() -> connectPeer(HISTORY_SIZE).listQueries(HISTORY_SIZE, reader::reserve))
        .doesNotThrowAnyException();
  }

  private static ClusterSessions connectPeer(int queryCount) {
    SqlFixture fixture = new SqlFixture();
    fixture.catalog.updateNode(
        new NodeInfo("peer", Set.of(Role.QUERY), "", "peer", 1, NodeInfo.State.UP, Map.of()));
    RpcServer server =
        new RpcServer() {
          @Override
          public void registerHandler(
              RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {}

          @Override
          public String getAddress() {
            return "local";
          }
        };
    QueryRegistry.QuerySummary summary =
        new QueryRegistry.QuerySummary(
            "query",
            "peer",
            1,
            "admin",
            0,
            "x".repeat(2000),
            "finished",
            null,
            0,
            0,
            List.of(),
            false,
            null,
            null);
    byte[] reply = Json.encode(Collections.nCopies(queryCount, summary));
    ClusterSessions sessions =
        new ClusterSessions(fixture.catalog, new QueryRegistry(HISTORY_SIZE), HISTORY_SIZE);
    sessions.connectNodes(
        "local", server, (_, _, _, _) -> CompletableFuture.completedFuture(reply));
    return sessions;
  }
}
