package io.loglake.server.auth;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Creates sockets on which the JDK verifies an LDAP server's host name. The LDAP library's own
 * verifier accepts any certificate for a loopback address.
 */
final class HostVerifyingSocketFactory extends SSLSocketFactory {
  private final SSLSocketFactory delegate;

  HostVerifyingSocketFactory(SSLSocketFactory delegate) {
    this.delegate = delegate;
  }

  private static Socket enableVerification(Socket socket) {
    SSLSocket tlsSocket = (SSLSocket) socket;
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("LDAPS");
    tlsSocket.setSSLParameters(parameters);
    return tlsSocket;
  }

  @Override
  public Socket createSocket() throws IOException {
    return enableVerification(delegate.createSocket());
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return enableVerification(delegate.createSocket(socket, host, port, autoClose));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return enableVerification(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return enableVerification(delegate.createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return enableVerification(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return enableVerification(delegate.createSocket(host, port, localHost, localPort));
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return delegate.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return delegate.getSupportedCipherSuites();
  }
}
