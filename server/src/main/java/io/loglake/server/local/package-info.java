/** Starts and stops a cluster of processes on one machine. */
package io.loglake.server.local;
