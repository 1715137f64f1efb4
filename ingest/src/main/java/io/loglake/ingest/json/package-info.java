/**
 * Converts JSON records, and by the same rules decoded binary ones, to column vectors, or rejects
 * them.
 */
package io.loglake.ingest.json;
