/** Serves tables to other engines through a read-only Iceberg REST catalog and an S3 endpoint. */
package io.loglake.iceberg;
