package io.loglake.ingest.registry;

/** A record's schema could not be fetched or parsed, so the record must be read again later. */
public final class SchemaUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  SchemaUnavailableException(int schemaId, String cause) {
    super(
        "Cannot read schema %d from the schema registry: %s".formatted(schemaId, cause),
        null,
        false,
        false);
  }
}
