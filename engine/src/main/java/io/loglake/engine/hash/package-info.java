/** Hash tables that number the keys of aggregations and joins. */
package io.loglake.engine.hash;
