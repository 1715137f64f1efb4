/** SQL data types and their PostgreSQL equivalents. */
package io.loglake.core.type;
