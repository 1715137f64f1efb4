package io.loglake.kafka.patch;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.invoke.MethodHandles;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Makes the recovery of a log fail on an I/O error. Kafka 4.4's {@code LogLoader.recoverLog} takes
 * any {@link IOException} for corruption, even a failed write of an index or a producer snapshot,
 * and deletes the segment's records and all later ones. Kafka creates its loaders in a static
 * method, so this defines the class without that exception handler.
 */
public final class LogLoaderPatch {
  private static boolean isInstalled;

  private LogLoaderPatch() {}

  /** Throws a {@link LinkageError} if this process has already loaded a log without the patch. */
  public static synchronized void install() {
    if (isInstalled) {
      return;
    }
    try {
      ClassFile classFile = ClassFile.of();
      byte[] original =
          Resources.toByteArray(Resources.getResource(UnifiedLog.class, "LogLoader.class"));
      byte[] patched =
          classFile.transformClass(
              classFile.parse(original),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString("recoverLog"),
                  (code, element) -> {
                    if (!catchesIoException(element)) {
                      code.with(element);
                    }
                  }));
      MethodHandles.privateLookupIn(UnifiedLog.class, MethodHandles.lookup()).defineClass(patched);
    } catch (IOException | IllegalAccessException exception) {
      throw new LinkageError("Unsupported Kafka version", exception);
    }
    isInstalled = true;
  }

  private static boolean catchesIoException(CodeElement element) {
    return element instanceof ExceptionCatch handler
        && handler
            .catchType()
            .filter(type -> type.name().equalsString("java/io/IOException"))
            .isPresent();
  }
}
