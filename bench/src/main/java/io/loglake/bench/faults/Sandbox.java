package io.loglake.bench.faults;

import static io.loglake.bench.faults.Commands.runCommand;

import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A network namespace and a size-limited file system for each node. It lives inside private user,
 * network, mount and process namespaces, so it changes nothing on the host and disappears with the
 * runner.
 */
final class Sandbox {
  /** The command that puts the runner into its private namespaces. */
  static final List<String> UNSHARE_COMMAND =
      List.of(
          "unshare",
          "--map-root-user",
          "--net",
          "--mount",
          "--pid",
          "--fork",
          "--kill-child",
          "--mount-proc");

  private static final String SUBNET = "10.213.0.";

  /**
   * No interface has this gateway's hardware address, so packets routed to it are lost silently.
   */
  private static final String DISCARD_GATEWAY = SUBNET + 254;

  private static final int DISCARD_TABLE = 100;
  private static final int RULE_PRIORITY = 10;
  private static final String DISK_SIZE = "2g";

  private final List<String> nodeIds;
  private final Path dataDirectory;
  private final List<String> ruleOwners = new ArrayList<>();

  Sandbox(List<String> nodeIds, Path dataDirectory) throws IOException {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalStateException("The sandbox needs the namespaces of " + UNSHARE_COMMAND);
    }
    this.nodeIds = nodeIds;
    this.dataDirectory = dataDirectory;
    runCommand("mount", "-t", "tmpfs", "tmpfs", "/run");
    runIp("link set dev lo up");
    runIp("link add name hub type bridge");
    runIp("address add " + SUBNET + "1/24 dev hub");
    runIp("link set dev hub up");
    for (String nodeId : nodeIds) {
      runIp("netns add " + nodeId);
      runIp("link add name %s type veth peer name eth0 netns %s".formatted(nodeId, nodeId));
      runIp("link set dev %s master hub up".formatted(nodeId));
      for (String command :
          List.of(
              "link set dev lo up",
              "address add " + getHost(nodeId) + "/24 dev eth0",
              "link set dev eth0 up",
              "neighbour add " + DISCARD_GATEWAY + " lladdr 02:00:00:00:00:01 dev eth0",
              "route add default via " + DISCARD_GATEWAY + " table " + DISCARD_TABLE)) {
        runIp("-n " + nodeId + " " + command);
      }
      runCommand(
          "mount",
          "-t",
          "tmpfs",
          "-o",
          "size=" + DISK_SIZE,
          "tmpfs",
          Files.createDirectories(dataDirectory.resolve(nodeId)));
    }
  }

  String getHost(String nodeId) {
    return SUBNET + (10 + nodeIds.indexOf(nodeId));
  }

  List<String> getCommandPrefix(String nodeId) {
    return List.of("nsenter", "--net=/run/netns/" + nodeId);
  }

  /**
   * Drops the packets of connections that {@code callers} open to {@code callees}, whose ports are
   * not ephemeral.
   */
  void blockCalls(Collection<String> callers, Collection<String> callees) {
    for (String caller : callers) {
      for (String callee : callees) {
        addRule(caller, "to %s ipproto tcp dport 1-32767".formatted(getHost(callee)));
        addRule(callee, "to %s ipproto tcp sport 1-32767".formatted(getHost(caller)));
      }
    }
  }

  void healNetwork() {
    ruleOwners.forEach(
        nodeId -> runIp("-n %s rule delete priority %d".formatted(nodeId, RULE_PRIORITY)));
    ruleOwners.clear();
  }

  /**
   * Shrinks the node's file system to its content. That fails if the content has grown since it was
   * measured, as it can while a stopped process finishes its writes.
   */
  void fillDisk(String nodeId) throws IOException {
    FileStore store = Files.getFileStore(dataDirectory.resolve(nodeId));
    while (true) {
      long sizeBytes = measureUsedBytes(store) + 8192;
      try {
        resizeDisk(nodeId, Long.toString(sizeBytes));
        return;
      } catch (LogLakeException failure) {
        if (measureUsedBytes(store) <= sizeBytes) {
          throw failure;
        }
      }
    }
  }

  private static long measureUsedBytes(FileStore store) throws IOException {
    return store.getTotalSpace() - store.getUnallocatedSpace();
  }

  void freeDisk(String nodeId) {
    resizeDisk(nodeId, DISK_SIZE);
  }

  private void resizeDisk(String nodeId, String size) {
    runCommand(
        "mount",
        "--options-source=disable",
        "-o",
        "remount,size=" + size,
        "tmpfs",
        dataDirectory.resolve(nodeId));
  }

  private void addRule(String nodeId, String selector) {
    runIp(
        "-n %s rule add priority %d %s lookup %d"
            .formatted(nodeId, RULE_PRIORITY, selector, DISCARD_TABLE));
    ruleOwners.add(nodeId);
  }

  private static void runIp(String arguments) {
    runCommand((Object[]) ("ip " + arguments).split(" ", -1));
  }
}
