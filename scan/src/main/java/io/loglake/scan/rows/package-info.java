/** Decodes the rows that pass a filter into batches for the generic engine. */
package io.loglake.scan.rows;
