# Client listeners: threads, buffering and shutdown

## Problem

A query node holds 2,000 mostly idle SQL connections, runs hundreds of blocking statements, and must restart without
failing a query. No well-kept Java library serves the PostgreSQL protocol, so we wrote it on Netty.

## Threads

| Option | Why or why not |
|---|---|
| A platform thread per connection | Not built: 2,000 stacks for idle sockets on a 4 GiB machine. |
| A virtual thread per statement | Not built: planning and the final merge are CPU-bound, and virtual threads are not preempted. On a one-core node a lookup would wait behind any large merge. |
| **A queue per connection, drained by a pooled platform thread** | Chosen. An idle connection has no thread; `PostgresServerTest` holds 2,000. The event loop keeps reading during a statement, so a disconnect cancels it. |

The first two were rejected by reasoning, not by measurement.

Rows are encoded into pooled direct buffers of 64 KiB, and the statement's thread blocks while the socket is not writable.
Text columns are copied from their vectors without decoding. psql fetched 3 million rows of three columns (150 MB) in
4.3 s cold, then 2.3 s and 2.6 s, of which 1.0 s was its own CPU time; the coordinator used 2.5 core-seconds, its share of
the scan included. The machine was shared and fully loaded. This is off the main job's path, so we stopped there.

HTTP uses the JDK's server and buffers each response. A streamed response has sent status 200 before a late failure,
which a careless client takes for a partial result. The price is a size limit. That server does not report a
disconnect, so HTTP has an explicit cancel call.

## Rolling restart

The test restarts every node in turn while two clients connect and query in a loop. It failed twice before it passed:

1. A worker that had stopped its threads still accepted tasks, and answered `XX000`, which coordinators do not retry.
   It now refuses them as unavailable from the start of its shutdown.
2. pgjdbc does not try a host for 10 s after a refused connection. The first query node was back sooner, the second
   went down, and the driver tried only the second. `cluster restart` now waits 11 s between query nodes.

The catalog's `DRAINING` state looked like the tool for a restart, but it persists and makes blob nodes move their
replicas. Only decommission uses it.

## Kafka authentication

With SCRAM only, Debian 12's kcat (librdkafka 2.0.2) could not log in to Kafka 4.4, although the Java client could with
the same password. The broker listener now also offers PLAIN. Brokers and LogLake's own clients keep SCRAM.
