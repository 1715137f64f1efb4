package io.loglake.bench.faults;

import java.io.IOException;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Set;

/**
 * A Java agent that shifts the wall clock of one process by the milliseconds written in a file. It
 * redirects the clock calls of every class outside the JDK, libraries included. The monotonic clock
 * is unchanged.
 */
public final class ClockAgent {
  private static final Set<String> CLOCK_METHODS =
      Set.of(
          "java/lang/System.currentTimeMillis()J",
          "java/time/Instant.now()Ljava/time/Instant;",
          "java/time/Clock.systemUTC()Ljava/time/Clock;");
  private static final ClassDesc AGENT = ClassDesc.of(ClockAgent.class.getName());
  private static final ClassTransform REDIRECTION =
      ClassTransform.transformingMethodBodies(
          (builder, element) -> {
            if (element instanceof InvokeInstruction call
                && CLOCK_METHODS.contains(
                    call.owner().asInternalName() + "." + call.name() + call.type())) {
              builder.invokestatic(AGENT, call.name().stringValue(), call.typeSymbol());
            } else {
              builder.with(element);
            }
          });
  private static volatile long offsetMillis;

  private ClockAgent() {}

  public static void premain(String offsetFile, Instrumentation instrumentation) {
    instrumentation.addTransformer(
        new AgentTransformer(
            Set.of("currentTimeMillis", "java/time/Instant", "systemUTC"), REDIRECTION));
    Thread.ofPlatform()
        .daemon()
        .name("clock-agent")
        .start(
            () -> {
              while (true) {
                try {
                  offsetMillis = Long.parseLong(Files.readString(Path.of(offsetFile)));
                  Thread.sleep(200);
                } catch (IOException | InterruptedException _) {
                  return;
                }
              }
            });
  }

  public static long currentTimeMillis() {
    return System.currentTimeMillis() + offsetMillis;
  }

  public static Instant now() {
    return Instant.now().plusMillis(offsetMillis);
  }

  public static Clock systemUTC() {
    return ((InstantSource) ClockAgent::now).withZone(ZoneOffset.UTC);
  }
}
