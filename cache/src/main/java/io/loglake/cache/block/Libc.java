package io.loglake.cache.block;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.loglake.core.LogLakeException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The memory functions of the C library. The advice numbers are those of Linux. */
final class Libc {
  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;

  private static final MethodHandle ALIGNED_ALLOC =
      link("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  private Libc() {}

  /** Returns 0 on failure. */
  static long allocateAligned(long alignmentBytes, long sizeBytes) {
    try {
      return (long) ALIGNED_ALLOC.invokeExact(alignmentBytes, sizeBytes);
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
  }

  static void adviseRange(long address, long sizeBytes, int advice) {
    try {
      MADVISE.invokeExact(address, sizeBytes, advice);
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
  }

  static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
  }

  private static MethodHandle link(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
