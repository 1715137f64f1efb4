package io.loglake.server.local;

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
  private static final int PORT_COUNT = 250;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserve() {
    List<Integer> basePorts =
        new ArrayList<>(
            IntStream.iterate(
                    FIRST_PORT,
                    port -> port + PORT_COUNT <= EPHEMERAL_PORT,
                    port -> port + PORT_COUNT)
                .boxed()
                .toList());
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
