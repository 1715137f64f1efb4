/** Overrides of Kafka's internal classes. Review each of them when the Kafka version changes. */
package io.loglake.kafka.patch;
