package io.loglake.core.storage;

/** A contiguous part of an object. */
public record ByteRange(long offset, int length) {}
