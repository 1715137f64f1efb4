/** The writer role: assigns source partitions, reads them and commits checkpoints. */
package io.loglake.writer;
