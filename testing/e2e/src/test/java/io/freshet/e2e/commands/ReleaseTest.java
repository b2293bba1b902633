package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Layout;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive that {@code scripts/release} makes, unpacked elsewhere. */
class ReleaseTest {
    private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]+)");

    @TempDir
    static Path unpacked;

    private static long bytes;

    @BeforeAll
    static void unpack() throws IOException {
        String script = Program.ROOT.resolve("scripts/release").toString();
        String archive = run(script).lines().toList().getLast();
        run("tar", "-xzf", archive, "-C", unpacked.toString(), "--strip-components", "1");
        bytes = FileTrees.files(unpacked).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void takesUnder185Megabytes() {
        assertThat(bytes).isBetween(1L, 185_000_000L);
    }

    @Test
    void everyLinkOfItsPagesLeadsSomewhere() throws IOException {
        List<Path> targets = new ArrayList<>();
        for (Path file : FileTrees.files(unpacked)) {
            if (file.toString().endsWith(".md")) {
                LOCAL_LINK
                        .matcher(Files.readString(file))
                        .results()
                        .forEach(link -> targets.add(file.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets)
                .isNotEmpty()
                .filteredOn(target -> !Files.exists(target))
                .isEmpty();
    }

    @Test
    void aCopyWithOtherTimesStartsWithoutComplaint(@TempDir Path dir) throws IOException {
        String launcher = unpacked.resolve("freshet").toString();
        run("env", "FRESHET_PREPARE=1", launcher, "--version");
        Files.setLastModifiedTime(unpacked.resolve("lib/freshet.jar"), FileTime.fromMillis(1_000_000));
        startsWithoutComplaint(launcher, dir);
    }

    @Test
    void oneThatWasMovedStartsWithoutComplaint(@TempDir Path scratch) throws IOException {
        Path first = scratch.resolve("first");
        run("cp", "-a", unpacked.toString(), first.toString());
        run("sh", "-c", "rm -f \"$0\"/lib/*.jsa && FRESHET_PREPARE=1 \"$0\"/freshet --version", first.toString());
        Path moved = Files.move(first, scratch.resolve("moved"));
        Path dir = scratch.resolve("cluster");
        startsWithoutComplaint(moved.resolve("freshet").toString(), dir);
    }

    private static void startsWithoutComplaint(String launcher, Path dir) throws IOException {
        // Or it would go on making shared classes after the test.
        run("env", "FRESHET_PREPARE=1", launcher, "--version");
        int port = TestCluster.onFreePorts(new Layout(List.of(), 3, 2, 2, Layout.DEFAULT_PORT))
                .port();
        try {
            run(
                    launcher,
                    "up",
                    "--dir",
                    dir.toString(),
                    "--sources",
                    "",
                    "--workers",
                    "2",
                    "--port",
                    Integer.toString(port));
        } finally {
            run(launcher, "down", "--dir", dir.toString());
        }
        assertThat(dir.resolve("logs/worker-1.log")).content().doesNotContain("[cds]");
    }

    private static String run(String... command) {
        return Program.run(List.of(command)).succeeded();
    }
}
