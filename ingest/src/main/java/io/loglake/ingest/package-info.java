/** Source topics, checkpoint files, and the ingest state in the catalog. */
package io.loglake.ingest;
