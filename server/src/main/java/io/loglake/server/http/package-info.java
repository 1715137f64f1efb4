/** The HTTP listener: queries, status, monitoring and the console. */
package io.loglake.server.http;
