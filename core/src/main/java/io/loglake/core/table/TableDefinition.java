package io.loglake.core.table;

import java.util.Map;

/**
 * A table as DDL defined it. {@code tableId} is never reused; {@code options} holds the WITH
 * clause.
 */
public record TableDefinition(
    long tableId, String name, TableSchema schema, Map<String, String> options) {}
