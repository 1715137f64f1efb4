/** Typed settings and their units. */
package io.loglake.core.config;
