package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.auth.Credential;
import io.loglake.server.auth.ScramExchange;
import io.loglake.sql.SqlService;
import io.loglake.sql.UserIdentity;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles TLS negotiation, cancel requests and authentication, on the event loop. */
final class HandshakeHandler extends SimpleChannelInboundHandler<FrontendMessage> {
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_CLEARTEXT_PASSWORD = 3;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final Logger LOG = LoggerFactory.getLogger(HandshakeHandler.class);

  private final PostgresServer server;
  private final Authenticator authenticator;
  private final @Nullable SslContext sslContext;
  private final FrameDecoder decoder;
  private final BackendWriter writer;
  private final Future<?> loginTimeout;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private String userName = "";

  /** Null while no response is expected. */
  private @Nullable Consumer<FrontendMessage> responseHandler;

  private boolean isEncrypted;
  private boolean hasFailed;

  HandshakeHandler(
      PostgresServer server,
      Authenticator authenticator,
      @Nullable SslContext sslContext,
      FrameDecoder decoder,
      BackendWriter writer,
      Future<?> loginTimeout) {
    this.server = server;
    this.authenticator = authenticator;
    this.sslContext = sslContext;
    this.decoder = decoder;
    this.writer = writer;
    this.loginTimeout = loginTimeout;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FrontendMessage message) {
    if (hasFailed) {
      return;
    }
    if (userName.isEmpty()) {
      handleStartupPacket(context, message);
    } else if (message.getType() != 'p' || responseHandler == null) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "Expected one response to each challenge");
    } else {
      Consumer<FrontendMessage> handler = responseHandler;
      responseHandler = null;
      handler.accept(message);
    }
  }

  private void requestAuthentication(ChannelHandlerContext context, boolean usesLdap) {
    if (usesLdap) {
      // A bind needs the password itself. LdapOptions admits only TLS and loopback listeners.
      responseHandler = response -> verifyLdapPassword(context, response.readString());
      writeAuthentication(AUTHENTICATION_CLEARTEXT_PASSWORD, "");
    } else {
      responseHandler = response -> sendChallenge(context, response);
      writeAuthentication(AUTHENTICATION_SASL, ScramExchange.MECHANISM + "\0\0");
    }
    writer.flush();
  }

  private void verifyLdapPassword(ChannelHandlerContext context, String password) {
    runBlockingTask(
        context,
        () ->
            authenticator
                .verifyLdapPassword(userName, password)
                .orElseThrow(() -> refuseLogin(authenticator.resolveLoginName(userName)))
                .user(),
        user -> {
          ClientConnection connection = acceptLogin(context, user);
          Runnable deregistration =
              authenticator.registerLdapLogin(
                  user,
                  password,
                  () ->
                      connection.terminateConnection(
                          new LogLakeException(
                              ErrorCode.INVALID_AUTHORIZATION,
                              "the LDAP login of user \"%s\" is no longer valid"
                                  .formatted(user.name()))));
          context.channel().closeFuture().addListener(_ -> deregistration.run());
        });
  }

  private void sendChallenge(ChannelHandlerContext context, FrontendMessage message) {
    if (!message.readString().equals(ScramExchange.MECHANISM)) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION, "Expected the SASL mechanism SCRAM-SHA-256");
    }
    message.readInt();
    String clientFirstMessage = message.readRemainingText();
    runBlockingTask(
        context,
        () -> authenticator.getCredential(userName),
        credential -> {
          if (!(credential.verifier() instanceof ScramVerifier verifier)) {
            throw refuseLogin(credential.user());
          }
          ScramExchange exchange = new ScramExchange(verifier, clientFirstMessage);
          responseHandler = response -> verifyProof(context, credential, exchange, response);
          writeAuthentication(AUTHENTICATION_SASL_CONTINUE, exchange.getServerFirstMessage());
          writer.flush();
        });
  }

  private void verifyProof(
      ChannelHandlerContext context,
      Credential credential,
      ScramExchange exchange,
      FrontendMessage message) {
    String serverFinalMessage =
        exchange
            .verifyClientProof(message.readRemainingText())
            .orElseThrow(() -> refuseLogin(credential.user()));
    // The account may have changed while the client delayed its proof.
    runBlockingTask(
        context,
        () -> authenticator.getCredential(userName),
        latest -> {
          if (!latest.equals(credential)) {
            throw refuseLogin(credential.user());
          }
          writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinalMessage);
          acceptLogin(context, credential.user());
        });
  }

  private ClientConnection acceptLogin(ChannelHandlerContext context, UserIdentity user) {
    writeAuthentication(AUTHENTICATION_OK, "");
    loginTimeout.cancel(false);
    decoder.finishAuthentication(server.getMaxMessageBytes());
    ClientConnection connection =
        server.openConnection(context.channel(), writer, user, parameters);
    context.pipeline().replace(this, "connection", connection);
    return connection;
  }

  private LogLakeException refuseLogin(UserIdentity user) {
    authenticator.recordFailure(
        user,
        parameters.getOrDefault(SqlService.CLIENT_ADDRESS, ""),
        parameters.getOrDefault("application_name", ""));
    return Authenticator.createLoginFailure(userName);
  }

  /** Runs {@code task} on another thread, then {@code consumer} on the event loop. */
  private <T> void runBlockingTask(
      ChannelHandlerContext context, Supplier<T> task, Consumer<T> consumer) {
    var _ =
        CompletableFuture.supplyAsync(task, Thread::startVirtualThread)
            .thenAcceptAsync(
                result -> {
                  if (!hasFailed && context.channel().isActive()) {
                    consumer.accept(result);
                  }
                },
                context.executor())
            .exceptionallyAsync(
                failure -> {
                  exceptionCaught(context, LogLakeException.from(failure));
                  return null;
                },
                context.executor());
  }

  private void handleStartupPacket(ChannelHandlerContext context, FrontendMessage message) {
    int code = message.readInt();
    switch (code) {
      case CANCEL_REQUEST -> {
        server.cancelStatement(message.readInt(), message.readInt());
        context.close();
      }
      case SSL_REQUEST, GSS_REQUEST -> {
        if (isEncrypted || decoder.hasBufferedBytes()) {
          throw new LogLakeException(
              ErrorCode.PROTOCOL_VIOLATION, "Unexpected data with an encryption request");
        }
        isEncrypted = code == SSL_REQUEST && sslContext != null;
        context.writeAndFlush(context.alloc().buffer(1).writeByte(isEncrypted ? 'S' : 'N'));
        if (isEncrypted && sslContext != null) {
          context.pipeline().addFirst(sslContext.newHandler(context.alloc()));
        }
      }
      default -> {
        readStartupMessage(code, message);
        parameters.put(
            SqlService.CLIENT_ADDRESS,
            Authenticator.formatAddress(context.channel().remoteAddress()));
        if (authenticator.isLdapEnabled()) {
          runBlockingTask(
              context,
              () -> authenticator.usesLdap(userName),
              usesLdap -> requestAuthentication(context, usesLdap));
        } else {
          requestAuthentication(context, false);
        }
      }
    }
  }

  private void readStartupMessage(int protocolVersion, FrontendMessage message) {
    if (protocolVersion >>> 16 != 3) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Unsupported protocol: majorVersion=%d, expected 3".formatted(protocolVersion >>> 16));
    }
    if (sslContext != null && !isEncrypted) {
      throw new LogLakeException(
          ErrorCode.INVALID_AUTHORIZATION,
          "This server requires TLS: connect with sslmode=verify-full");
    }
    List<String> protocolOptions = new ArrayList<>();
    for (String key = message.readString(); !key.isEmpty(); key = message.readString()) {
      String value = message.readString();
      if (key.startsWith("_pq_.")) {
        protocolOptions.add(key);
      } else {
        parameters.put(key, value);
      }
    }
    userName = parameters.getOrDefault("user", "");
    if (userName.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_AUTHORIZATION, "The start-up message has no user name");
    }
    server.checkCapacity();
    if ((protocolVersion & 0xffff) != 0 || !protocolOptions.isEmpty()) {
      writer.writeMessage(
          'v',
          output -> {
            output.writeInt(3 << 16).writeInt(protocolOptions.size());
            protocolOptions.forEach(option -> BackendWriter.writeString(output, option));
          });
    }
    decoder.finishStartup();
  }

  private void writeAuthentication(int code, String payload) {
    writer.writeMessage('R', output -> ByteBufUtil.writeUtf8(output.writeInt(code), payload));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = failure instanceof DecoderException ? failure.getCause() : failure;
    if (!hasFailed && cause instanceof LogLakeException error) {
      LOG.info(
          "Refused a SQL connection from {}: {}",
          context.channel().remoteAddress(),
          error.getErrorCode());
      writer.closeWithError(error);
    } else {
      context.close();
    }
    hasFailed = true;
  }
}
