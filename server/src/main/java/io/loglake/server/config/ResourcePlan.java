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

  /** Classes, compiled code, thread stacks, compiler arenas and Zstandard contexts. */
  private static final long JVM_OVERHEAD_BYTES = 400 * MIB;

  private static final long OPERATING_SYSTEM_BYTES = 256 * MIB;
  private static final double COLLECTOR_OVERHEAD_FRACTION = 0.05;
  private static final long MIN_CACHE_BYTES = 256 * MIB;

  /**
   * Methods that run once per query, block or page and have large call trees. Inlined, they make
   * single compilations take seconds; see journal/design/cold-start.md.
   */
  private static final List<String> NOT_INLINED_METHODS =
      List.of(
          "com.github.benmanes.caffeine.cache.BoundedLocalCache::*",
          "io.loglake.cache.segment.SegmentReader::*",
          "io.loglake.cache.block.Block::allocate",
          "io.loglake.cache.block.Block::create",
          "io.loglake.cache.block.BlockCache::*",
          "io.loglake.cache.block.BlockMemory::*",
          "io.loglake.cache.block.ChangeBitmap::add*",
          "io.loglake.cache.block.IntRanges::*",
          "io.loglake.cache.block.NativeArray::resize",
          "io.loglake.cache.column.PackedIntegers::addInts",
          "io.loglake.cache.segment.SegmentBuilder::*",
          "io.loglake.engine.expression.NodeFactory::*",
          "io.loglake.format.FetchedRows::decode*",
          "io.loglake.format.encoding.PageCodec::*",
          "io.loglake.query.*::*",
          "io.loglake.scan.*::tryOpen*",
          "io.loglake.scan.filter.ScanFilter::*",
          "io.loglake.scan.task.ScanTask::*",
          "io.loglake.server.*::*",
          "io.loglake.sql.*::*",
          "java.lang.String::format*",
          "java.util.stream.AbstractPipeline::evaluate*");

  /**
   * Four times the defaults. Most methods near those cost more to optimize than that saves in a
   * node's first minutes; see journal/design/cold-start.md.
   */
  private static final List<String> OPTIMIZATION_THRESHOLDS =
      List.of(
          "-XX:Tier4InvocationThreshold=20000",
          "-XX:Tier4MinInvocationThreshold=2400",
          "-XX:Tier4CompileThreshold=60000",
          "-XX:Tier4BackEdgeThreshold=160000");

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
      case QUERY -> new Profile(6, 0.28, 384 * MIB, MAX_HEAP_BYTES, 0.60);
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

  /** The query cache gets no more than all other uses leave of {@code memoryBytes}. */
  public long getOffHeapBytes(Role role) {
    long shareBytes = (long) (getShareBytes(role) * getProfile(role).offHeapFraction());
    if (role != Role.QUERY) {
      return shareBytes;
    }
    long remainingBytes =
        memoryBytes
            - (long) (planHeapBytes() * (1 + COLLECTOR_OVERHEAD_FRACTION))
            - planDirectBytes()
            - JVM_OVERHEAD_BYTES
            - OPERATING_SYSTEM_BYTES;
    return Math.min(shareBytes, Math.max(MIN_CACHE_BYTES, remainingBytes));
  }

  public List<String> getJvmOptions() {
    long heapBytes = planHeapBytes();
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
                "-XX:MaxDirectMemorySize=" + planDirectBytes() / MIB + "m",
                // Each thread otherwise keeps a direct buffer as large as its largest read or
                // write.
                "-Djdk.nio.maxCachedBufferSize="
                    + (roles.contains(Role.QUERY) || roles.contains(Role.WRITER)
                        ? MIB / 4
                        : 16 * MIB),
                "-XX:TrimNativeHeapInterval=10000",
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
    if (roles.equals(Set.of(Role.WRITER))) {
      // Buffered rows outlive a young collection, so survivor spaces only copy them again.
      options.addAll(
          List.of("-XX:+AlwaysTenure", "-XX:SurvivorRatio=50", "-XX:-UseAdaptiveSizePolicy"));
    }
    if (roles.contains(Role.QUERY)) {
      // Spills to vector registers make the kernels 3% slower than spills to the stack.
      options.add("-XX:-UseFPUForSpilling");
      options.addAll(OPTIMIZATION_THRESHOLDS);
      options.add("-XX:CompileCommand=quiet");
      NOT_INLINED_METHODS.forEach(
          pattern -> options.add("-XX:CompileCommand=dontinline," + pattern));
      if (coreCount == 2 || coreCount == 3) {
        // The default has one optimizing compiler thread, which bounds the warm-up.
        options.add("-XX:CICompilerCount=3");
      }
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
    if (roles.contains(Role.QUERY) && planHeapBytes() <= MAX_PRETOUCHED_HEAP_BYTES) {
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

  /** Returns the limit of the direct buffers, which network and file I/O use. */
  private long planDirectBytes() {
    long roleBytes =
        roles.stream().filter(role -> role != Role.QUERY).mapToLong(this::getOffHeapBytes).sum();
    return roleBytes
        + (roles.contains(Role.QUERY)
            ? Math.max(memoryBytes / 20, 192 * MIB)
            : Math.max(memoryBytes / 10, 512 * MIB));
  }

  private long planHeapBytes() {
    return Math.min(MAX_HEAP_BYTES, roles.stream().mapToLong(this::planHeapBytes).sum());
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
