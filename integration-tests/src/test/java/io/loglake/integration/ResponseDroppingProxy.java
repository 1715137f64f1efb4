package io.loglake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** A TCP load balancer that can close its connections in place of forwarding a response. */
final class ResponseDroppingProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Drop> pendingDrop = new AtomicReference<>();
  private volatile URI target;

  private record Drop(String requestText, String nextTargetUrl) {}

  ResponseDroppingProxy(String targetUrl) throws IOException {
    target = URI.create(targetUrl);
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /**
   * Closes all connections when the next request that contains {@code requestText} is answered, and
   * forwards new ones to {@code nextTargetUrl}.
   */
  void dropResponse(String requestText, String nextTargetUrl) {
    pendingDrop.set(new Drop(requestText, nextTargetUrl));
  }

  /** Closes all connections now, and forwards new ones to {@code nextTargetUrl}. */
  void dropConnections(String nextTargetUrl) throws IOException {
    target = URI.create(nextTargetUrl);
    closeConnections();
  }

  boolean hasPendingDrop() {
    return pendingDrop.get() != null;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
  }

  private void closeConnections() throws IOException {
    Set<Socket> droppedClients = Set.copyOf(clients);
    // A browser resends at once on an idle connection, and again when that one is closed in turn.
    clients.removeAll(droppedClients);
    for (Socket client : droppedClients) {
      client.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        clients.add(client);
        Thread.ofVirtual().start(() -> forwardRequests(client));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardRequests(Socket client) {
    StringBuffer requests = new StringBuffer();
    try (client;
        Socket server = new Socket(target.getHost(), target.getPort())) {
      Thread.ofVirtual().start(() -> forwardResponses(server, client, requests));
      byte[] buffer = new byte[16 << 10];
      int byteCount;
      while ((byteCount = client.getInputStream().read(buffer)) >= 0 && clients.contains(client)) {
        requests.append(new String(buffer, 0, byteCount, ISO_8859_1));
        server.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException _) {
      // One side was closed.
    } finally {
      clients.remove(client);
    }
  }

  private void forwardResponses(Socket server, Socket client, StringBuffer request) {
    try (client) {
      byte[] buffer = new byte[16 << 10];
      int byteCount;
      while ((byteCount = server.getInputStream().read(buffer)) >= 0) {
        Drop drop = pendingDrop.get();
        if (drop != null
            && request.indexOf(drop.requestText()) >= 0
            && pendingDrop.compareAndSet(drop, null)) {
          dropConnections(drop.nextTargetUrl());
          return;
        }
        request.setLength(0);
        client.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException _) {
      // One side was closed.
    }
  }
}
