package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Versions;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what {@code scripts/keep-folder} kept of an earlier build. If this fails, a change has made users' data
 * unreadable: keep the old format readable, rather than making the folder again.
 */
@Timeout(300)
@ParameterizedClass
@ValueSource(ints = {2, 3, 4, 5, 6, 7})
class KeptFolderTest {
    private static final String KINDS = """
            1|é|-12.34|0.1|t|2024-02-29|2024-02-29 01:02:03.5+00|1 mon 2 days|00000000-0000-0001-0000-000000000002|\\x00ff|{"a": [1, null]}|{x,NULL}|7
            2|b|1.50||||||||||8""";

    @Parameter
    int format;

    @TempDir
    Path folder;

    private Path cluster;
    private int port;

    @BeforeEach
    void unpack() throws IOException {
        Path archive = Program.ROOT.resolve("testing/e2e/src/test/resources/folders/format-" + format + ".tar.gz");
        Program.run(List.of("tar", "-xzf", archive.toString(), "-C", folder.toString()))
                .succeeded();
        cluster = folder.resolve("cluster");
        port = TestCluster.moveToFreePorts(cluster);
    }

    @AfterEach
    void stop() {
        Program.freshet("down", "--dir", cluster);
    }

    @Test
    void theClusterStartsWithAllThatItHeld() {
        Program.freshet("up", "--dir", cluster).succeeded();
        checkContents("a");
        checkContents("b");
        // Only a cluster that could go back to its release waits for a raise.
        Versions own = Versions.OF_THIS_BUILD;
        assertThat(Program.freshet("versions", "--dir", cluster).succeeded())
                .contains("at version " + (own.include(format) ? format : own.newest()));

        Program.freshet("restore", "--from", folder.resolve("backup"), "--dir", cluster)
                .succeeded();
        assertThat(psql("freshet:kept", "TABLE ranked_a ORDER BY 2").succeeded())
                .isEqualTo("é|1\nb|2");
    }

    @Test
    void theBackupCanBeRestored() {
        cluster = folder.resolve("restored");
        Program.freshet(
                        "restore",
                        "--from",
                        folder.resolve("backup"),
                        "--dir",
                        cluster,
                        "--new-history",
                        "--port",
                        port)
                .succeeded();
        checkContents("b");
    }

    /** Each {@code #} in a name stands for the part. */
    private void checkContents(String part) {
        UnaryOperator<String> query =
                text -> psql("freshet:kept", text.replace("#", part)).succeeded();
        assertThat(query.apply("TABLE orders.kinds_# ORDER BY id")).isEqualTo(KINDS);
        assertThat(query.apply("TABLE kinds_# ORDER BY id")).isEqualTo(KINDS);
        assertThat(
                        query.apply(
                                "SELECT count(*), count(*) FILTER (WHERE n = 5), to_regclass('orders.gone_#') FROM shipments.big_#"))
                .isEqualTo("2016|21|");
        assertThat(query.apply("TABLE past_#")).isEqualTo("1");
        assertThat(query.apply("TABLE ranked_# ORDER BY 2")).isEqualTo("b|1\né|2");
        assertThat(psql("freshet:kept", "TABLE failing_" + part).err()).contains("division by zero");

        String reader = "reader_" + part + ":reader";
        assertThat(psql(reader, "TABLE joined_" + part + " ORDER BY k").succeeded())
                .isEqualTo("b|21042\né|21021");
        assertThat(psql(reader, "TABLE ranked_" + part).err()).contains("permission denied");

        psql("freshet:kept", "INSERT INTO shipments.big_" + part + " VALUES (9000, 1)")
                .succeeded();
        TestCluster.await(
                "the views go on",
                () -> query.apply("TABLE ranked_# ORDER BY 2").equals("é|1\nb|2"));
    }

    private Program.Result psql(String login, String command) {
        String url = "postgresql://" + login + "@127.0.0.1:" + port + "/freshet?client_encoding=UTF8";
        return Program.run(List.of(PostgresPrograms.find("psql").toString(), url, "-XAtqc", command));
    }
}
