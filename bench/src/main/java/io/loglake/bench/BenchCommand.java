package io.loglake.bench;

import io.loglake.bench.catalog.NodesCommand;
import io.loglake.bench.fanout.FanOutCommand;
import io.loglake.bench.faults.FaultsCommand;
import io.loglake.bench.fresh.FreshFilesCommand;
import io.loglake.bench.history.HistoryCommand;
import io.loglake.bench.ingest.IngestCommand;
import io.loglake.bench.peak.PeakCommand;
import io.loglake.bench.peers.PeersCommand;
import io.loglake.bench.querynode.QueryNodeCommand;
import io.loglake.cli.CommandPlugin;
import picocli.CommandLine.Command;

/** {@code loglake bench}, the parent of the benchmarks. */
@Command(
    name = "bench",
    description = "Run the load generator, the benchmarks and the fault runner.",
    subcommands = {
      // One subcommand a line.
      FanOutCommand.class,
      FaultsCommand.class,
      FreshFilesCommand.class,
      HistoryCommand.class,
      IngestCommand.class,
      NodesCommand.class,
      PeakCommand.class,
      PeersCommand.class,
      QueryNodeCommand.class,
    })
public final class BenchCommand implements CommandPlugin {}
