package io.loglake.catalog;

import com.google.common.base.Splitter;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.WitnessSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.config.SingleStartOverride;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The settings of catalog members and clients. */
public final class CatalogSettings {
  public static final Setting<List<String>> ADDRESSES =
      new Setting<>(
          "catalog.addresses",
          "",
          text -> Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text),
          "The RPC addresses (host:port) of the 1, 3 or 5 catalog members, in the same order on every node.");
  public static final Setting<Duration> SNAPSHOT_RETENTION =
      Setting.ofDuration(
          "catalog.snapshot_retention",
          "1h",
          "How long a snapshot stays readable after the next commit. Replaced files occupy disk until then.");
  public static final Setting<Duration> COMMIT_INTERVAL =
      Setting.ofDuration(
              "catalog.commit_interval",
              "250ms",
              "The shortest time between two snapshots that append checkpoints. Checkpoints that wait share one. It counts once per 256 nodes, up to four times.")
          .requireRange("0s", "1m");
  public static final Setting<Duration> NODE_TIMEOUT =
      Setting.ofDuration(
              "catalog.node_timeout",
              "6s",
              "A node is DOWN after this long without a heartbeat. It sends six in that time.")
          .requireRange("1s", "365d");
  public static final Setting<Duration> ELECTION_TIMEOUT =
      Setting.ofDuration(
              "catalog.election_timeout",
              "1s",
              "A member starts an election after one to two times this long without a leader.")
          .requireRange("50ms", "1h");
  public static final Setting<Duration> REQUEST_TIMEOUT =
      Setting.ofDuration(
              "catalog.request_timeout",
              "15s",
              "How long a catalog call is retried before it fails with 58030.")
          .requireRange("1s", "365d");
  public static final Setting<Duration> UPLOAD_TIMEOUT =
      Setting.ofDuration(
              "catalog.upload_timeout",
              "20m",
              "How long a new file can wait for its commit. After that it is refused and collected as an orphan.")
          .requireRange("1s", "365d");
  public static final Setting<Duration> BACKUP_INTERVAL =
      Setting.ofDuration(
          "catalog.backup_interval",
          "1m",
          "The longest time between a change and its backup in the object store.");
  public static final Setting<Duration> CLAIM_INTERVAL =
      Setting.ofDuration(
              "catalog.claim_interval",
              "5s",
              "How often the leader checks and renews its ownership of the object store. A restore waits three times this long for a running owner.")
          .requireRange("100ms", "1h");
  public static final Setting<Integer> INLINE_FILE_LIMIT =
      Setting.ofInteger(
              "catalog.inline_file_limit",
              "32768",
              "When a table has this many files outside manifests, the older half moves into manifests.")
          .requirePositive();
  public static final Setting<Integer> LOG_SNAPSHOT_ENTRIES =
      Setting.ofInteger(
              "catalog.log_snapshot_entries",
              "10000",
              "The number of Raft log entries between two images of the state.")
          .requirePositive();
  public static final Setting<Boolean> FINALIZE_UPGRADE =
      Setting.ofBoolean(
          "catalog.finalize_upgrade",
          "true",
          "Whether the leader activates a release's new formats once every node runs it. Until then, nodes can return to the previous release.");
  public static final Setting<String> WITNESS_DIRECTORY = WitnessSettings.DIRECTORY;

  /**
   * Lets a restarted machine vote while another member is unreachable. It is off because a
   * rolled-back disk would then lose commits. See journal/design/catalog-recovery.md.
   */
  public static final Setting<Boolean> TRUST_LOCAL_STATE =
      SingleStartOverride.createSetting(
          "catalog.trust_local_state",
          "For one start only: declares that this member's disk was not emptied or rolled back.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          ADDRESSES,
          SNAPSHOT_RETENTION,
          COMMIT_INTERVAL,
          NODE_TIMEOUT,
          ELECTION_TIMEOUT,
          REQUEST_TIMEOUT,
          UPLOAD_TIMEOUT,
          BACKUP_INTERVAL,
          CLAIM_INTERVAL,
          INLINE_FILE_LIMIT,
          LOG_SNAPSHOT_ENTRIES,
          FINALIZE_UPGRADE,
          WITNESS_DIRECTORY,
          TRUST_LOCAL_STATE);

  private CatalogSettings() {}

  public static List<String> getMemberAddresses(Settings settings) {
    List<String> addresses = settings.get(ADDRESSES);
    if (!Set.of(1, 3, 5).contains(addresses.size())
        || Set.copyOf(addresses).size() != addresses.size()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "catalog.addresses needs 1, 3 or 5 distinct host:port values: addresses=" + addresses);
    }
    return addresses;
  }
}
