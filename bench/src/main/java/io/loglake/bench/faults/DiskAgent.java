package io.loglake.bench.faults;

import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * A Java agent that imitates a hung disk without root: while a marker file exists, the calls of
 * every class outside the JDK to the JDK's file classes block. Reads of mapped memory and of open
 * streams continue.
 */
public final class DiskAgent {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Set<String> FILE_CLASSES =
      Set.of("java/nio/channels/FileChannel", "java/nio/file/Files", "java/io/RandomAccessFile");
  private static volatile CompletableFuture<?> recovery = CompletableFuture.completedFuture(null);

  private DiskAgent() {}

  public static void premain(String markerFile, Instrumentation instrumentation) {
    ClassDesc agent = ClassDesc.of(DiskAgent.class.getName());
    instrumentation.addTransformer(
        new AgentTransformer(
            FILE_CLASSES,
            ClassTransform.transformingMethodBodies(
                (builder, element) -> {
                  if (element instanceof InvokeInstruction call
                      && FILE_CLASSES.contains(call.owner().asInternalName())) {
                    builder.invokestatic(agent, "waitForDisk", ConstantDescs.MTD_void);
                  }
                  builder.with(element);
                })));
    Thread.ofPlatform().daemon().name("disk-agent").start(() -> pollMarker(Path.of(markerFile)));
  }

  /** Ignores interrupts, as a system call on a hung disk does. */
  public static void waitForDisk() {
    recovery.join();
  }

  private static void pollMarker(Path marker) {
    while (true) {
      if (!Files.exists(marker)) {
        recovery.complete(null);
      } else if (recovery.isDone()) {
        recovery = new CompletableFuture<>();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
