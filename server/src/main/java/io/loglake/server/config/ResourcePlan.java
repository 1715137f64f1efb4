package io.loglake.server.config;

import com.sun.management.OperatingSystemMXBean;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Divides a process's cores and memory among its roles. Memory given to no role is left to the JVM
 * and the page cache.
 */
public record ResourcePlan(Set<Role> roles, int coreCount, long memoryBytes) {
  private static final long MIB = 1L << 20;
  private static final long GIB = 1L << 30;

  /** The largest heap with compressed object pointers. */
  private static final long MAX_HEAP_BYTES = 30 * GIB;

  private static final long MAX_PRETOUCHED_HEAP_BYTES = 6 * GIB;

  /** A role's claim on memory relative to the others, and how it uses its share. */
  private record Profile(
      int weight,
      double heapFraction,
      long minHeapBytes,
      long maxHeapBytes,
      double offHeapFraction) {}

  private static Profile getProfile(Role role) {
    return switch (role) {
      case CATALOG -> new Profile(1, 0.60, 192 * MIB, 16 * GIB, 0.05);
      case BLOB -> new Profile(1, 0.50, 256 * MIB, 4 * GIB, 0.15);
      case KAFKA -> new Profile(1, 0.35, 384 * MIB, 4 * GIB, 0.05);
      case WRITER -> new Profile(4, 0.70, 512 * MIB, MAX_HEAP_BYTES, 0.10);
      case QUERY -> new Profile(6, 0.28, 384 * MIB, MAX_HEAP_BYTES, 0.52);
    };
  }

  public static ResourcePlan create(Set<Role> roles, Settings settings) {
    int coreCount = settings.get(ServerSettings.CORES);
    long memoryBytes = settings.get(ServerSettings.MEMORY);
    return new ResourcePlan(
        roles,
        coreCount > 0 ? coreCount : Runtime.getRuntime().availableProcessors(),
        memoryBytes > 0 ? memoryBytes : getMachineMemoryBytes());
  }

  /** Returns the memory of the machine, or the limit of the container. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public static int getMemoryWeight(Role role) {
    return getProfile(role).weight();
  }

  /**
   * The query role, else the writer role, may use every core. Roles that mostly wait for I/O
   * overlap with it.
   */
  public int getCoreCount(Role role) {
    boolean isPrimary =
        roles.size() == 1
            || role == Role.QUERY
            || (role == Role.WRITER && !roles.contains(Role.QUERY));
    return isPrimary ? coreCount : Math.ceilDiv(coreCount, role == Role.WRITER ? 2 : 4);
  }

  /**
   * Returns the share of {@code role} in the JVM's actual heap, which a user's flag may have
   * changed.
   */
  public long getHeapBytes(Role role, long actualHeapBytes) {
    return (long)
        ((double) actualHeapBytes
            * planHeapBytes(role)
            / roles.stream().mapToLong(this::planHeapBytes).sum());
  }

  public long getOffHeapBytes(Role role) {
    return (long) (getShareBytes(role) * getProfile(role).offHeapFraction());
  }

  public List<String> getJvmOptions() {
    long heapBytes = Math.min(MAX_HEAP_BYTES, roles.stream().mapToLong(this::planHeapBytes).sum());
    long directBytes =
        roles.stream().mapToLong(this::getOffHeapBytes).sum() + Math.max(heapBytes, 512 * MIB);
    // A busy heap would shrink after each full collection and fault its pages in again.
    long minHeapBytes =
        roles.contains(Role.WRITER) || roles.contains(Role.QUERY)
            ? Math.min(heapBytes, coreCount * 3 * GIB)
            : Math.min(heapBytes / 2, 512 * MIB);
    List<String> options =
        new ArrayList<>(
            List.of(
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx" + heapBytes / MIB + "m",
                "-XX:MaxDirectMemorySize=" + directBytes / MIB + "m",
                "-XX:ActiveProcessorCount=" + coreCount,
                "-XX:+UseCompactObjectHeaders",
                // Below this, loading classes starts full collections.
                "-XX:MetaspaceSize=256m",
                // At the default of 15%, compiled code starts a full collection during warm-up.
                "-XX:SweeperThreshold=50",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem"));
    // The JVM refuses an initial heap above the user's maximum, which a file of flags may set too.
    if (Stream.of("LOGLAKE_JAVA_OPTS", "_JAVA_OPTIONS")
        .map(name -> System.getenv().getOrDefault(name, ""))
        .noneMatch(
            Pattern.compile("-Xmx|-XX:(MaxHeapSize|VMOptionsFile|Flags)=|(^|\\s)@")
                .asPredicate())) {
      options.add("-Xms" + minHeapBytes / MIB + "m");
    }
    if (roles.contains(Role.QUERY) || roles.contains(Role.WRITER)) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (roles.contains(Role.WRITER)) {
      // Each table's reader thread would otherwise keep a native copy of its largest response.
      options.add("-Djdk.nio.maxCachedBufferSize=" + MIB / 4);
    }
    if (roles.equals(Set.of(Role.WRITER))) {
      // Buffered rows outlive a young collection, so survivor spaces only copy them again.
      options.addAll(
          List.of("-XX:+AlwaysTenure", "-XX:SurvivorRatio=50", "-XX:-UseAdaptiveSizePolicy"));
    }
    if (roles.contains(Role.QUERY)) {
      // The compiler otherwise spends a sixth of a node's warm-up on inlining the parser's
      // lookahead.
      options.add("-XX:CompileCommand=quiet");
      options.add("-XX:CompileCommand=dontinline,io.loglake.sql.parser.generated.*::jj_*");
    }
    if (isCollectorSelected()) {
      return options;
    }
    if (coreCount == 1 && heapBytes <= 3 * GIB) {
      options.add("-XX:+UseSerialGC");
    } else if (roles.equals(Set.of(Role.WRITER))) {
      // No request waits for a writer, so throughput counts and pauses do not.
      options.add("-XX:+UseParallelGC");
    } else {
      // Large regions keep column batches and RPC messages out of humongous allocation.
      options.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=50",
              // The adaptive threshold falls to zero beside a large young generation, and then each
              // large array starts a marking cycle.
              "-XX:-G1UseAdaptiveIHOP",
              "-XX:G1HeapRegionSize="
                  + Math.clamp(Long.highestOneBit(heapBytes / MIB / 128), 2, 32)
                  + "m"));
    }
    return options;
  }

  /**
   * Returns the flags of a node that does not share its machine with a local cluster. A small query
   * node touches its heap at start, because page faults otherwise lengthen its collection pauses
   * sixfold on virtual machines; see journal/design/lookups.md.
   */
  public List<String> getServerJvmOptions() {
    List<String> options = new ArrayList<>(getJvmOptions());
    if (roles.contains(Role.QUERY)
        && roles.stream().mapToLong(this::planHeapBytes).sum() <= MAX_PRETOUCHED_HEAP_BYTES) {
      options.add("-XX:+AlwaysPreTouch");
    }
    return options;
  }

  /** Returns whether the environment names a collector. The JVM refuses to start with two. */
  private static boolean isCollectorSelected() {
    return Stream.of("LOGLAKE_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .map(name -> System.getenv().getOrDefault(name, ""))
        .anyMatch(Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah)GC").asPredicate());
  }

  private long planHeapBytes(Role role) {
    Profile profile = getProfile(role);
    return Math.clamp(
        (long) (getShareBytes(role) * profile.heapFraction()),
        profile.minHeapBytes(),
        profile.maxHeapBytes());
  }

  private long getShareBytes(Role role) {
    return memoryBytes
        * getMemoryWeight(role)
        / roles.stream().mapToInt(ResourcePlan::getMemoryWeight).sum();
  }
}
