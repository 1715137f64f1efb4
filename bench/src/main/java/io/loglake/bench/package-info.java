/** The {@code loglake bench} commands. They are a separate jar, off the server's class path. */
package io.loglake.bench;
