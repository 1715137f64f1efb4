/** The catalog role: serves clients, and runs the leader's background tasks. */
package io.loglake.catalog.service;
