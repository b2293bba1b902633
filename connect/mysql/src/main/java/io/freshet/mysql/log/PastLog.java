package io.freshet.mysql.log;

import io.freshet.mysql.server.Charsets;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Asks a server's log about transactions that it has executed, and not purged. */
public record PastLog(Session.Opener server) {
    private static final Duration SEARCH = Duration.ofMinutes(2);

    /**
     * What a server logged after a place, and before it last crashed.
     *
     * @param written the tables of one database that those transactions changed
     */
    public record Crash(Gtids gtids, Set<String> written) {}

    private interface Visitor {
        /** @param first the first of its events but for {@code BEGIN} */
        void visit(Header header, Event first) throws IOException;
    }

    /** Its present. The last transaction is the highest of one of the series in the last file that has any. */
    public Place end(Place.Run run) throws IOException {
        Gtids executed;
        Gtids latest = Gtids.NONE;
        try (Session session = server.open()) {
            executed = session.executed();
            Gtids kept = executed.minus(Gtids.parse(session.value("SELECT @@global.gtid_purged")));
            List<List<String>> files = kept.isEmpty() ? List.of() : session.rows("SHOW BINARY LOGS");
            for (int file = files.size() - 1; file >= 0 && latest.isEmpty(); file--) {
                latest = kept.minus(before(files.get(file).getFirst(), session));
            }
        }
        List<Place.Stamp> stamps = new ArrayList<>();
        read(latest.highest(), (header, _) -> stamps.add(header.stamp()));
        return new Place(executed, stamps.isEmpty() ? null : stamps.getLast(), Ledger.from(run.uuid()), run);
    }

    public Header headerOf(Gtid wanted) throws IOException {
        List<Header> found = new ArrayList<>();
        read(Gtids.of(wanted), (header, _) -> found.add(header));
        return found.getFirst();
    }

    public Ledger.Tally tallyOf(Gtids wanted) throws IOException {
        Ledger.Counter counter = new Ledger.Counter();
        read(wanted, (header, first) -> counter.add(header.stamp(), first.isVoid()));
        return counter.take(wanted);
    }

    /** Whether an operator has committed an empty transaction in the place of any of these. */
    public boolean skipsAnyOf(Gtids wanted) throws IOException {
        List<Gtid> skipped = new ArrayList<>();
        read(wanted, (header, first) -> {
            if (skipped.isEmpty() && header.isFirstHand() && first.says("COMMIT")) {
                skipped.add(header.gtid());
            }
        });
        return !skipped.isEmpty();
    }

    /** Nothing if each of its files, from that of a place's last transaction up to the present one, was closed in good order. */
    public Optional<Crash> crashSince(Gtid last, Gtids taken, String database) throws IOException {
        try (Session session = server.open()) {
            String present = session.value("SHOW BINARY LOG STATUS");
            // After a transaction that it passes over, the server passes over the event that ends the file too.
            try (Binlog log = new Binlog(session, taken.minus(Gtids.of(last)))) {
                Optional<Crash> crash = Optional.empty();
                Gtids gtids = Gtids.NONE;
                Set<String> written = new HashSet<>();
                boolean isNew = false;
                for (boolean isOpen = false; ; ) {
                    Event event = log.next();
                    boolean closes = event.type() == Event.STOP || event.type() == Event.ROTATE;
                    if (isOpen && event.type() == Event.ROTATE && event.isMadeUp()) {
                        crash = Optional.of(new Crash(gtids, Set.copyOf(written)));
                    }
                    if (event.leadsTo(present)) {
                        return crash;
                    }
                    isOpen = event.type() == Event.FORMAT || (isOpen && !closes);
                    if (event.isHeader()) {
                        Gtid gtid = Header.of(event).gtid();
                        gtids = gtids.union(Gtids.of(gtid));
                        isNew = !taken.has(gtid);
                    } else if (event.type() == Event.TABLE_MAP && isNew) {
                        ByteBuffer body = event.body();
                        var _ = TableMap.numberIn(body);
                        if (TableMap.nameIn(body).equals(database)) {
                            written.add(TableMap.nameIn(body));
                        }
                    }
                }
            }
        }
    }

    /** Those of a database's names that these transactions may have taken from their tables. */
    public Set<String> vacatedBy(Gtids wanted, String database, List<String> names) throws IOException {
        Charsets charsets = new Charsets(server);
        Set<String> vacated = new HashSet<>();
        read(wanted, (_, first) -> {
            Effect effect = switch (first.type()) {
                case Event.QUERY -> Query.of(first).effectOn(database, charsets).orElse(Effect.NO_DOUBT);
                case Event.INCIDENT -> Effect.ANYTHING;
                default -> null;
            };
            if (effect != null) {
                names.stream().filter(effect.vacates()).forEach(vacated::add);
            }
        });
        return vacated;
    }

    private static Gtids before(String file, Session session) throws IOException {
        String name = file.replace("\\", "\\\\").replace("'", "''");
        return Gtids.parse(session.records("SHOW BINLOG EVENTS IN '" + name + "' LIMIT 2").stream()
                .filter(event -> "Previous_gtids".equals(event.get("Event_type")))
                .map(event -> event.getOrDefault("Info", ""))
                .findFirst()
                .orElse(""));
    }

    private void read(Gtids wanted, Visitor visitor) throws IOException {
        if (wanted.isEmpty()) {
            return;
        }
        try (Session session = server.open();
                Binlog log = new Binlog(session, session.executed().minus(wanted))) {
            for (long left = wanted.size(); left > 0; left--) {
                Header header = nextHeader(log, wanted);
                Event first = log.next();
                while (first.isBetweenTransactions() || first.says("BEGIN")) {
                    first = log.next();
                }
                visitor.visit(header, first);
            }
        }
    }

    /** Any other that it sends was executed later, and so comes after all that it has of these. */
    private static Header nextHeader(Binlog log, Gtids wanted) throws IOException {
        long deadline = System.nanoTime() + SEARCH.toNanos();
        Event event = log.next();
        while (!event.isHeader() && (!event.isBetweenTransactions() || System.nanoTime() - deadline < 0)) {
            event = log.next();
        }
        Header header = event.isHeader() ? Header.of(event) : null;
        if (header == null || !wanted.has(header.gtid())) {
            throw new IOException("it does not send all of the transactions " + wanted);
        }
        return header;
    }
}
