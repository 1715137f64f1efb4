package io.loglake.core.config;

import java.util.Optional;
import java.util.UUID;

/**
 * A setting that turns off a safety check for one start of a node. Its value is {@code false},
 * {@code true} or {@code true:LABEL}. A node records the {@link #findToken token} of each start,
 * and ignores the setting if the previous start had the same token, so a value that is left in a
 * file or a service definition does not apply again.
 */
public final class SingleStartOverride {
  private static final String LABEL_PREFIX = "true:";

  private SingleStartOverride() {}

  public static Setting<Boolean> createSetting(String key, String description) {
    return new Setting<>(
        key,
        "false",
        text -> text.startsWith(LABEL_PREFIX) || Units.parseBoolean(text),
        description);
  }

  /** Returns the text of {@code setting} if it is enabled. */
  public static Optional<String> findToken(Settings settings, Setting<Boolean> setting) {
    return settings.get(setting)
        ? Optional.ofNullable(settings.values().get(setting.key()))
        : Optional.empty();
  }

  /** Returns a value that enables an override and that no earlier start had. */
  public static String createUniqueToken() {
    return LABEL_PREFIX + UUID.randomUUID();
  }
}
