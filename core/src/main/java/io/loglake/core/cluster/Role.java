package io.loglake.core.cluster;

/** The services that a node can run. A writer also compacts. */
public enum Role {
  CATALOG,
  BLOB,
  WRITER,
  QUERY,
  KAFKA
}
