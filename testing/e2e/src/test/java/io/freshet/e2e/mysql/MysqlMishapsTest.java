package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Spelling.draw;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A source is right, or has stopped, whatever befalls its servers. A seed draws keys, collations, settings, whether the replica is listed,
 * statements with their spellings, and a {@link Mishap}. More: {@code -Dmysql.first=SEED -Dmysql.seeds=N -Dmysql.version=9}.
 */
class MysqlMishapsTest {
    private static Pair servers;

    @BeforeAll
    static void start() {
        int version = Integer.getInteger("mysql.version", 8);
        servers = Pair.of(version, version);
    }

    @AfterAll
    static void stop() {
        servers.close();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("mysql.seeds", 4)).map(seed -> seed + Long.getLong("mysql.first", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadHasThePrimarysRows(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        try (Episode episode = new Episode("drawn" + seed, servers, random)) {
            episode.begin(draw(Episode.KEYS, random), random.nextInt(3) == 0 ? 20_000 : 60, random.nextBoolean());
            for (int steps = random.nextInt(10); steps > 0; steps--) {
                episode.step();
            }
            if (random.nextBoolean()) {
                episode.shop.write("FLUSH BINARY LOGS");
            }
            draw(List.of(Mishap.values()), random).strike(episode);
            episode.step();
            episode.step();
            episode.end();
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            WAITING_COMMIT, false
            WAITING_COMMIT, true
            DUMP_RESTORED, false
            FOLDER_RESTORED, true
            SKIPPED_COMMIT, false
            SKIPPED_COMMIT, true
            FILTER, false
            FILTER, true
            FOREIGN_SERIES, true
            OLD_PRIMARY_RETURNS, true
            UNSYNCED_CRASH, false""")
    void afterOneMishapAlone(Mishap mishap, boolean listsReplica) {
        try (Episode episode =
                new Episode((mishap + "_" + listsReplica).toLowerCase(Locale.ROOT), servers, new Random(1))) {
            episode.begin("id", 60, listsReplica);
            mishap.strike(episode);
            episode.commit(episode.insert());
            episode.compare();
            episode.end();
        }
    }

    @Test
    void aCleanRestartCostsNoCopyEvenWithoutSyncs() {
        try (Episode episode = new Episode("restarted", servers, new Random(1))) {
            episode.shop.write("SET GLOBAL innodb_flush_log_at_trx_commit = 0");
            episode.begin("id", 60, false);
            episode.commit("FLUSH BINARY LOGS", episode.insert());
            episode.shop.primary.shutDown();
            episode.shop.primary.start();
            episode.commit(episode.insert());
            episode.compare();
            assertThat(Shop.logged(".*snapshot of source restarted .*")).hasSize(1);
            episode.end();
        }
    }

    @Test
    void promotingAReplicaThatWasNeverReadCostsNoCopy() {
        try (Episode episode = new Episode("audited", servers, new Random(1))) {
            episode.begin("id", 60, false);
            episode.commit(episode.insert());
            episode.compare();
            episode.replica.catchUpWith(episode.shop.primary);
            episode.shop.write("SET GLOBAL read_only = ON");
            episode.promote();
            episode.commit(episode.insert());
            episode.compare();
            assertThat(Shop.logged(".*snapshot of source audited .*")).hasSize(1);
            episode.end();
        }
    }
}
