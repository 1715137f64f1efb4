/** Starts the roles of a node and connects them to a cluster. */
package io.loglake.server;
