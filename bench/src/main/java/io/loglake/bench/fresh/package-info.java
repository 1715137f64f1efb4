/** {@code bench fresh-files}: measures what query nodes spend on reading level-0 files. */
package io.loglake.bench.fresh;
