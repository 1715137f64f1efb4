/** Resolves the names and types of a parsed query, and produces its logical plan. */
package io.loglake.sql.binder;
