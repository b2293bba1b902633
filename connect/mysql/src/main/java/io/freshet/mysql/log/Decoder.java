package io.freshet.mysql.log;

import io.freshet.connect.api.Stall;
import io.freshet.core.row.RowBuilder;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.Tables;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a log's events into whole transactions of edits. Whenever those may not account for a table's rows, that table is described again,
 * and gets a new copy. It belongs to one thread.
 */
public final class Decoder {
    /** What it needs of its connection. */
    public interface Context {
        /** Throws if a transaction may not be taken from this server. */
        void admit(Gtid next) throws Stall;

        /** Gives the kept tables, and new copies of all others, once the server has executed these transactions. */
        Look describe(Tables kept, Gtids executed) throws IOException, InterruptedException;

        /** Ends the connection, whose successor must first describe these tables again. */
        Stall startAgain(Doubt doubt);
    }

    /**
     * Tables whose rows the stream may not account for.
     *
     * @param by their new copies must see these transactions
     */
    public record Doubt(Set<String> tables, Gtids by, String reason) {}

    /** The tables, as they were when the server had executed at least these transactions. */
    public record Look(Tables tables, Gtids after) {}

    private record Copy(TableMap map, Gtids since) {}

    private static final Logger LOG = LoggerFactory.getLogger(Decoder.class);
    private static final String XA = "XA ";

    private final String database;
    private final Outbox outbox;
    private final Context context;
    private final Prepared prepared = new Prepared();
    private final Map<String, Copy> copies = new HashMap<>();
    private volatile Tables tables = Tables.NONE;

    private Gtids lookedAfter = Gtids.NONE;

    // Of the transaction that is being read.
    private final Long2ObjectMap<TableMap> maps = new Long2ObjectOpenHashMap<>();
    private final Set<String> written = new HashSet<>();
    private final RowBuilder edits = new RowBuilder();
    private Place.@Nullable Stamp stamp;
    private @Nullable String preparing;
    private boolean hasBegun;
    private boolean counts;
    private long bytes;

    public Decoder(String database, Tables tables, Outbox outbox, Context context) {
        this.database = database;
        this.outbox = outbox;
        this.context = context;
        adopt(tables);
    }

    /** As they were last described, which may be ahead of the log. Any thread may ask. */
    public Tables tables() {
        return tables;
    }

    /** Returns only by an exception. */
    public void read(Binlog log, List<Doubt> doubts) throws IOException, Stall, InterruptedException {
        for (Doubt doubt : doubts) {
            describe(doubt);
        }
        while (true) {
            accept(log.next());
        }
    }

    private void accept(Event event) throws IOException, Stall, InterruptedException {
        switch (event.type()) {
            case Event.GTID, Event.TAGGED_GTID -> begin(Binlog.stampOf(event));
            case Event.QUERY -> onStatement(event);
            case Event.XID -> commit();
            case Event.XA_PREPARE -> onPrepare(event.body().get() != 0);
            case Event.TABLE_MAP,
                    Event.WRITE_ROWS,
                    Event.UPDATE_ROWS,
                    Event.DELETE_ROWS,
                    Event.PARTIAL_UPDATE_ROWS,
                    Event.EXECUTE_LOAD -> onChange(event);
            case Event.PAYLOAD, Event.INCIDENT -> {
                doubt(
                        _ -> true,
                        event.type() == Event.PAYLOAD
                                ? "a compressed transaction is too big"
                                : "the log has lost events");
                commit();
            }
            case Event.STOP,
                    Event.ROTATE,
                    Event.FORMAT,
                    Event.PREVIOUS_GTIDS,
                    Event.HEARTBEAT,
                    Event.HEARTBEAT_V2,
                    Event.VIEW_CHANGE -> {}
            // These only go with a statement.
            case Event.INTVAR,
                    Event.RAND,
                    Event.USER_VAR,
                    Event.BEGIN_LOAD,
                    Event.APPEND_BLOCK,
                    Event.DELETE_FILE,
                    Event.ROWS_QUERY -> {}
            default -> {
                if (!event.ignorable()) {
                    throw new Stall(Stall.Kind.UNREADABLE, "the log has an event of the unknown type " + event.type());
                }
            }
        }
    }

    private void begin(Place.Stamp next) throws IOException, Stall {
        if (stamp != null || outbox.place().taken().has(next.gtid())) {
            throw new IOException("the log has the transaction " + next.gtid() + " out of place");
        }
        context.admit(next.gtid());
        stamp = next;
    }

    private void commit() throws IOException, InterruptedException {
        outbox.commit(stamp(), counts ? edits : null, bytes);
        stamp = null;
        preparing = null;
        hasBegun = false;
        counts = false;
        bytes = 0;
        edits.clear();
        maps.clear();
        written.clear();
    }

    private void onStatement(Event event) throws IOException, Stall, InterruptedException {
        Statement statement = Statement.of(event);
        String text = statement.text();
        if (text.equals("BEGIN")) {
            hasBegun = true;
        } else if (text.equals("COMMIT")) {
            commit();
        } else if (text.startsWith(XA)) {
            onXa(text.substring(XA.length()).split(" ", 2));
        } else if (preparing != null) {
            prepared.add(preparing, event);
        } else {
            // The log has a rollback only if the transaction also wrote to a table that can't take one.
            if (text.startsWith("ROLLBACK")) {
                doubt(written::contains, "a transaction was rolled back after it was logged");
            } else {
                follow(statement.effectOn(database));
            }
            if (!hasBegun || text.equals("ROLLBACK")) {
                commit();
            }
        }
    }

    private void follow(Statement.Effect effect) throws IOException, Stall, InterruptedException {
        switch (effect) {
            case Statement.Effect.None _ -> {}
            case Statement.Effect.OnAll _ -> doubt(_ -> true, "the log has a statement in place of its rows");
            case Statement.Effect.Rebuilt(Set<String> names) -> {
                List<String> computed = tables.all().stream()
                        .filter(Followed::storesGenerated)
                        .map(Followed::name)
                        .filter(name -> names.contains(name.toLowerCase(Locale.ROOT)))
                        .toList();
                if (!computed.isEmpty()) {
                    doubt(computed::contains, "its generated columns may have been computed again");
                }
            }
            case Statement.Effect.OnTables(Set<String> names) ->
                doubt(name -> names.contains(name.toLowerCase(Locale.ROOT)), "of DDL");
        }
    }

    private void onXa(String[] words) throws IOException, Stall, InterruptedException {
        switch (words[0]) {
            case "START" -> {
                preparing = words[1];
                prepared.start(words[1]);
            }
            case "COMMIT" -> {
                replay(words[1]);
                commit();
            }
            case "ROLLBACK" -> {
                prepared.take(words[1]);
                commit();
            }
            default -> {}
        }
    }

    private void onPrepare(boolean commitsAtOnce) throws IOException, Stall, InterruptedException {
        if (commitsAtOnce) {
            replay(String.valueOf(preparing));
        }
        commit();
    }

    private void replay(String id) throws IOException, Stall, InterruptedException {
        List<Event> events = prepared.take(id);
        preparing = null;
        hasBegun = true;
        if (events == null) {
            doubt(_ -> true, "an XA transaction was committed whose rows were not kept");
            return;
        }
        for (Event event : events) {
            accept(event);
        }
    }

    private void onChange(Event event) throws IOException, Stall, InterruptedException {
        if (preparing != null) {
            prepared.add(preparing, event);
        } else if (event.type() == Event.EXECUTE_LOAD) {
            follow(new Statement.Effect.OnAll());
        } else if (event.type() == Event.TABLE_MAP) {
            onTableMap(event.body());
        } else {
            onRows(event);
        }
    }

    private void onTableMap(ByteBuffer body) throws IOException, Stall, InterruptedException {
        long number = TableMap.numberIn(body);
        maps.remove(number);
        Copy copy = TableMap.nameIn(body).equals(database) ? copies.get(TableMap.nameIn(body)) : null;
        if (copy == null) {
            return;
        }
        counts = true;
        if (copy.since.has(stamp().gtid())) {
            return;
        }
        if (copy.map.readLayout(body)) {
            maps.put(number, copy.map);
        } else {
            doubt(copy.map.table().name()::equals, "the log has other columns for it than the catalog had");
        }
    }

    private void onRows(Event event) throws IOException, Stall, InterruptedException {
        int size = event.body().remaining();
        TableMap map = maps.get(TableMap.numberIn(event.body()));
        if (map == null) {
            return;
        }
        String name = map.table().name();
        if (!event.whole()
                || event.type() == Event.PARTIAL_UPDATE_ROWS
                || !map.addEdits(event.type(), event.body(), edits)) {
            doubt(
                    name::equals,
                    event.whole()
                            ? "a session logged only parts of its rows"
                            : "a row is too big to be read from the log");
            return;
        }
        written.add(name);
        bytes += size;
        if (bytes >= Outbox.BATCH_BYTES) {
            outbox.addPiece(edits, bytes);
            edits.clear();
            bytes = 0;
        }
    }

    /** Copies that were begun after this transaction have it already. A description can't come in the middle of one's edits. */
    private void doubt(Predicate<String> isDoubted, String reason) throws IOException, Stall, InterruptedException {
        Gtid own = stamp().gtid();
        Set<String> names = copies.entrySet().stream()
                .filter(copy -> !copy.getValue().since.has(own))
                .map(Map.Entry::getKey)
                .filter(isDoubted)
                .collect(Collectors.toSet());
        Doubt doubt = new Doubt(names, outbox.place().taken().union(Gtids.of(own)), reason);
        counts = true;
        if (names.isEmpty() && lookedAfter.has(own)) {
            return;
        }
        if (written.isEmpty()) {
            describe(doubt);
            maps.values().removeIf(map -> names.contains(map.table().name()));
        } else if (!names.isEmpty()) {
            throw context.startAgain(doubt);
        }
    }

    private void describe(Doubt doubt) throws IOException, InterruptedException {
        List<Followed> kept = tables.all().stream()
                .filter(table -> !doubt.tables.contains(table.name()))
                .toList();
        Look look = context.describe(new Tables(0, kept, List.of()), doubt.by);
        Tables later = look.tables;
        lookedAfter = look.after;
        if (!later.all().equals(tables.all()) || !later.leftOut().equals(tables.leftOut())) {
            later.all().stream()
                    .filter(table -> !kept.contains(table))
                    .forEach(table -> LOG.info(
                            "Copying table {} of source {} afresh, because {}",
                            table.name(),
                            table.table().source(),
                            doubt.reason));
            adopt(later);
            outbox.describe(later);
        }
    }

    private void adopt(Tables later) {
        copies.values().removeIf(copy -> !later.all().contains(copy.map.table()));
        later.all()
                .forEach(table -> copies.computeIfAbsent(
                        table.name(), _ -> new Copy(new TableMap(table), Gtids.parse(table.since()))));
        tables = later;
    }

    private Place.Stamp stamp() throws IOException {
        if (stamp == null) {
            throw new IOException("the log has a transaction without a GTID");
        }
        return stamp;
    }
}
