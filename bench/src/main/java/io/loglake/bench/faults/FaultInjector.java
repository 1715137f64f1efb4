package io.loglake.bench.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.cluster.Role;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time into a cluster and undoes it. The seed decides targets and durations.
 */
final class FaultInjector {
  private static final int FLIPPED_FILE_COUNT = 20;

  private final FaultCluster cluster;
  private final LocalCluster nodes;
  private final Random random;

  /** A fault whose random choices are made. */
  record Plan(FaultKind kind, List<String> nodeIds, Duration duration, boolean isReversed) {
    @Override
    public String toString() {
      return "%s %s for %d s%s"
          .formatted(
              kind,
              kind == FaultKind.RESTART_ALL ? "all nodes" : String.join(",", nodeIds),
              duration.toSeconds(),
              isReversed ? ", reversed" : "");
    }
  }

  FaultInjector(FaultCluster cluster, long seed) {
    this.cluster = cluster;
    this.nodes = cluster.getLocalCluster();
    this.random = new Random(seed);
  }

  /**
   * Draws the parameters of a fault on a node of {@code role}, or of a random role if it is null. A
   * long fault lasts 65 s, past every lease and timeout.
   */
  static Plan drawPlan(
      FaultKind kind, @Nullable Role role, boolean allowsLongFault, Random random) {
    List<Role> roles =
        role != null
            ? List.of(role)
            : kind == FaultKind.FLIP_BITS
                ? List.of(Role.CATALOG, Role.BLOB, Role.QUERY)
                : List.of(Role.values());
    List<String> roleNodeIds = FaultCluster.getNodeIds(pick(roles, random));
    String nodeId = pick(roleNodeIds, random);
    List<String> allIds =
        Arrays.stream(Role.values())
            .flatMap(each -> FaultCluster.getNodeIds(each).stream())
            .toList();
    List<String> nodeIds =
        switch (kind) {
          case KILL_MINORITY, CUT_MINORITY ->
              Arrays.stream(Role.values())
                  .map(each -> pick(FaultCluster.getNodeIds(each), random))
                  .toList();
          case CUT_LINK ->
              List.of(
                  nodeId,
                  pick(allIds.stream().filter(other -> !other.equals(nodeId)).toList(), random));
          case KILL_MAJORITY ->
              roleNodeIds.stream().filter(other -> !other.equals(nodeId)).toList();
          case OVERLAP -> {
            List<String> shuffled = new ArrayList<>(roleNodeIds);
            Collections.shuffle(shuffled, random);
            yield shuffled.subList(0, 3);
          }
          case RESTART_ALL -> allIds;
          case ROLL_BACK_CATALOG, SECOND_OWNER -> FaultCluster.getNodeIds(Role.CATALOG);
          default -> List.of(nodeId);
        };
    boolean isLong =
        Set.of(FaultKind.PAUSE, FaultKind.KILL_MINORITY, FaultKind.CUT_MINORITY).contains(kind)
            && allowsLongFault
            && random.nextInt(3) == 0;
    return new Plan(
        kind,
        nodeIds,
        Duration.ofSeconds(isLong ? 65 : kind == FaultKind.RESTART_ALL ? 1 : random.nextInt(4, 17)),
        (kind == FaultKind.ONE_WAY_CUT || kind == FaultKind.JUMP_CLOCK) && random.nextBoolean());
  }

  /** Returns once the fault is undone and the nodes that it stopped serve again. */
  void injectFault(Plan plan) throws IOException {
    List<String> targets = plan.nodeIds();
    String nodeId = targets.getFirst();
    switch (plan.kind()) {
      case KILL, KILL_MINORITY -> {
        nodes.killNodes(targets);
        sleep(plan.duration());
      }
      case KILL_MAJORITY -> {
        nodes.killNodes(targets);
        for (String target : targets) {
          sleep(plan.duration());
          nodes.launchNodes(List.of(target));
        }
      }
      case STOP -> {
        nodes.stopNodes(targets);
        sleep(plan.duration());
      }
      case PAUSE -> pauseNode(nodeId, plan.duration());
      case ISOLATE, CUT_MINORITY, CUT_LINK, ONE_WAY_CUT -> cutNetwork(plan);
      case OVERLAP -> overlapFaults(nodeId, targets.get(1), targets.get(2), plan.duration());
      case FLAP -> flapNode(nodeId);
      case WIPE_DISK -> {
        nodes.killNodes(targets);
        clearDirectory(cluster.getDataDirectory(nodeId));
        rebootSometimes(nodeId);
      }
      case ROLL_BACK_DISK -> rollBackDisk(nodeId, plan.duration());
      case FLIP_BITS -> {
        flipBits(nodeId);
        sleep(plan.duration());
        nodes.killNodes(targets);
      }
      case FILL_DISK -> {
        cluster.sendSignal(nodeId, "STOP");
        cluster.getSandbox().fillDisk(nodeId);
        cluster.sendSignal(nodeId, "CONT");
        if (random.nextBoolean()) {
          sleep(Duration.ofSeconds(3));
          nodes.killNodes(targets);
          nodes.launchNodes(targets);
        }
        sleep(plan.duration());
        cluster.getSandbox().freeDisk(nodeId);
      }
      case JUMP_CLOCK -> {
        cluster.setClockOffset(
            nodeId,
            pick(List.of(Duration.ofMinutes(1), Duration.ofHours(2), Duration.ofDays(3)), random)
                .multipliedBy(plan.isReversed() ? -1 : 1));
        sleep(plan.duration());
        cluster.setClockOffset(nodeId, Duration.ZERO);
      }
      case ROLL_BACK_CATALOG -> rollBackCatalog(targets, plan.duration());
      case SECOND_OWNER -> {
        try (var faults = new CatalogFaults(nodes.getSettings())) {
          faults.restoreIntoSecondCatalog(
              Files.createTempDirectory(nodes.getDirectory(), "second-catalog-"));
        }
      }
      case RESTART_ALL -> {
        nodes.killNodes(targets);
        for (String target : targets) {
          clearDirectory(cluster.getWitnessDirectory(target));
        }
      }
    }
    // Kafka stops itself when its disk is full; a service manager would restart it.
    if (plan.kind() != FaultKind.PAUSE && plan.kind() != FaultKind.JUMP_CLOCK) {
      nodes.startNodes(targets);
    }
  }

  private void pauseNode(String nodeId, Duration duration) {
    cluster.sendSignal(nodeId, "STOP");
    sleep(duration);
    cluster.sendSignal(nodeId, "CONT");
  }

  private void cutNetwork(Plan plan) {
    List<String> side =
        plan.kind() == FaultKind.CUT_LINK ? plan.nodeIds().subList(0, 1) : plan.nodeIds();
    List<String> otherSide =
        (plan.kind() == FaultKind.CUT_LINK ? plan.nodeIds() : cluster.getAllNodeIds())
            .stream().filter(nodeId -> !side.contains(nodeId)).toList();
    if (plan.kind() != FaultKind.ONE_WAY_CUT || !plan.isReversed()) {
      cluster.getSandbox().blockCalls(side, otherSide);
    }
    if (plan.kind() != FaultKind.ONE_WAY_CUT || plan.isReversed()) {
      cluster.getSandbox().blockCalls(otherSide, side);
    }
    sleep(plan.duration());
    cluster.getSandbox().healNetwork();
  }

  /**
   * The isolated node misses writes and the rolled-back one forgets them, so for a while only the
   * paused node has them, and the two others form a majority.
   */
  private void overlapFaults(
      String isolatedId, String pausedId, String rolledBackId, Duration duration)
      throws IOException {
    List<String> otherIds =
        cluster.getAllNodeIds().stream().filter(nodeId -> !nodeId.equals(isolatedId)).toList();
    cluster.getSandbox().blockCalls(List.of(isolatedId), otherIds);
    cluster.getSandbox().blockCalls(otherIds, List.of(isolatedId));
    rollBackDisk(rolledBackId, duration.plusSeconds(12));
    cluster.sendSignal(pausedId, "STOP");
    cluster.getSandbox().healNetwork();
    nodes.launchNodes(List.of(rolledBackId));
    sleep(duration.plusSeconds(12));
    cluster.sendSignal(pausedId, "CONT");
  }

  /**
   * Writers stop until a backup has every commit, so that the restore repeats no record and the
   * checker's rules apply unchanged. Queries continue, and must fail until the restore.
   */
  private void rollBackCatalog(List<String> memberIds, Duration age) throws IOException {
    List<String> writerIds = FaultCluster.getNodeIds(Role.WRITER);
    String staleId = pick(memberIds, random);
    nodes.killNodes(List.of(staleId));
    sleep(age);
    nodes.killNodes(writerIds);
    try (var faults = new CatalogFaults(nodes.getSettings())) {
      faults.waitForBackup();
    }
    nodes.killNodes(memberIds);
    for (String memberId : memberIds) {
      if (!memberId.equals(staleId)) {
        clearDirectory(cluster.getDataDirectory(memberId));
      }
      rebootSometimes(memberId);
    }
    nodes.launchNodes(memberIds);
    try (var faults = new CatalogFaults(nodes.getSettings())) {
      faults.restoreBackup();
    } finally {
      nodes.startNodes(writerIds);
    }
  }

  private void flapNode(String nodeId) {
    for (int round = 0; round < 3; round++) {
      if (random.nextBoolean()) {
        pauseNode(nodeId, Duration.ofMillis(random.nextInt(1000, 8000)));
      } else {
        nodes.killNodes(List.of(nodeId));
        nodes.launchNodes(List.of(nodeId));
      }
      sleep(Duration.ofMillis(random.nextInt(500, 5000)));
    }
    nodes.killNodes(List.of(nodeId));
  }

  private void rollBackDisk(String nodeId, Duration age) throws IOException {
    Path data = cluster.getDataDirectory(nodeId);
    Path copy = nodes.getDirectory().resolve("disk-copy");
    cluster.sendSignal(nodeId, "STOP");
    sleep(Duration.ofMillis(100));
    Commands.runCommand("cp", "-a", "--sparse=always", data, copy);
    cluster.sendSignal(nodeId, "CONT");
    sleep(age);
    nodes.killNodes(List.of(nodeId));
    clearDirectory(data);
    Commands.runCommand("cp", "-a", "--sparse=always", copy.resolve("."), data);
    MoreFiles.deleteRecursively(copy, RecursiveDeleteOption.ALLOW_INSECURE);
    rebootSometimes(nodeId);
  }

  /** Flips one bit in each of several files, within the part before any preallocated zeros. */
  private void flipBits(String nodeId) throws IOException {
    cluster.sendSignal(nodeId, "STOP");
    sleep(Duration.ofMillis(100));
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(nodeId))) {
      List<Path> files =
          paths
              .filter(Files::isRegularFile)
              .sorted()
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.shuffle(files, random);
      for (Path path :
          files.subList(0, Math.min(files.size(), 1 + random.nextInt(FLIPPED_FILE_COUNT)))) {
        byte[] content = Files.readAllBytes(path);
        int length = content.length;
        while (length > 0 && content[length - 1] == 0) {
          length--;
        }
        if (length > 0) {
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            int position = random.nextInt(length);
            file.seek(position);
            file.write(content[position] ^ 1 << random.nextInt(Byte.SIZE));
          }
        }
      }
    } finally {
      cluster.sendSignal(nodeId, "CONT");
    }
  }

  private void rebootSometimes(String nodeId) throws IOException {
    if (random.nextBoolean()) {
      clearDirectory(cluster.getWitnessDirectory(nodeId));
    }
  }

  private static void clearDirectory(Path path) throws IOException {
    MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void sleep(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  private static <T> T pick(List<T> values, Random random) {
    return values.get(random.nextInt(values.size()));
  }
}
