package io.loglake.catalog.state;

/** The last delta that a replica has applied. */
public record Position(String catalogId, long sequence) {
  public boolean includes(Position other) {
    return catalogId.equals(other.catalogId) && sequence >= other.sequence;
  }
}
