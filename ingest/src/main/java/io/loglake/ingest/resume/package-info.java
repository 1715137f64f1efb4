/** Resumes stopped partitions at the position that neither skips nor repeats a record. */
package io.loglake.ingest.resume;
