package io.loglake.catalog.state;

import io.loglake.catalog.Catalog.Property;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.TreePMap;

/** Tables and properties that hold either all changes of each transaction or none. */
record CatalogView(SnapshotState snapshot, TreePMap<String, Property> properties) {
  Map<String, Property> getProperties(String keyPrefix) {
    return new TreeMap<>(properties.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE));
  }
}
