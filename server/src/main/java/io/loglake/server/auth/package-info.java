/** Authenticates SQL and HTTP clients, and opens their sessions. */
package io.loglake.server.auth;
