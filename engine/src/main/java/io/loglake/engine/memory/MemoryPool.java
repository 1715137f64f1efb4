package io.loglake.engine.memory;

import com.google.common.collect.MapMaker;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the queries and client requests of one node share. Large owners cannot fill all of
 * it, so small ones keep running beside them. Thread-safe.
 */
public final class MemoryPool {
  private static final double SCARCE_POOL_SHARE = 0.65;

  private final long queryLimitBytes;
  private final long requestLimitBytes;
  private final Path spillDirectory;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final AtomicLong spilledBytes = new AtomicLong();
  private final Map<String, AtomicLong> bytesByQuery = new MapMaker().weakValues().makeMap();
  private volatile long capacityBytes;

  /** How far an owner may fill the pool while it is small, and afterward. */
  public enum Priority {
    LOOKUP(16 << 20, 1, 0.8),
    /** A scan of a session whose scans have been of ordinary cost. */
    ORDINARY_SCAN(64 << 20, 0.94, 0.8),
    SCAN(2 << 20, 0.86, 0.8),
    /** Statements and parameters, which must leave room for their own execution. */
    REQUEST(512 << 10, 0.96, 0.5);

    private final long maxSmallBytes;
    private final double smallShare;
    private final double largeShare;

    Priority(long maxSmallBytes, double smallShare, double largeShare) {
      this.maxSmallBytes = maxSmallBytes;
      this.smallShare = smallShare;
      this.largeShare = largeShare;
    }
  }

  public MemoryPool(long capacityBytes, long queryLimitBytes, Path spillDirectory) {
    this.capacityBytes = capacityBytes;
    this.queryLimitBytes =
        Math.min(queryLimitBytes, (long) (capacityBytes * Priority.SCAN.largeShare));
    this.spillDirectory = spillDirectory;
    requestLimitBytes = (long) (capacityBytes * Priority.REQUEST.largeShare);
  }

  /** Creates a pool that spills to the system's temporary directory. */
  public MemoryPool(long capacityBytes, long queryLimitBytes) {
    this(capacityBytes, queryLimitBytes, Path.of(System.getProperty("java.io.tmpdir")));
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Existing reservations stay valid. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns the size of the open spill files. */
  public long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** All owners with one {@code queryId} share a limit, which {@code maxBytes} can lower. */
  public Owner createQueryOwner(String queryId, Priority priority, long maxBytes) {
    return new Owner(
        bytesByQuery.computeIfAbsent(queryId, _ -> new AtomicLong()),
        priority,
        Math.min(maxBytes, queryLimitBytes));
  }

  /** Returns an owner for the statements and parameters of one connection. */
  public Owner createRequestOwner() {
    return new Owner(new AtomicLong(), Priority.REQUEST, requestLimitBytes);
  }

  /** The reservations of one query or connection on this node. Thread-safe. */
  public final class Owner {
    private final AtomicLong ownedBytes;
    private final Priority priority;
    private final long limitBytes;

    private Owner(AtomicLong ownedBytes, Priority priority, long limitBytes) {
      this.ownedBytes = ownedBytes;
      this.priority = priority;
      this.limitBytes = limitBytes;
    }

    /**
     * Throws {@code OUT_OF_MEMORY} past this owner's limit, and {@code OVERLOADED} if others hold
     * the memory.
     */
    public void reserve(long bytes) {
      long neededBytes = ownedBytes.get() + bytes;
      if (neededBytes > limitBytes) {
        throw new LogLakeException(
            ErrorCode.OUT_OF_MEMORY,
            "%s: neededBytes=%d, limitBytes=%d"
                .formatted(describeLimit(), neededBytes, limitBytes));
      }
      double share =
          neededBytes <= priority.maxSmallBytes ? priority.smallShare : priority.largeShare;
      long maxBytes = (long) (capacityBytes * share) - bytes;
      // A refused reservation never counts, so it cannot cause the refusal of another.
      if (reservedBytes.getAndUpdate(total -> total > maxBytes ? total : total + bytes) > maxBytes
          && bytes > 0) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "Other statements hold the query memory of a node; retry later: capacityBytes="
                + capacityBytes);
      }
      ownedBytes.addAndGet(bytes);
    }

    public void release(long bytes) {
      ownedBytes.addAndGet(-bytes);
      reservedBytes.addAndGet(-bytes);
    }

    public long getLimitBytes() {
      return limitBytes;
    }

    /**
     * Returns whether this owner is past {@code limitShare} of its limit, or the pool nearly full.
     */
    public boolean isMemoryScarce(double limitShare) {
      return ownedBytes.get() > limitShare * limitBytes
          || reservedBytes.get() > SCARCE_POOL_SHARE * capacityBytes;
    }

    public SpillFile createSpillFile() {
      return new SpillFile(spillDirectory, spilledBytes);
    }

    private String describeLimit() {
      return priority == Priority.REQUEST
          ? "The statements and parameters of one connection need too much memory"
          : "Query needs more memory on one node than %s allows"
              .formatted(
                  limitBytes < queryLimitBytes ? "the user's MEMORY LIMIT" : "query.max_memory");
    }
  }
}
