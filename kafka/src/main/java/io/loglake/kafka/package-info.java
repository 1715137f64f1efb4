/** Runs the bundled Apache Kafka, and recovers it from a lost or rolled-back disk. */
package io.loglake.kafka;
