package io.loglake.core.cluster;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.Release;
import java.util.function.IntConsumer;

/**
 * The version of the messages and stored forms that this process may write. It reads all versions
 * from {@link #FIRST} to {@link #LATEST} at any time. The catalog activates a version once every
 * node supports it. See docs/internals/cluster-versions.md.
 */
public final class ClusterVersion {
  /** The version of release 0.2.0. Programs of earlier releases cannot connect. */
  public static final int FIRST = 6;

  /** The highest version that this build supports. */
  private static final int LATEST = 6;

  /** The catalog property with the active version. Its absence means {@link #FIRST}. */
  public static final String PROPERTY_KEY = "cluster/version";

  private static volatile int activeVersion = FIRST;
  private static IntConsumer activationListener = _ -> {};

  private ClusterVersion() {}

  public static int getLatest() {
    return LATEST;
  }

  /** Returns the highest version that this process knows to be active. It never decreases. */
  public static int getActive() {
    return activeVersion;
  }

  /** Returns whether every node reads the messages and stored forms of {@code version}. */
  public static boolean isActive(int version) {
    return version <= activeVersion;
  }

  /** {@code listener} receives each higher version before it is checked or becomes active. */
  public static synchronized void setActivationListener(IntConsumer listener) {
    activationListener = listener;
  }

  /** Raises the active version. Throws if this build does not support {@code version}. */
  public static synchronized void activateVersion(int version) {
    if (version > activeVersion) {
      activationListener.accept(version);
      checkSupported(version);
      activeVersion = version;
    }
  }

  /** Throws {@code FEATURE_NOT_SUPPORTED} if this build cannot read data of {@code version}. */
  public static void checkSupported(int version) {
    if (version > LATEST) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "The cluster was upgraded past release %s; install the newer release: clusterVersion=%d, latestSupportedVersion=%d"
              .formatted(Release.NUMBER, version, LATEST));
    }
  }

  /** Returns whether this process and a peer with the given versions have a version in common. */
  public static boolean isCompatible(int peerActiveVersion, int peerLatestVersion) {
    return peerActiveVersion <= LATEST && activeVersion <= peerLatestVersion;
  }
}
