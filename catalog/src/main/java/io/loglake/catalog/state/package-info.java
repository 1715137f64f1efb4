/**
 * The deterministic state machine and its replicas. Commands produce deltas, and only deltas change
 * the state. The names of command types, delta types and record components are stored.
 */
package io.loglake.catalog.state;
