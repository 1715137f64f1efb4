package io.loglake.server.local;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A block of loopback ports for a temporary cluster. Its last port stays bound, which reserves the
 * block against other instances.
 */
public final class PortRange implements AutoCloseable {
  private static final int FIRST_PORT = 2_000;

  /** The kernel picks the local ports of outgoing connections from here up. */
  private static final int EPHEMERAL_PORT = 32_768;

  /** Enough for 24 nodes. */
  static final int PORT_COUNT = 250;

  /**
   * A program that starts later would take a reserved port that no node has bound yet. These are
   * the default ports of PostgreSQL, of a local cluster, of HTTP and of Kafka.
   */
  private static final RangeSet<Integer> DEFAULT_PORTS =
      ImmutableRangeSet.<Integer>builder()
          .add(Range.singleton(5432))
          .add(
              Range.closedOpen(
                  ClusterLayout.DEFAULT_BASE_PORT,
                  ClusterLayout.DEFAULT_BASE_PORT + ClusterLayout.PORT_COUNT))
          .add(Range.singleton(8080))
          .add(Range.closed(9092, 9093))
          .build();

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserve() {
    List<Integer> basePorts = new ArrayList<>(listBasePorts());
    Collections.shuffle(basePorts);
    for (int basePort : basePorts) {
      Optional<ServerSocket> reservation = tryBind(basePort + PORT_COUNT - 1);
      if (reservation.isPresent()) {
        PortRange range = new PortRange(reservation.get());
        if (IntStream.range(basePort, basePort + PORT_COUNT - 1).allMatch(PortRange::isFree)) {
          return range;
        }
        range.close();
      }
    }
    throw new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "No %d consecutive ports are free below %d".formatted(PORT_COUNT, EPHEMERAL_PORT));
  }

  static List<Integer> listBasePorts() {
    return IntStream.iterate(
            FIRST_PORT, port -> port + PORT_COUNT <= EPHEMERAL_PORT, port -> port + PORT_COUNT)
        .filter(port -> !DEFAULT_PORTS.intersects(Range.closedOpen(port, port + PORT_COUNT)))
        .boxed()
        .toList();
  }

  public int getBasePort() {
    return reservation.getLocalPort() - PORT_COUNT + 1;
  }

  private static boolean isFree(int port) {
    Optional<ServerSocket> socket = tryBind(port);
    socket.map(PortRange::new).ifPresent(PortRange::close);
    return socket.isPresent();
  }

  private static Optional<ServerSocket> tryBind(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException inUse) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
