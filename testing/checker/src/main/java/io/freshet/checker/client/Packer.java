package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Lot;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Rewrites one shelf of a {@link Warehouse} again and again, in transactions that end in every way. */
final class Packer extends Errand {
    private static final AtomicLong TICKETS = new AtomicLong();
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final int SHELF_IDS = 10_000_000;

    /** A shelf of no more rows is found by its keys, and any other by a scan. */
    private static final int FEW = 20;

    private static final String COLUMNS = " (id, shelf, number, ticket, divisor)";

    private enum Kind {
        COPY,
        INSERT,
        UPDATE,
        DELETE,
        /** A delete and an insert. */
        RELOAD
    }

    private enum Ending {
        AUTOCOMMIT,
        COMMIT,
        ROLLBACK,
        DUPLICATE_KEY,
        /** At any time within its usual length, or just after. */
        TIMEOUT,
        HANG_UP;

        boolean isDoomed() {
            return this == ROLLBACK || this == DUPLICATE_KEY;
        }
    }

    private final Warehouse.Site site;
    private final int shelf;
    private final int mostRows;
    private final SplittableRandom random;

    /** Dealt like cards, so that a short run has them all. */
    private final List<Ending> endings = new ArrayList<>();

    private Lot lot = Lot.EMPTY;
    private long lastPosition;
    private int usualMillis = 1;
    private final AtomicInteger commits = new AtomicInteger();
    private final AtomicInteger aborts = new AtomicInteger();
    private volatile boolean isOpen;

    Packer(Context context, Warehouse.Site site, int shelf, int mostRows, SplittableRandom random) {
        super(context, "packer-" + shelf, PATIENCE);
        this.site = site;
        this.shelf = shelf;
        this.mostRows = mostRows;
        this.random = random;
    }

    int commits() {
        return commits.get();
    }

    int aborts() {
        return aborts.get();
    }

    boolean isOpen() {
        return isOpen;
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(random.nextInt(mostRows > FEW ? 400 : 100));
        List<Kind> kinds = lot.size() == 0
                ? List.of(Kind.COPY, Kind.INSERT)
                : List.of(Kind.UPDATE, Kind.UPDATE, Kind.DELETE, Kind.RELOAD);
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        long ticket = TICKETS.incrementAndGet();
        Lot next = switch (kind) {
            case COPY, INSERT, RELOAD -> new Lot(ticket, random.nextInt(mostRows / 2, mostRows + 1));
            case UPDATE -> new Lot(ticket, lot.size());
            case DELETE -> Lot.EMPTY;
        };
        Ending ending = commits() == 0 ? Ending.AUTOCOMMIT : nextEnding();
        String what = "%s: %s of %s, to end by %s".formatted(label(), kind, next, ending);
        context.verdict().note(what);
        connection();
        try {
            isOpen = true;
            send(kind, next, ending);
            isOpen = false;
            if (ending.isDoomed()) {
                context.verdict()
                        .check(Promise.SERIALIZABLE, ending == Ending.ROLLBACK, () -> what + ", but it did not");
                findOut(next, false, what);
            } else {
                long position = reported(connection(), "freshet.last_commit").at(site.source());
                landed(next, position, position);
            }
        } catch (SQLException e) {
            isOpen = false;
            if (ending != Ending.DUPLICATE_KEY || !stateOf(e).equals(Writer.DUPLICATE_KEY)) {
                failed(e);
            }
            moveOn();
            Pause.millis(graceAfter(e).toMillis());
            findOut(next, isOutcomeUnknown(e) && !ending.isDoomed(), what + ", which got " + stateOf(e));
        }
        if (ending == Ending.TIMEOUT || ending == Ending.HANG_UP) {
            disconnect();
        }
    }

    private Ending nextEnding() {
        if (endings.isEmpty()) {
            endings.addAll(List.of(Ending.values()));
            endings.addAll(List.of(Ending.AUTOCOMMIT, Ending.TIMEOUT));
            Collections.shuffle(endings, random);
        }
        return endings.removeLast();
    }

    private void send(Kind kind, Lot next, Ending ending) throws SQLException {
        int limit = 1 + random.nextInt(usualMillis * 5 / 4);
        switch (ending) {
            case COMMIT, ROLLBACK -> execute("BEGIN");
            case TIMEOUT -> execute("SET statement_timeout = " + limit);
            case HANG_UP -> connection().setNetworkTimeout(Runnable::run, limit);
            case AUTOCOMMIT, DUPLICATE_KEY -> {}
        }
        long began = System.nanoTime();
        if (ending != Ending.COMMIT) {
            site.shelves().askingToCommit(next.ticket(), began);
        }
        write(kind, next, ending);
        if (ending == Ending.AUTOCOMMIT) {
            usualMillis = 1 + (int) ((System.nanoTime() - began) / 1_000_000);
        } else if (ending == Ending.COMMIT || ending == Ending.ROLLBACK) {
            Pause.millis(random.nextInt(usualMillis));
            site.shelves().askingToCommit(next.ticket(), System.nanoTime());
            execute(ending.name());
        }
    }

    private void write(Kind kind, Lot next, Ending ending) throws SQLException {
        int divisor = ending.isDoomed() ? 0 : 1;
        boolean endsTwice = ending == Ending.DUPLICATE_KEY;
        if (kind == Kind.COPY) {
            copy(next, divisor, endsTwice);
            return;
        }
        String delete = "DELETE FROM " + site.parcels() + where();
        String insert = "INSERT INTO %s%s SELECT %d + n, %d, n, %d, %d FROM generate_series(1, %d) n"
                .formatted(site.parcels(), COLUMNS, shelf * SHELF_IDS, shelf, next.ticket(), divisor, next.size());
        String sql = switch (kind) {
            case COPY, INSERT -> insert;
            case UPDATE ->
                "UPDATE %s SET ticket = %d, divisor = %d%s".formatted(site.parcels(), next.ticket(), divisor, where());
            case DELETE -> delete;
            case RELOAD -> delete + "; " + insert;
        };
        execute(endsTwice ? sql + "; INSERT INTO " + site.parcels() + " (id) VALUES (-1), (-1)" : sql);
    }

    private void copy(Lot next, int divisor, boolean endsTwice) throws SQLException {
        String lines = IntStream.rangeClosed(1, next.size() + (endsTwice ? 1 : 0))
                .map(number -> Math.min(number, next.size()))
                .mapToObj(number -> (shelf * SHELF_IDS + number) + "\t" + shelf + "\t" + number + "\t" + next.ticket()
                        + "\t" + divisor + "\n")
                .collect(Collectors.joining());
        try {
            connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY " + site.parcels() + COLUMNS + " FROM STDIN",
                            new ByteArrayInputStream(lines.getBytes(UTF_8)));
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private String where() {
        return mostRows > FEW
                ? " WHERE shelf = " + shelf
                : IntStream.rangeClosed(1, mostRows)
                        .mapToObj(number -> Integer.toString(shelf * SHELF_IDS + number))
                        .collect(Collectors.joining(", ", " WHERE id IN (", ")"));
    }

    /** A transaction lands before any commit that is sent after its error, or never. So after one, the table tells. */
    private void findOut(Lot next, boolean mayHaveLanded, String what) {
        long later = persist(() -> {
            execute("UPDATE " + site.turns() + " SET turns = turns + 1 WHERE id = " + shelf);
            return reported(connection(), "freshet.last_commit").at(site.source());
        });
        Rows held = persist(() -> Reader.query(connection(), Shape.TOTALS.over(site.parcels() + where())));
        if (mayHaveLanded && held.equals(totalsOf(next))) {
            landed(next, lastPosition + 1, later);
            return;
        }
        context.verdict()
                .check(
                        Promise.SAVED_ONCE,
                        held.equals(totalsOf(lot)),
                        () -> what + ", has left " + held + " in place of " + lot);
        lastPosition = later;
        aborts.incrementAndGet();
    }

    private Rows totalsOf(Lot held) {
        List<Lot> shelves = new ArrayList<>(Collections.nCopies(shelf, Lot.EMPTY));
        shelves.add(held);
        return Shape.TOTALS.answer(shelves);
    }

    private void landed(Lot next, long earliest, long latest) {
        context.verdict().note("%s: %s is at %d to %d".formatted(label(), next, earliest, latest));
        site.shelves().committed(shelf, next, earliest, latest);
        lot = next;
        lastPosition = latest;
        commits.incrementAndGet();
    }
}
