package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** What befalls servers, or what their operators do, after which a GTID may no longer mean what it did. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
enum Mishap {
    WAITING_COMMIT(Mishap::waitForAnAcknowledgement),
    DUMP_RESTORED(Mishap::restoreADump),
    FOLDER_RESTORED(Mishap::restoreTheFolder),
    SKIPPED_COMMIT(Mishap::skipACommit),
    FILTER(Mishap::filterForAWhile),
    FOREIGN_SERIES(Mishap::applyAThirdServersCommit),
    OLD_PRIMARY_RETURNS(Mishap::bringTheOldPrimaryBack),
    UNSYNCED_CRASH(Mishap::crashWithoutSyncs);

    private final Consumer<Episode> action;

    Mishap(Consumer<Episode> action) {
        this.action = action;
    }

    /** Afterwards the primary takes writes, and its replica may be of no more use. */
    void strike(Episode episode) {
        action.accept(episode);
        episode.compare();
    }

    /** The replica is asynchronous, so none comes. */
    private static void waitForAnAcknowledgement(Episode episode) {
        Shop shop = episode.shop;
        shop.write("SET GLOBAL rpl_semi_sync_source_timeout = 3600000, GLOBAL rpl_semi_sync_source_enabled = ON");
        String insert = episode.insert();
        CompletableFuture<List<String>> commit = CompletableFuture.supplyAsync(() -> shop.write(insert));
        TestCluster.await(
                "it waits",
                () -> shop.write("SHOW STATUS LIKE 'Rpl_semi_sync_source_wait_sessions'")
                        .getFirst()
                        .endsWith("|1"));
        episode.isAnsweredRightly("t");
        episode.isAnsweredRightly("t");
        shop.write("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
        commit.join();
        episode.noteState();
    }

    private static void restoreADump(Episode episode) {
        String dumped = episode.shop.primary.executed();
        episode.commit(episode.insert());
        episode.commit(episode.insert());
        episode.compare();
        episode.hasErased = true;
        episode.commit(
                "RESET BINARY LOGS AND GTIDS; SET sql_log_bin = 0; SET GLOBAL gtid_purged = '+" + dumped + "'",
                "DELETE FROM t WHERE id > 100000 ORDER BY id DESC LIMIT 2");
    }

    /** Freshet is locked out until the erased commit's GTID has been used again. The replica keeps that commit. */
    private static void restoreTheFolder(Episode episode) {
        MysqlServer primary = episode.shop.primary;
        String lock = "SET sql_log_bin = 0; ALTER USER freshet ACCOUNT ";
        String tag = "SET gtid_next = 'AUTOMATIC:late'";
        primary.rows(lock + "LOCK");
        Runnable restore = primary.backUp();
        primary.rows(lock + "UNLOCK");
        episode.replica.rows("STOP REPLICA; START REPLICA");
        episode.commit(tag, episode.insert());
        episode.replica.catchUpWith(primary);
        run("ALTER SOURCE " + episode.shop.name + " RESYNC");
        TestCluster.await(
                "a new snapshot",
                () -> !Shop.logged(".*snapshot of source " + episode.shop.name + " .*an operator asked.*")
                        .isEmpty());
        episode.compare();
        episode.hasErased = true;
        restore.run();
        episode.noteState();
        episode.commit(tag, episode.insert(), "SET gtid_next = 'AUTOMATIC'");
        primary.rows(lock + "UNLOCK");
    }

    /** The usual recovery from a mistake. */
    private static void skipACommit(Episode episode) {
        Shop shop = episode.shop;
        episode.commit(episode.insert());
        episode.replica.catchUpWith(shop.primary);
        episode.replica.rows("STOP REPLICA");
        String before = shop.primary.executed();
        episode.commit("DELETE FROM t");
        String mistake = shop.write("SELECT GTID_SUBTRACT(@@global.gtid_executed, '" + before + "')")
                .getFirst();
        episode.commit(episode.insert());
        episode.replica.rows("SET gtid_next = '" + mistake + "'; BEGIN; COMMIT");
        episode.replica.rows("START REPLICA");
        episode.hasErased = true;
        switchOver(episode);
    }

    private static void filterForAWhile(Episode episode) {
        String filter = "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s); START REPLICA";
        episode.replica.rows(filter.formatted("shop.t"));
        episode.commit(episode.insert());
        episode.replica.catchUpWith(episode.shop.primary);
        episode.replica.rows(filter.formatted(""));
        episode.commit(episode.insert());
        switchOver(episode);
    }

    private static void applyAThirdServersCommit(Episode episode) {
        episode.replica.rows(
                "SET gtid_next = '3e11fa47-71ca-11e1-9e33-c80aa9429562:1', original_commit_timestamp = 1",
                "USE shop",
                episode.insert());
    }

    private static void bringTheOldPrimaryBack(Episode episode) {
        MysqlServer old = episode.shop.primary;
        episode.replica.catchUpWith(old);
        episode.replica.rows("STOP REPLICA");
        episode.commit(episode.insert());
        episode.hasErased = true;
        old.kill();
        episode.promote();
        episode.compare();
        old.start();
        LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
        episode.commit(episode.insert());
        episode.isAnsweredRightly("t");
        old.rows("SET GLOBAL read_only = ON");
    }

    /** InnoDB then lacks what it had not written, though the log has it. */
    private static void crashWithoutSyncs(Episode episode) {
        MysqlServer primary = episode.shop.primary;
        for (int crashes = 0; crashes < 2; crashes++) {
            primary.rows("SET GLOBAL innodb_flush_log_at_trx_commit = 0");
            episode.compare();
            episode.commit(episode.insert());
            primary.kill();
            primary.start();
            episode.noteState();
            episode.compare();
        }
    }

    private static void switchOver(Episode episode) {
        episode.replica.catchUpWith(episode.shop.primary);
        episode.compare();
        assertThat(episode.shop.status("state")).isEqualTo("streaming");
        episode.shop.primary.rows("SET GLOBAL read_only = ON");
        episode.promote();
    }
}
