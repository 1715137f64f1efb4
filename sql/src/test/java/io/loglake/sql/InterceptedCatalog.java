package io.loglake.sql;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A replica that learns of users only in quorum reads. Each hook runs once. */
final class InterceptedCatalog {
  final Catalog proxy =
      Reflection.newProxy(
          Catalog.class, (_, method, arguments) -> interceptCall(method, arguments));
  final AtomicReference<Runnable> quorumReadHook = new AtomicReference<>(() -> {});

  /** Runs once a snapshot has been opened. */
  final AtomicReference<Runnable> snapshotReadHook = new AtomicReference<>(() -> {});

  final AtomicReference<Runnable> preCommitHook = new AtomicReference<>(() -> {});
  final Set<CatalogSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** The keys that the builders of committed batches have passed to {@code findProperty}. */
  final Set<Object> batchPropertyKeys = ConcurrentHashMap.newKeySet();

  boolean hasExpiredSnapshots;
  int quorumReadCount;
  private final Catalog delegate;
  private Map<String, Catalog.Property> users = Map.of();

  InterceptedCatalog(Catalog delegate) {
    this.delegate = delegate;
  }

  @SuppressWarnings("unchecked") // The argument of changeDefinitions.
  private Object interceptCall(Method method, Object[] arguments) throws Throwable {
    switch (method.getName()) {
      case "getProperties" -> {
        return users;
      }
      case "openLatestSnapshot" -> {
        quorumReadHook.getAndSet(() -> {}).run();
        quorumReadCount++;
        users = Map.copyOf(delegate.getProperties(UserAccount.KEY_PREFIX));
      }
      case "openSnapshot" -> {
        if (hasExpiredSnapshots) {
          throw new LogLakeException(
              ErrorCode.SNAPSHOT_EXPIRED, "Expired: snapshotId=" + arguments[0]);
        }
      }
      case "changeDefinitions" -> {
        var builder = (Consumer<DefinitionBatch>) arguments[0];
        arguments[0] =
            (Consumer<DefinitionBatch>)
                batch -> {
                  builder.accept(trackBatch(batch));
                  preCommitHook.getAndSet(() -> {}).run();
                };
      }
      default -> {}
    }
    Object result = invokeMethod(delegate, method, arguments);
    return result instanceof CatalogSnapshot snapshot ? trackSnapshot(snapshot) : result;
  }

  private DefinitionBatch trackBatch(DefinitionBatch batch) {
    return Reflection.newProxy(
        DefinitionBatch.class,
        (_, method, arguments) -> {
          if (method.getName().equals("findProperty")) {
            batchPropertyKeys.add(arguments[0]);
          }
          return invokeMethod(batch, method, arguments);
        });
  }

  private CatalogSnapshot trackSnapshot(CatalogSnapshot snapshot) {
    openSnapshots.add(snapshot);
    snapshotReadHook.getAndSet(() -> {}).run();
    return Reflection.newProxy(
        CatalogSnapshot.class,
        (_, method, arguments) -> {
          if (method.getName().equals("close")) {
            openSnapshots.remove(snapshot);
          }
          return invokeMethod(snapshot, method, arguments);
        });
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }
}
