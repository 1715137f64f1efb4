package io.loglake.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Forwards connections until it is closed, which also ends the open ones. */
final class TcpProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
  private final Thread acceptor;
  private final BooleanSupplier isSilent;

  /** While {@code isSilent} holds, connections stay open and their bytes are discarded. */
  TcpProxy(InetSocketAddress address, InetSocketAddress target, BooleanSupplier isSilent)
      throws IOException {
    this.isSilent = isSilent;
    listener.bind(address);
    acceptor = Thread.ofVirtual().start(() -> acceptConnections(target));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    Uninterruptibles.joinUninterruptibly(acceptor);
    for (Socket connection : connections) {
      connection.close();
    }
  }

  private void acceptConnections(InetSocketAddress target) {
    try {
      while (true) {
        Socket client = listener.accept();
        connections.add(client);
        Thread.ofVirtual().start(() -> forwardConnection(client, target));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardConnection(Socket client, InetSocketAddress target) {
    try (client;
        Socket server = new Socket(target.getAddress(), target.getPort())) {
      Thread.ofVirtual().start(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException _) {
      // The target is down, so the client sees the end of the stream.
    } finally {
      connections.remove(client);
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      int byteCount;
      while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
        if (!isSilent.getAsBoolean()) {
          destination.getOutputStream().write(buffer, 0, byteCount);
        }
      }
    } catch (IOException _) {
      // One side was closed.
    }
  }
}
