/** Accounting of query memory, row buffers and spill files. */
package io.loglake.engine.memory;
