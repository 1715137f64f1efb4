package io.loglake.kafka.patch;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicInteger;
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
      byte[] original =
          Resources.toByteArray(Resources.getResource(UnifiedLog.class, "LogLoader.class"));
      MethodHandles.privateLookupIn(UnifiedLog.class, MethodHandles.lookup())
          .defineClass(removeHandler(original));
    } catch (IOException | IllegalAccessException exception) {
      throw new UnsupportedKafkaError("cannot define LogLoader", exception);
    }
    isInstalled = true;
  }

  /** Throws unless {@code recoverLog} has exactly the one handler that this patch is meant for. */
  static byte[] removeHandler(byte[] classBytes) {
    AtomicInteger handlerCount = new AtomicInteger();
    ClassFile classFile = ClassFile.of();
    byte[] patchedBytes =
        classFile.transformClass(
            classFile.parse(classBytes),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("recoverLog"),
                (code, element) -> {
                  if (catchesIoException(element)) {
                    handlerCount.incrementAndGet();
                  } else {
                    code.with(element);
                  }
                }));
    if (handlerCount.get() != 1) {
      throw new UnsupportedKafkaError(
          "expected one handler of IOException in LogLoader.recoverLog: handlerCount="
              + handlerCount);
    }
    return patchedBytes;
  }

  private static boolean catchesIoException(CodeElement element) {
    return element instanceof ExceptionCatch handler
        && handler
            .catchType()
            .filter(type -> type.name().equalsString("java/io/IOException"))
            .isPresent();
  }
}
