package io.loglake.catalog;

/** The last delta that a replica has applied. */
record Position(String catalogId, long sequence) {
  boolean includes(Position other) {
    return catalogId.equals(other.catalogId) && sequence >= other.sequence;
  }
}
