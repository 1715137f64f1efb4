/** Reads, validates and repairs the files of Kafka's log directory. */
package io.loglake.kafka.log;
