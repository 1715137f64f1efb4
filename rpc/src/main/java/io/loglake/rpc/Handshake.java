package io.loglake.rpc;

import com.google.common.hash.Hashing;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;

/**
 * Mutual challenge-response on the cluster secret. Each side sends a greeting with its active and
 * latest {@link ClusterVersion} and a nonce, then an HMAC of its role and both nonces; the server
 * sends its HMAC only after it has verified the client's. No byte reaches the next handler before
 * that.
 */
final class Handshake extends ByteToMessageDecoder {
  /** The user event that tells the next handler that the peer is authenticated. */
  static final Object COMPLETED = new Object();

  /** "LLR", which the version byte follows. */
  private static final int MAGIC_PREFIX = 0x4c4c52;

  /** Every release from 0.2.0 on sends this value. Earlier ones sent a lower version byte. */
  private static final int MAGIC = MAGIC_PREFIX << Byte.SIZE | ClusterVersion.FIRST;

  private static final int NONCE_BYTES = 32;
  private static final int GREETING_BYTES = 3 * Integer.BYTES + NONCE_BYTES;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] secret;
  private final boolean isServer;
  private final byte[] localNonce = new byte[NONCE_BYTES];
  private final byte[] remoteNonce = new byte[NONCE_BYTES];
  private boolean hasRemoteNonce;

  Handshake(String clusterSecret, boolean isServer) {
    this.secret = clusterSecret.getBytes(StandardCharsets.UTF_8);
    this.isServer = isServer;
    RANDOM.nextBytes(localNonce);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(
        context
            .alloc()
            .buffer()
            .writeInt(MAGIC)
            .writeInt(ClusterVersion.getActive())
            .writeInt(ClusterVersion.getLatest())
            .writeBytes(localNonce),
        context.voidPromise());
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!hasRemoteNonce) {
      if (input.readableBytes() >= Integer.BYTES) {
        checkMagic(input);
      }
      if (input.readableBytes() < GREETING_BYTES) {
        return;
      }
      checkVersions(input.skipBytes(Integer.BYTES));
      input.readBytes(remoteNonce);
      hasRemoteNonce = true;
      if (!isServer) {
        sendProof(context);
      }
    }
    if (input.readableBytes() < PROOF_BYTES) {
      return;
    }
    byte[] proof = new byte[PROOF_BYTES];
    input.readBytes(proof);
    if (!MessageDigest.isEqual(proof, computeProof(!isServer))) {
      throw rejectPeer(input, "The peer has a different cluster secret");
    }
    if (isServer) {
      sendProof(context);
    }
    context.fireUserEventTriggered(COMPLETED);
    context.pipeline().remove(this);
  }

  /** Consumes no byte of a valid greeting. The greeting of an earlier release is shorter. */
  private static void checkMagic(ByteBuf input) {
    int magic = input.getInt(input.readerIndex());
    if (magic == MAGIC) {
      return;
    }
    throw magic >>> Byte.SIZE == MAGIC_PREFIX
        ? rejectVersion(input, magic & 0xff, magic & 0xff)
        : rejectPeer(
            input,
            "Unsupported RPC protocol (is TLS set on one side only?): expected=%08x, actual=%08x"
                .formatted(MAGIC, magic));
  }

  private static void checkVersions(ByteBuf input) {
    int activeVersion = input.readInt();
    int latestVersion = input.readInt();
    if (!ClusterVersion.isCompatible(activeVersion, latestVersion)) {
      throw rejectVersion(input, activeVersion, latestVersion);
    }
  }

  private static LogLakeException rejectVersion(
      ByteBuf input, int peerActiveVersion, int peerLatestVersion) {
    return rejectPeer(
        input,
        "The peer runs a version of LogLake that cannot be mixed with this one; upgrade the older: version=%d..%d, peerVersion=%d..%d"
            .formatted(
                ClusterVersion.getActive(),
                ClusterVersion.getLatest(),
                peerActiveVersion,
                peerLatestVersion));
  }

  private static LogLakeException rejectPeer(ByteBuf input, String reason) {
    input.skipBytes(input.readableBytes());
    return new LogLakeException(ErrorCode.PROTOCOL_VIOLATION, reason);
  }

  private void sendProof(ChannelHandlerContext context) {
    context.writeAndFlush(Unpooled.wrappedBuffer(computeProof(isServer)), context.voidPromise());
  }

  private byte[] computeProof(boolean ofServer) {
    return Hashing.hmacSha256(secret)
        .newHasher()
        .putBoolean(ofServer)
        .putBytes(isServer ? localNonce : remoteNonce)
        .putBytes(isServer ? remoteNonce : localNonce)
        .hash()
        .asBytes();
  }
}
