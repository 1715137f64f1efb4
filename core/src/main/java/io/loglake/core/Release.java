package io.loglake.core;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release that this process runs. */
public final class Release {
  /** The {@code revision} of the root POM, such as {@code 0.2.0}. */
  public static final String NUMBER = readNumber();

  private Release() {}

  private static String readNumber() {
    try {
      return Resources.toString(
              Resources.getResource(Release.class, "release-number.txt"), StandardCharsets.UTF_8)
          .strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
