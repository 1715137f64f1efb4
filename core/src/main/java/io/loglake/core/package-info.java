/** Errors, JSON, futures and background threads, for all modules. */
package io.loglake.core;
