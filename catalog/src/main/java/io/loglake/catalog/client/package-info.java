/** A node's connection to the catalog members, which keeps its local replica current. */
package io.loglake.catalog.client;
