package io.loglake.writer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives each test process its own range of ports, below those of local clusters. */
final class TestPorts {
  private static final int START_PORT = 1_100;
  private static final int END_PORT = 2_000;
  private static final int RANGE_SIZE = 100;

  /** Listens on the range's first port until the process ends. */
  private static final ServerSocket RANGE_LOCK = reserveRange();

  private static final AtomicInteger PORT_SEQUENCE = new AtomicInteger();

  private TestPorts() {}

  static String findFreePort() {
    while (true) {
      int port = RANGE_LOCK.getLocalPort() + PORT_SEQUENCE.incrementAndGet() % RANGE_SIZE;
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return Integer.toString(port);
      } catch (IOException _) {
        continue;
      }
    }
  }

  private static ServerSocket reserveRange() {
    for (int port = START_PORT; port < END_PORT; port += RANGE_SIZE) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (IOException _) {
        continue;
      }
    }
    throw new IllegalStateException("Other processes hold every port range below " + END_PORT);
  }
}
