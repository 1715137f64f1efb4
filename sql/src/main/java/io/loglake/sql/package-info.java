/** SQL sessions: statements, transactions, DDL, users and system tables. */
package io.loglake.sql;
