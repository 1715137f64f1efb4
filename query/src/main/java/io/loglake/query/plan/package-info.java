/** Divides a physical plan into stages, and decides where each runs. */
package io.loglake.query.plan;
