package io.loglake.bench.faults;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.instrument.ClassFileTransformer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code classTransform} to each class on the class path whose bytes contain one of {@code
 * symbols}, except for the logger's and the agents' own classes.
 */
public record AgentTransformer(Set<String> symbols, ClassTransform classTransform)
    implements ClassFileTransformer {
  /** Writes the jar that {@code -javaagent} needs. The class itself comes from the class path. */
  public static void writeJar(Path path, Class<?> agent) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", agent.getName());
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
        || name.startsWith("ch/qos/logback/")
        || name.matches("io/loglake/bench/faults/\\w+Agent")) {
      return null;
    }
    if (symbols.stream().noneMatch(new String(bytes, StandardCharsets.ISO_8859_1)::contains)) {
      return null;
    }
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver()
                    .orElse(ClassHierarchyResolver.ofResourceParsing(loader))));
    return classFile.transformClass(classFile.parse(bytes), classTransform);
  }
}
