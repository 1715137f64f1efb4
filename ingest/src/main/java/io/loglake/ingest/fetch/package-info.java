/** Fetches, validates and decodes Kafka record batches. */
package io.loglake.ingest.fetch;
