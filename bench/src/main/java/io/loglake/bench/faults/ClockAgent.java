package io.loglake.bench.faults;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that shifts the wall clock of one process by the milliseconds written in a file. It
 * redirects the clock calls of every class outside the JDK, libraries included. The monotonic clock
 * is unchanged.
 */
public final class ClockAgent implements ClassFileTransformer {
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
    instrumentation.addTransformer(new ClockAgent());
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

  /** Writes the jar that {@code -javaagent} needs. The class itself comes from the class path. */
  static void writeJar(Path path) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
    new JarOutputStream(Files.newOutputStream(path), manifest).close();
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String name,
      @Nullable Class<?> redefined,
      ProtectionDomain domain,
      byte[] bytes) {
    if (loader == null
        || !loader.equals(ClassLoader.getSystemClassLoader())
        || name.startsWith("ch/qos/logback/")) {
      return null;
    }
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    if (!text.contains("currentTimeMillis")
        && !text.contains("java/time/Instant")
        && !text.contains("systemUTC")) {
      return null;
    }
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver()
                    .orElse(ClassHierarchyResolver.ofResourceParsing(loader))));
    return classFile.transformClass(classFile.parse(bytes), REDIRECTION);
  }
}
