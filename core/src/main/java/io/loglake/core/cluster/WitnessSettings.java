package io.loglake.core.cluster;

import io.loglake.core.config.Setting;

/** The setting that the roles with durable disks share. */
public final class WitnessSettings {
  public static final Setting<String> DIRECTORY =
      Setting.ofString(
          "catalog.witness_directory",
          "/dev/shm",
          "A directory in a memory file system, where each `catalog`, `blob` and `kafka` node keeps a small file that reveals a rolled-back disk.");

  private WitnessSettings() {}
}
