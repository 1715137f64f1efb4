/** {@code bench nodes}: measures the catalog under the load of many nodes. */
package io.loglake.bench.catalog;
