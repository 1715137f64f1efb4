package io.loglake.engine.memory;

import com.google.common.collect.MapMaker;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the queries and client requests of one node share. Large owners cannot fill all of
 * it, so small ones and those of other users keep running beside them. Thread-safe.
 */
public final class MemoryPool {
  private static final double SCARCE_POOL_SHARE = 0.65;
  private static final double STATEMENT_POOL_SHARE = 0.5;

  /** A connection with few prepared statements can add some after others have used their share. */
  private static final double SMALL_STATEMENT_POOL_SHARE = 0.6;

  private static final long MAX_SMALL_STATEMENT_BYTES = 64 << 10;

  /** The queries of a user that holds less than this share may use what other users must leave. */
  private static final double MODEST_USER_SHARE = 0.125;

  private static final double MODEST_USER_SMALL_POOL_SHARE = 0.96;
  private static final double MODEST_USER_LARGE_POOL_SHARE = 0.92;

  /** See {@link Owner#holdsScarceMemory}. */
  private static final double SCARCE_USER_SHARE = 0.25;

  private static final double SCARCE_OWNER_SHARE = 1.0 / 256;

  private final long queryLimitBytes;

  private final SpillDisk spillDisk;
  private final AtomicLong reservedBytes = new AtomicLong();

  /** The part of {@code reservedBytes} that prepared statements hold, which has no timeout. */
  private final AtomicLong statementBytes = new AtomicLong();

  private final Map<String, AtomicLong> bytesByQuery = new MapMaker().weakValues().makeMap();
  private final Map<String, AtomicLong> bytesByUser = new MapMaker().weakValues().makeMap();

  /** The sum of {@code bytesByUser}. */
  private final AtomicLong allUserBytes = new AtomicLong();

  private volatile long capacityBytes;

  /**
   * How far an owner may fill the pool while it is small, and afterward. The shares apply to the
   * capacity that prepared statements leave.
   */
  public enum Priority {
    LOOKUP(16 << 20, 1, 0.8),

    /** A scan of a session whose scans have been of ordinary cost. */
    ORDINARY_SCAN(64 << 20, 0.94, 0.8),
    SCAN(2 << 20, 0.86, 0.8),
    /** Statements and parameters, which must leave room for their own execution. */
    REQUEST(512 << 10, 0.96, 0.5),
    /** Named prepared statements, which stay while their connection is idle. */
    STATEMENT(512 << 10, 0.96, 0.5),
    /** Encoded result rows, which exist beside the memory of their query. */
    RESPONSE(512 << 10, 0.96, 0.8);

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
    this(capacityBytes, queryLimitBytes, new SpillDisk(spillDirectory, SpillDisk.DEFAULT_TIMEOUT));
  }

  public MemoryPool(long capacityBytes, long queryLimitBytes, SpillDisk spillDisk) {
    this.capacityBytes = capacityBytes;
    this.queryLimitBytes = queryLimitBytes;
    this.spillDisk = spillDisk;
  }

  /** Creates a pool that spills to the system's temporary directory. */
  public MemoryPool(long capacityBytes, long queryLimitBytes) {
    this(capacityBytes, queryLimitBytes, Path.of(System.getProperty("java.io.tmpdir")));
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /**
   * Existing reservations stay valid. The limits of all owners follow, so that one which no longer
   * fits spills or fails with {@code OUT_OF_MEMORY} instead of being told to retry. Prepared
   * statements are not freed, so the capacity stays large enough for their share.
   */
  public void setCapacityBytes(long bytes) {
    capacityBytes = Math.max(bytes, (long) (statementBytes.get() / SMALL_STATEMENT_POOL_SHARE));
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  public SpillDisk getSpillDisk() {
    return spillDisk;
  }

  /** Returns the size of the open spill files. */
  public long getSpilledBytes() {
    return spillDisk.getSpilledBytes();
  }

  /** All owners with one {@code queryId} share a limit, which {@code maxBytes} can lower. */
  public Owner createQueryOwner(String queryId, String userName, Priority priority, long maxBytes) {
    return new Owner(
        bytesByQuery.computeIfAbsent(queryId, _ -> new AtomicLong()),
        bytesByUser.computeIfAbsent(userName, _ -> new AtomicLong()),
        priority,
        Math.min(maxBytes, queryLimitBytes));
  }

  /** Returns an owner for a query of no SQL user. All such queries count as one user. */
  public Owner createQueryOwner(String queryId, Priority priority, long maxBytes) {
    return createQueryOwner(queryId, "", priority, maxBytes);
  }

  /** Returns an owner for the statements and parameters of one connection. */
  public Owner createRequestOwner() {
    return new Owner(new AtomicLong(), null, Priority.REQUEST, Long.MAX_VALUE);
  }

  /** Returns an owner for the named prepared statements of one connection. */
  public Owner createStatementOwner() {
    return new Owner(new AtomicLong(), null, Priority.STATEMENT, Long.MAX_VALUE);
  }

  /** Returns an owner for the unsent rows of one connection. */
  public Owner createResponseOwner() {
    return new Owner(new AtomicLong(), null, Priority.RESPONSE, Long.MAX_VALUE);
  }

  /** Returns what the largest query leaves for a row, if its batches take half of the rest. */
  private long computeMaxRowBytes() {
    long queryBytes = bytesByQuery.values().stream().mapToLong(AtomicLong::get).max().orElse(0);
    return ((long) (capacityBytes * Priority.RESPONSE.largeShare) - queryBytes) / 2;
  }

  /** Returns the value of {@code reservedBytes} at which {@code share} is used up. */
  private long computeMaxTotalBytes(double share) {
    long retainedBytes = statementBytes.get();
    return retainedBytes + (long) ((capacityBytes - retainedBytes) * share);
  }

  private static boolean tryAddBytes(AtomicLong totalBytes, long bytes, long maxTotalBytes) {
    long maxBytes = maxTotalBytes - bytes;
    // A refused reservation never counts, so it cannot cause the refusal of another.
    return totalBytes.getAndUpdate(total -> total > maxBytes ? total : total + bytes) <= maxBytes
        || bytes <= 0;
  }

  private void reserveStatementBytes(long bytes, long connectionBytes, long maxTotalBytes) {
    double share =
        connectionBytes <= MAX_SMALL_STATEMENT_BYTES
            ? SMALL_STATEMENT_POOL_SHARE
            : STATEMENT_POOL_SHARE;
    long limitBytes = (long) (capacityBytes * share);
    reserveWithinLimit(bytes, maxTotalBytes);
    if (!tryAddBytes(statementBytes, bytes, limitBytes)) {
      reservedBytes.addAndGet(-bytes);
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "The prepared statements of all connections to a node need too much memory; deallocate"
              + " some or close idle connections: limitBytes="
              + limitBytes);
    }
  }

  private void reserveWithinLimit(long bytes, long maxTotalBytes) {
    if (!tryAddBytes(reservedBytes, bytes, maxTotalBytes)) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Other statements hold the query memory of a node; retry later: capacityBytes="
              + capacityBytes);
    }
  }

  /**
   * The current batches of one query. They do not count toward its limit, because the engine
   * chooses their size. Thread-safe.
   */
  public final class BatchReservation implements AutoCloseable {
    /** Covers a growing buffer, its final copy and the unused rest of their heap regions. */
    public static final long HEAP_BYTES_PER_BYTE = 3;

    private static final long MAX_SMALL_BYTES = 1 << 20;

    private final Owner owner;
    private long batchBytes;
    private long heldBytes;
    private boolean isClosed;

    private BatchReservation(Owner owner) {
      this.owner = owner;
    }

    /** Negative {@code bytes} release. Throws {@code OVERLOADED} if others hold the memory. */
    public synchronized void addBytes(long bytes) {
      long neededBytes = isClosed ? 0 : HEAP_BYTES_PER_BYTE * (batchBytes + bytes);
      if (neededBytes <= heldBytes) {
        reservedBytes.addAndGet(neededBytes - heldBytes);
        owner.addBytes(owner.batchReservedBytes, neededBytes - heldBytes);
        heldBytes = neededBytes;
      } else if (bytes > 0) {
        double share =
            owner.selectPoolShare(neededBytes <= MAX_SMALL_BYTES, neededBytes - heldBytes);
        // A query that fills the pool by itself must not be refused, because no retry would
        // succeed.
        long maxTotalBytes = computeMaxTotalBytes(share);
        long maxBytes = (maxTotalBytes - statementBytes.get() - owner.ownedBytes.get()) / 2;
        long addedBytes = Math.max(0, Math.min(neededBytes, maxBytes) - heldBytes);
        reserveWithinLimit(addedBytes, maxTotalBytes);
        owner.addBytes(owner.batchReservedBytes, addedBytes);
        heldBytes += addedBytes;
      }
      batchBytes += bytes;
    }

    @Override
    public synchronized void close() {
      isClosed = true;
      addBytes(0);
    }
  }

  /** The reservations of one query or connection on this node. Thread-safe. */
  public final class Owner {
    private final AtomicLong ownedBytes;

    /** The bytes of all queries of the user, with their batches; null for a connection. */
    private final @Nullable AtomicLong userBytes;

    private final AtomicLong batchReservedBytes = new AtomicLong();
    private final Priority priority;
    private final long configuredLimitBytes;

    private Owner(
        AtomicLong ownedBytes,
        @Nullable AtomicLong userBytes,
        Priority priority,
        long configuredLimitBytes) {
      this.ownedBytes = ownedBytes;
      this.userBytes = userBytes;
      this.priority = priority;
      this.configuredLimitBytes = configuredLimitBytes;
    }

    /**
     * Throws {@code OUT_OF_MEMORY} past this owner's limit, and {@code OVERLOADED} if others hold
     * the memory.
     */
    public void reserve(long bytes) {
      long neededBytes = ownedBytes.get() + bytes;
      long limitBytes = getLimitBytes();
      if (neededBytes > limitBytes) {
        throw createLimitError(neededBytes, limitBytes);
      }
      double share = selectPoolShare(neededBytes <= priority.maxSmallBytes, bytes);
      long maxTotalBytes = computeMaxTotalBytes(share) + batchReservedBytes.get();
      try {
        if (priority == Priority.STATEMENT) {
          reserveStatementBytes(bytes, neededBytes, maxTotalBytes);
        } else {
          reserveWithinLimit(bytes, maxTotalBytes);
        }
      } catch (LogLakeException overload) {
        // No retry helps a row that does not fit beside its own query.
        long maxBytes = priority == Priority.RESPONSE ? computeMaxRowBytes() : limitBytes;
        throw neededBytes > maxBytes ? createLimitError(neededBytes, maxBytes) : overload;
      }
      addBytes(ownedBytes, bytes);
    }

    /** Returns how far a reservation of {@code addedBytes} may fill the pool. */
    private double selectPoolShare(boolean isSmall, long addedBytes) {
      double share = isSmall ? priority.smallShare : priority.largeShare;
      double modestBytes = MODEST_USER_SHARE * capacityBytes;
      if (userBytes == null
          || userBytes.get() + addedBytes > modestBytes
          || allUserBytes.get() - userBytes.get() < modestBytes) {
        return share;
      }
      return Math.max(share, isSmall ? MODEST_USER_SMALL_POOL_SHARE : MODEST_USER_LARGE_POOL_SHARE);
    }

    private void addBytes(AtomicLong counter, long bytes) {
      counter.addAndGet(bytes);
      if (userBytes != null) {
        userBytes.addAndGet(bytes);
        allUserBytes.addAndGet(bytes);
      }
    }

    private LogLakeException createLimitError(long neededBytes, long maxBytes) {
      return new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "%s: neededBytes=%d, limitBytes=%d".formatted(describeLimit(), neededBytes, maxBytes));
    }

    public void release(long bytes) {
      addBytes(ownedBytes, -bytes);
      reservedBytes.addAndGet(-bytes);
      if (priority == Priority.STATEMENT) {
        statementBytes.addAndGet(-bytes);
      }
    }

    public BatchReservation createBatchReservation() {
      return new BatchReservation(this);
    }

    public long getLimitBytes() {
      // A result row is limited like a request.
      double share = (priority == Priority.RESPONSE ? Priority.REQUEST : priority).largeShare;
      return Math.min(configuredLimitBytes, (long) (capacityBytes * share));
    }

    /**
     * Returns whether this owner is past {@code limitShare} of its limit, or the pool nearly full.
     */
    public boolean isMemoryScarce(double limitShare) {
      return ownedBytes.get() > limitShare * getLimitBytes()
          || reservedBytes.get() > computeMaxTotalBytes(SCARCE_POOL_SHARE);
    }

    /** Returns whether this owner is one of the larger of a user that holds much of the pool. */
    public boolean holdsScarceMemory() {
      return userBytes != null
          && userBytes.get() > SCARCE_USER_SHARE * capacityBytes
          && ownedBytes.get() > SCARCE_OWNER_SHARE * capacityBytes;
    }

    public SpillFile createSpillFile() {
      return new SpillFile(spillDisk);
    }

    private String describeLimit() {
      if (priority == Priority.RESPONSE) {
        return "A result row is too large for the query memory of a node";
      }
      return priority == Priority.REQUEST || priority == Priority.STATEMENT
          ? "The statements and parameters of one connection need too much memory"
          : "Query needs more memory on one node than %s allows"
              .formatted(
                  configuredLimitBytes < queryLimitBytes && configuredLimitBytes == getLimitBytes()
                      ? "the user's MEMORY LIMIT"
                      : "query.max_memory");
    }
  }
}
