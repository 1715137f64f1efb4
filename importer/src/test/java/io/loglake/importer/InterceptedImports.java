package io.loglake.importer;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.function.Executable;

/** Injects actions between the catalog writes of an import. */
final class InterceptedImports {
  private InterceptedImports() {}

  /** Runs {@code action} before (odd {@code eventNumber}) or after (even) a write. */
  static Catalog interceptWrites(Catalog catalog, int eventNumber, Executable action) {
    AtomicInteger eventCount = new AtomicInteger();
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          boolean isWrite =
              method.getName().equals("changeDefinitions")
                  || (method.getName().equals("compareAndSetProperty")
                      && arguments[0].toString().contains("/import/"));
          if (isWrite && eventCount.incrementAndGet() == eventNumber) {
            action.execute();
          }
          Object result;
          try {
            result = method.invoke(catalog, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
          if (isWrite && eventCount.incrementAndGet() == eventNumber) {
            action.execute();
          }
          return result;
        });
  }
}
