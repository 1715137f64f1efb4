/** The serializable physical plan, and rewrites of its joins. */
package io.loglake.engine.plan;
