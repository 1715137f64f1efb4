package io.loglake.core.cluster;

import io.loglake.core.config.Settings;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Clock;

/**
 * What every service of a process receives.
 *
 * @param dataDirectory a directory for this service alone
 * @param coreCount the cores that this service may keep busy
 * @param heapBytes this service's share of the heap
 * @param offHeapBytes this service's share of native memory
 */
public record NodeContext(
    String nodeId,
    Path dataDirectory,
    Settings settings,
    int coreCount,
    long heapBytes,
    long offHeapBytes,
    Clock clock,
    MeterRegistry meterRegistry) {}
