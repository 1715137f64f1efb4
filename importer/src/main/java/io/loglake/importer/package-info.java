/**
 * {@code loglake import}: reads JSON, CSV and text files, and commits their rows together with the
 * import's progress.
 */
package io.loglake.importer;
