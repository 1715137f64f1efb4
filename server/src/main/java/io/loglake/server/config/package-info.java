/** Loads a node's settings, sets up logging, and divides memory among its roles. */
package io.loglake.server.config;
