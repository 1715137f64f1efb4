/** Parses {@code .proto} files, and decodes Protobuf messages with them. */
package io.loglake.ingest.protobuf;
