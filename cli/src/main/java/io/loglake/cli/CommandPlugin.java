package io.loglake.cli;

/**
 * A picocli subcommand of {@code loglake} in another jar, found by {@link java.util.ServiceLoader}.
 */
public interface CommandPlugin {}
