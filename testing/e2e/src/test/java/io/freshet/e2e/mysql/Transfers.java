package io.freshet.e2e.mysql;

import io.freshet.servers.MysqlClient;
import io.freshet.servers.MysqlServer;
import java.sql.SQLException;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** A writer that goes on through every fault, so that those strike in the middle of commits. Each of its transactions keeps a sum at zero. */
final class Transfers implements AutoCloseable {
    static final String TABLE = """
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, turns bigint);
            INSERT INTO accounts WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 99) SELECT i, 0, 0 FROM s""";

    private static final long REST_NANOS = 10_000_000;

    private final Shop shop;
    private final Random random;
    private final ReentrantLock turn = new ReentrantLock(true);
    private final Thread thread;
    private volatile boolean ended;

    Transfers(Shop shop, long seed) {
        this.shop = shop;
        this.random = new Random(seed);
        this.thread = Thread.ofPlatform().start(this::write);
    }

    void whilePaused(Runnable task) {
        turn.lock();
        try {
            task.run();
        } finally {
            turn.unlock();
        }
    }

    @Override
    public void close() throws InterruptedException {
        ended = true;
        thread.join();
    }

    private void write() {
        while (!ended) {
            MysqlServer server = shop.primary;
            try (MysqlClient client = server.connect()) {
                while (!ended && transfer(server, client)) {
                    LockSupport.parkNanos(REST_NANOS);
                }
            } catch (SQLException e) {
                LockSupport.parkNanos(REST_NANOS);
            }
        }
    }

    /** Returns false if another is the primary by now, since {@code read_only} would not stop its root. */
    private boolean transfer(MysqlServer server, MysqlClient client) throws SQLException {
        int amount = random.nextInt(1000);
        turn.lock();
        try {
            if (!server.equals(shop.primary)) {
                return false;
            }
            client.rows("BEGIN", half(amount), half(-amount), "COMMIT");
            return true;
        } finally {
            turn.unlock();
        }
    }

    private String half(int amount) {
        return "UPDATE shop.accounts SET balance = balance + %d, turns = turns + 1 WHERE id = %d"
                .formatted(amount, random.nextInt(100));
    }
}
