package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the release archive from a copy of the sources, and runs the demo from it. */
class ReleaseTest {
  @Test
  void demoRunsFromTheUnpackedArchive(@TempDir Path directory) throws IOException {
    Path sources = Files.createDirectory(directory.resolve("source copy"));
    Path installation = Files.createDirectory(directory.resolve("installed here"));
    Programs.run(
            List.of(
                "bash",
                "-c",
                "set -o pipefail; tar -c -C \"$0\" --exclude=target --exclude=.git --exclude=.tools --exclude=dist . | tar -x -C \"$1\"",
                Programs.REPOSITORY_ROOT.toString(),
                sources.toString()),
            "")
        .requireSuccess();

    String archive =
        Programs.run(List.of(sources.resolve("scripts/package").toString()), "")
            .requireSuccess()
            .strip();
    Programs.run(
            List.of("tar", "-xzf", archive, "-C", installation.toString(), "--strip-components=1"),
            "")
        .requireSuccess();
    String output =
        Programs.run(
                List.of(
                    installation.resolve("bin/loglake").toString(),
                    "demo",
                    "--duration",
                    "5s",
                    "--rate",
                    "500"),
                "")
            .requireSuccess();

    assertThat(Release.NUMBER).matches("\\d+\\.\\d+\\.\\d+");
    assertThat(archive).endsWith("/loglake-" + Release.NUMBER + ".tar.gz");
    assertThat(
            Programs.run(List.of(installation.resolve("bin/loglake").toString(), "--version"), "")
                .requireSuccess())
        .isEqualTo("LogLake " + Release.NUMBER + "\n");
    assertThat(installation.resolve("lib")).isDirectoryNotContaining("glob:**/loglake-bench-*");
    assertThat(
            Programs.run(
                    List.of(
                        installation.resolve("bin/loglake").toString(),
                        "bench",
                        "peers",
                        "--print-sql",
                        "--shapes",
                        "funnel_plain"),
                    "")
                .requireSuccess())
        .contains("window_funnel(");
    assertThat(output)
        .contains("== Funnel", "== Campaign report", "== User lookup", "Freshness: ")
        .doesNotContain("(0 rows)");
    Matcher totals = Pattern.compile("Done: (\\S+) records sent, (\\S+) rows").matcher(output);
    assertThat(totals.find()).isTrue();
    assertThat(totals.group(2)).isEqualTo(totals.group(1));
    assertThat(Path.of(output.lines().findFirst().orElseThrow().replaceAll(".* in ", "")))
        .doesNotExist();
  }
}
