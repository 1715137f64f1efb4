package io.loglake.core.table;

/** The next offset to read from a source partition, with the last record's leader epoch or -1. */
public record SourcePosition(String topicId, long nextOffset, int leaderEpoch) {}
