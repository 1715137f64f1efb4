/** The stored assignment of a table's shards to query nodes. It affects speed only. */
package io.loglake.query.layout;
