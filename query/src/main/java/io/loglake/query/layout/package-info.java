/** Assigns shards to query nodes, and balances them by measured load. */
package io.loglake.query.layout;
