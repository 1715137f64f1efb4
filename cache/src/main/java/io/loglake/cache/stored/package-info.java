/**
 * The stored segment of a compacted file: its writer, its reader and its verifier. The format is in
 * docs/internals/storage-format.md. Each {@code *Slice} class reads and writes one kind of stream.
 */
package io.loglake.cache.stored;
