package io.loglake.sql;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.Command;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The views, each stored as JSON in the catalog property {@code view/<name>}. Thread-safe. */
final class ViewDirectory {
  private static final String KEY_PREFIX = "view/";
  private static final String LAST_ID_KEY = "last-view-id";

  private final Catalog catalog;

  /** Keyed by identity: an entry lasts until the catalog replaces its property. */
  private final LoadingCache<Catalog.Property, ViewDefinition> decodedViews =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ViewDirectory::decodeView));

  ViewDirectory(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Reads the local replica, which opening the latest snapshot brings up to date. */
  Optional<ViewDefinition> findView(String name) {
    return findProperty(KEY_PREFIX + name).map(decodedViews::getUnchecked);
  }

  List<ViewDefinition> listViews() {
    return catalog.getProperties(KEY_PREFIX).values().stream()
        .map(decodedViews::getUnchecked)
        .toList();
  }

  void createView(Command.CreateView command, Supplier<ViewSchema> schemaLoader) {
    String key = KEY_PREFIX + command.name();
    while (true) {
      // Read before the schema, so that the version is never newer than the validated state.
      long version = findProperty(key).map(Catalog.Property::version).orElse(0L);
      ViewDefinition view = schemaLoader.get().defineView(command, this::allocateViewId);
      if (catalog.compareAndSetProperty(
          key, version, new String(Json.encode(view), StandardCharsets.UTF_8))) {
        return;
      }
    }
  }

  void deleteViews(List<ViewDefinition> views) {
    for (ViewDefinition view : views) {
      String key = KEY_PREFIX + view.name();
      while (findProperty(key).orElse(null) instanceof Catalog.Property property
          && decodeView(property).viewId() == view.viewId()
          && !catalog.compareAndSetProperty(key, property.version(), null)) {
        catalog.openLatestSnapshot().close();
      }
    }
  }

  private long allocateViewId() {
    while (true) {
      Catalog.Property lastId = findProperty(LAST_ID_KEY).orElse(new Catalog.Property(0, "0"));
      long viewId = Long.parseLong(lastId.value()) + 1;
      if (catalog.compareAndSetProperty(LAST_ID_KEY, lastId.version(), Long.toString(viewId))) {
        return viewId;
      }
      catalog.openLatestSnapshot().close();
    }
  }

  private Optional<Catalog.Property> findProperty(String key) {
    return Optional.ofNullable(catalog.getProperties(key).get(key));
  }

  private static ViewDefinition decodeView(Catalog.Property property) {
    ViewDefinition view =
        Json.decode(property.value().getBytes(StandardCharsets.UTF_8), ViewDefinition.class);
    if (view.formatVersion() != ViewDefinition.FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported view record: formatVersion=" + view.formatVersion());
    }
    return view;
  }
}
