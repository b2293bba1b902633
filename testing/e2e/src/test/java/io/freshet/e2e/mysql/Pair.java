package io.freshet.e2e.mysql;

import io.freshet.servers.MysqlServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Two servers that are used again and again, since making one takes long. */
record Pair(MysqlServer first, MysqlServer second) implements AutoCloseable {
    private static final String[] OPTIONS = {
        "--plugin-load-add=semisync_source.so", "--innodb-flush-log-at-trx-commit=1"
    };

    static Pair of(int firstVersion, int secondVersion) {
        CompletableFuture<MysqlServer> second =
                CompletableFuture.supplyAsync(() -> MysqlServer.primary(secondVersion, OPTIONS));
        return new Pair(MysqlServer.primary(firstVersion, OPTIONS), second.join());
    }

    /** Gives them a new history, in which the first has the empty databases {@code shop} and {@code other}, and the second follows it. */
    void renew() {
        for (MysqlServer server : List.of(second, first)) {
            server.start();
            server.rows(
                    "STOP REPLICA; RESET REPLICA ALL; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ()",
                    "SET GLOBAL read_only = OFF, GLOBAL rpl_semi_sync_source_enabled = OFF",
                    "SET GLOBAL innodb_flush_log_at_trx_commit = 1, GLOBAL binlog_transaction_compression = OFF",
                    "SET sql_log_bin = 0; ALTER USER freshet ACCOUNT UNLOCK",
                    "DROP DATABASE IF EXISTS shop; DROP DATABASE IF EXISTS other; RESET BINARY LOGS AND GTIDS");
        }
        first.rows("CREATE DATABASE shop; CREATE DATABASE other");
        second.follow(first);
    }

    @Override
    public void close() {
        second.close();
        first.close();
    }
}
