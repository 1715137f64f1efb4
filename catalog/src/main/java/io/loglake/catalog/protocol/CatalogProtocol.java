package io.loglake.catalog.protocol;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.Position;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls from clients to members, in the encoding of {@code CatalogCodec}. */
public final class CatalogProtocol {
  /** {@link Position} to {@link ReadReply}, on every member. */
  public static final RpcMethod READ = new RpcMethod("catalog.read", false);

  /** {@link Submission} to {@link SubmitReply}, on the leader. */
  public static final RpcMethod SUBMIT = new RpcMethod("catalog.submit", false);

  /** {@code Incarnation} to true, on the leader, once a backup holds its latest definitions. */
  public static final RpcMethod AWAIT_BACKUP = new RpcMethod("catalog.await_backup", false);

  /** {@link Heartbeat} to {@link Update}, on the leader. */
  public static final RpcMethod HEARTBEAT = new RpcMethod("catalog.heartbeat", false);

  /** {@link Position} to {@link Update}, on any member. It waits for a change. */
  public static final RpcMethod POLL = new RpcMethod("catalog.poll", false);

  /** {@link HeartbeatBatch} to {@link Update}, from a relay to the leader. */
  public static final RpcMethod HEARTBEAT_BATCH = new RpcMethod("catalog.heartbeat_batch", false);

  /** As {@link #HEARTBEAT}, on a relay. It waits until the leader has the heartbeat. */
  public static final RpcMethod RELAY_HEARTBEAT = new RpcMethod("catalog.relay_heartbeat", false);

  /** As {@link #POLL}, on a relay. */
  public static final RpcMethod RELAY_POLL = new RpcMethod("catalog.relay_poll", false);

  /** {@link Position} to {@link CatchUpReply}. */
  public static final RpcMethod CATCH_UP = new RpcMethod("catalog.catch_up", true);

  /** A snapshot id to {@link SnapshotState.Image}, on the leader. */
  public static final RpcMethod FETCH_SNAPSHOT = new RpcMethod("catalog.fetch_snapshot", true);

  /** Anything to an array of {@link Catalog.SnapshotSummary}, on the leader. */
  public static final RpcMethod LIST_SNAPSHOTS = new RpcMethod("catalog.list_snapshots", true);

  /** Anything to an array of the paths that only older snapshots use, on the leader. */
  public static final RpcMethod LIST_REPLACED_PATHS =
      new RpcMethod("catalog.list_replaced_paths", true);

  /** Whether a fast disk is required, to whether the member could replace a degraded leader. */
  public static final RpcMethod CHECK_HEALTH = new RpcMethod("catalog.check_health", false);

  public static final Duration MAX_POLL_DURATION = Duration.ofSeconds(5);

  private CatalogProtocol() {}

  /** A member's position, and some or all of the encoded deltas that follow {@code start}. */
  public record Update(Position latest, Position start, List<byte[]> deltas) {}

  /** {@code leaderTimeMillis} is the catalog time, if the member leads. */
  public record ReadReply(long term, @Nullable Update leaderUpdate, long leaderTimeMillis) {}

  /** Only the leader of {@code term} may append a request, and only until that catalog time. */
  public record Deadline(long term, long catalogTimeMillis) {}

  public record Submission(
      Position position, CatalogStateMachine.Request request, @Nullable Deadline deadline) {}

  public record SubmitReply(CommandResult result, Update update) {}

  /**
   * @param node null for a tool, and DOWN for a node that shuts down
   * @param latestVersion the highest cluster version that the sender supports
   */
  public record Heartbeat(
      Position position,
      String nodeId,
      @Nullable NodeInfo node,
      OpenSnapshots.Usage usage,
      int latestVersion) {}

  /** {@code position} is the relay's. */
  public record HeartbeatBatch(Position position, List<Heartbeat> heartbeats) {}

  /** Deltas, or an image if the member no longer has the deltas. */
  public record CatchUpReply(@Nullable Update update, CatalogState.@Nullable Image image) {}
}
