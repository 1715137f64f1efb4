/** Converts JSON records to column vectors, or rejects them. */
package io.loglake.ingest.json;
