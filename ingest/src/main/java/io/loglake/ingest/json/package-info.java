/**
 * Converts the records of every format to column vectors by the rules for JSON, or rejects them.
 */
package io.loglake.ingest.json;
