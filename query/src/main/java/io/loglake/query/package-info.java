/** Distributed query execution. {@link io.loglake.query.QueryService} is the entry point. */
package io.loglake.query;
