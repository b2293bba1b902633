package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalFilesTest {
    private static final int PAGE = 8192;

    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void blankPagesSayThatACommitIsAbsentOnlyIfTheyEndTheirFile() throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("wal_keep_size = 1GB");
                Sessions sessions = new Sessions(config)) {
            ServerUrl server = Urls.parse("primary", postgres.url("postgres"), config);
            postgres.execute("postgres", "SELECT pg_switch_wal()", Slot.writingToLog(40 * PAGE));
            long file = WalPages.of(open(sessions, server))
                    .startOfFileBefore(open(sessions, server).position());
            postgres.execute(
                    "postgres",
                    "SELECT pg_switch_wal()",
                    "COPY (SELECT) TO PROGRAM 'cat >/dev/null; dd if=/dev/zero of=pg_wal/%08X%016X bs=%d seek=1 count=20 conv=notrunc'"
                            .formatted(1, file >> 24, PAGE));
            // Until then it would send the pages from its memory.
            postgres.stop("fast");
            postgres.startAgain();
            Mark blanked = commitAt(file + 15 * PAGE + 96);
            Mark overwritten = commitAt(file + 35 * PAGE + 96);
            Mark switchedPast = commitAt(file + 900 * PAGE + 96);

            assertThat(filesOf(sessions, server).find(blanked)).isEqualTo(WalFiles.Finding.UNKNOWN);
            assertThatThrownBy(() -> filesOf(sessions, server).digestBefore(blanked.end()))
                    .hasMessageContaining("blank");
            assertThatThrownBy(() -> filesOf(sessions, server).digestBefore(file + 22 * PAGE))
                    .hasMessageContaining("blank");
            assertThat(filesOf(sessions, server).find(overwritten)).isEqualTo(WalFiles.Finding.ABSENT);
            assertThat(filesOf(sessions, server).find(switchedPast)).isEqualTo(WalFiles.Finding.ABSENT);
            assertThat(filesOf(sessions, server).digestBefore(switchedPast.end()))
                    .isNotEqualTo(filesOf(sessions, server).digestBefore(overwritten.end()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dataThatLooksLikeACommitIsNone(boolean commitComesFirst) throws SQLException {
        try (PostgresServer postgres = PostgresServer.start("wal_keep_size = 1GB");
                Sessions sessions = new Sessions(config)) {
            ServerUrl server = Urls.parse("primary", postgres.url("postgres"), config);
            Session writer = sessions.open(server, Duration.ofSeconds(30));
            Session watcher = open(sessions, server);
            long start = watcher.position();
            writer.execute("BEGIN");
            int xid = writer.one("SELECT pg_current_xact_id()::text", row -> row.getInt(1));
            List<WalFiles.Transaction> open = List.of(new WalFiles.Transaction(xid, null));
            // Its odd length gives it every alignment.
            String header = "22000000%08x%016x000100000000000000".formatted(Integer.reverseBytes(xid), 0);
            String write = "SELECT pg_logical_emit_message(true, 'x', '\\x" + header.repeat(8) + "'::bytea)";
            writer.execute(write);
            postgres.execute("postgres", "CREATE TABLE flushed ()");
            long written = watcher.position();
            WalFiles log = filesOf(sessions, server);
            assertThat(log.committed(open, start, written)).isEmpty();

            writer.execute(commitComesFirst ? "COMMIT" : write + "; COMMIT");
            assertThat(log.committed(open, written, watcher.position())).containsExactly(xid);
        }
    }

    private static Mark commitAt(long start) {
        return new Mark(start, start + 48, 900, 850_000_000_000_000L);
    }

    private static WalFiles filesOf(Sessions sessions, ServerUrl server) throws SQLException {
        return new WalFiles(open(sessions, server), 1);
    }

    private static Session open(Sessions sessions, ServerUrl server) throws SQLException {
        return sessions.openForReplication(server, Duration.ofSeconds(30));
    }
}
