/** Decodes Avro's binary encoding with the schema that wrote the record. */
package io.loglake.ingest.avro;
