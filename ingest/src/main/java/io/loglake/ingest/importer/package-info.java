/**
 * {@code loglake import}: reads CSV and JSON files, and produces their records to a table's topic.
 */
package io.loglake.ingest.importer;
