/** Reads records in a schema registry's wire format, and fetches and caches their schemas. */
package io.loglake.ingest.registry;
