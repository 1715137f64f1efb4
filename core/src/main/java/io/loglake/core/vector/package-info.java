/** Column vectors and batches, the in-memory form of rows that all modules share. */
package io.loglake.core.vector;
