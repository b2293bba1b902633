package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Rows;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Reads old stretches of a source's log again. Each must still be kept, and be as it was when it was new. */
final class Archivist extends Client {
    private static final int POSITIONS = 50;
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    /** A commit is older than the checker's first sight of it by the follower's lag, at most a stall. */
    private static final Duration MARGIN = Duration.ofMinutes(2);

    private record Stretch(long upTo, Rows rows, long readAt) {}

    private final String source;
    private final Duration surelyKept;
    private final SplittableRandom random;
    private final List<Stretch> stretches = new ArrayList<>();

    Archivist(Context context, String source, int home, Duration retention, SplittableRandom random) {
        super(context, "archivist-" + source, home, Duration.ofSeconds(20));
        this.source = source;
        this.surelyKept = retention.minus(MARGIN);
        this.random = random;
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(SAMPLE_INTERVAL.toMillis());
        if (surelyKept.isNegative()) {
            return;
        }
        long upTo = context.judge().ledger(source).readUpTo();
        if (stretches.isEmpty() || stretches.getLast().upTo() < upTo) {
            stretches.add(new Stretch(upTo, read(upTo), System.nanoTime()));
        }
        stretches.removeIf(stretch -> System.nanoTime() - stretch.readAt() > surelyKept.toNanos());
        if (!stretches.isEmpty()) {
            readAgain(stretches.get(random.nextInt(stretches.size())));
        }
    }

    private void readAgain(Stretch stretch) throws SQLException {
        String what = "%s: the log up to %d, read %d s ago,"
                .formatted(
                        label(),
                        stretch.upTo(),
                        Duration.ofNanos(System.nanoTime() - stretch.readAt()).toSeconds());
        try {
            Rows now = read(stretch.upTo());
            context.verdict()
                    .check(
                            Promise.KEPT_LOG,
                            now.equals(stretch.rows()),
                            () -> what + " has changed by " + now.plus(stretch.rows(), -1));
        } catch (SQLException e) {
            if (!stateOf(e).equals(TOO_OLD)) {
                throw e;
            }
            context.verdict().broken(Promise.KEPT_LOG, what + " is refused: " + e.getMessage());
        }
    }

    /** Other tables are left out, since they may be altered or dropped. */
    private Rows read(long upTo) throws SQLException {
        return Reader.query(connection(), """
                SELECT position, table_name, old_row ->> 'balance', new_row ->> 'balance', new_row ->> 'ticket'
                FROM freshet.changes('%s', %d, %d) WHERE table_name LIKE 'audit%%'""".formatted(source, Math.max(0, upTo - POSITIONS), upTo));
    }
}
