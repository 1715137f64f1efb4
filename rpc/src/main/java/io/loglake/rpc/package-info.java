/** Authenticated calls between nodes, with optional TLS, relaying and coalescing. */
package io.loglake.rpc;
