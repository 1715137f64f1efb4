/** Parses statements: queries with Apache Calcite, and other commands directly. */
package io.loglake.sql.parser;
