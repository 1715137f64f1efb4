package io.loglake.engine.plan;

/** One ORDER BY term over an input column. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}
