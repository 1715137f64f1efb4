/** The server side of the PostgreSQL wire protocol. */
package io.loglake.server.postgres;
