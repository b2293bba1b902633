package io.freshet.mysql.log;

import io.freshet.connect.api.Stall;
import io.freshet.core.row.RowBuilder;
import io.freshet.mysql.server.Charsets;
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
        /** Gives those of the kept tables that are as they were, and new copies of all others, once the server has executed these. */
        Look describe(Tables kept, Gtids executed) throws IOException, InterruptedException;

        /** The log has a change whose cascades it lacks. */
        void onUnloggedCascades();

        /** Ends the connection, whose successor must first describe these tables again. */
        Stall startAgain(Doubt doubt);
    }

    /**
     * Tables whose rows the stream may not account for.
     *
     * @param vacated the names that may have passed to other tables
     * @param by their new copies must see these transactions
     */
    public record Doubt(Set<String> tables, Predicate<String> vacated, Gtids by, String reason) {}

    /** The tables, as they were when the server had executed at least these transactions. */
    public record Look(Tables tables, Gtids after) {}

    private record Copy(TableMap map, Gtids since) {}

    private static final Logger LOG = LoggerFactory.getLogger(Decoder.class);
    private static final String XA = "XA ";
    private static final String AS_STATEMENT = "the log has a statement in place of its rows";

    private final String database;
    private final Outbox outbox;
    private final Context context;
    private final Charsets charsets;
    private final Prepared prepared = new Prepared();
    private final Map<String, Copy> copies = new HashMap<>();
    private volatile Tables tables = Tables.NONE;

    private Set<String> cascading = Set.of();
    private Gtids lookedAfter = Gtids.NONE;

    // Of the transaction that is being read.
    private final Long2ObjectMap<TableMap> maps = new Long2ObjectOpenHashMap<>();
    private final Set<String> written = new HashSet<>();
    private final RowBuilder edits = new RowBuilder();
    private @Nullable Header header;
    private @Nullable String preparing;
    private boolean hasBegun;
    private boolean isEmpty;
    private boolean counts;
    private long bytes;

    public Decoder(String database, Tables tables, Outbox outbox, Context context, Charsets charsets) {
        this.charsets = charsets;
        this.database = database;
        this.outbox = outbox;
        this.context = context;
        adopt(tables);
    }

    /** As they were last described, which may be ahead of the log. Any thread may ask. */
    public Tables tables() {
        return tables;
    }

    /**
     * Returns only by an exception.
     *
     * @param first is dealt with before the log is read
     */
    public void read(Binlog log, @Nullable Doubt first) throws IOException, Stall, InterruptedException {
        if (first != null) {
            describe(first);
        }
        while (true) {
            accept(log.next());
        }
    }

    private void accept(Event event) throws IOException, Stall, InterruptedException {
        if (event.isBetweenTransactions()) {
            return;
        }
        isEmpty &= event.type() == Event.QUERY;
        switch (event.type()) {
            case Event.GTID, Event.TAGGED_GTID -> begin(Header.of(event));
            case Event.QUERY -> onStatement(event);
            case Event.XID -> commit();
            case Event.XA_PREPARE -> onPrepare(event.body().get() != 0);
            case Event.TABLE_MAP,
                    Event.WRITE_ROWS,
                    Event.UPDATE_ROWS,
                    Event.DELETE_ROWS,
                    Event.PARTIAL_UPDATE_ROWS,
                    Event.EXECUTE_LOAD -> onChange(event);
            case Event.PAYLOAD -> {
                doubt(Effect.ON_ALL_ROWS, "a compressed transaction is too big");
                commit();
            }
            case Event.INCIDENT -> {
                doubt(Effect.ANYTHING, "the log has lost events");
                commit();
            }
            case Event.VIEW_CHANGE -> {}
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

    private void begin(Header next) throws IOException {
        if (header != null || outbox.taken().has(next.gtid())) {
            throw new IOException("the log has the transaction " + next.gtid() + " out of place");
        }
        header = next;
        isEmpty = true;
    }

    private void commit() throws IOException, InterruptedException {
        outbox.commit(header().stamp(), isEmpty, counts ? edits : null, bytes);
        header = null;
        preparing = null;
        hasBegun = false;
        counts = false;
        bytes = 0;
        edits.clear();
        maps.clear();
        written.clear();
    }

    private void onStatement(Event event) throws IOException, Stall, InterruptedException {
        Query query = Query.of(event);
        String text = query.raw();
        isEmpty = isEmpty && (text.equals("BEGIN") || event.isVoid());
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
                doubt(Effect.changing(written::contains), "a transaction was rolled back after it was logged");
            } else {
                Effect effect = query.effectOn(database, charsets).orElse(null);
                if (effect != null) {
                    doubt(effect, hasBegun ? AS_STATEMENT : "of DDL");
                }
            }
            if (!hasBegun || text.equals("ROLLBACK")) {
                commit();
            }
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
            doubt(Effect.ON_ALL_ROWS, "an XA transaction was committed whose rows were not kept");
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
            doubt(Effect.ON_ALL_ROWS, AS_STATEMENT);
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
        if (copy.since.has(header().gtid())) {
            return;
        }
        if (copy.map.readLayout(body)) {
            maps.put(number, copy.map);
        } else {
            doubt(
                    Effect.changing(copy.map.table().name()::equals),
                    "the log has other columns for it than the catalog had");
        }
    }

    private void onRows(Event event) throws IOException, Stall, InterruptedException {
        if (!cascading.isEmpty() && event.type() != Event.WRITE_ROWS && !TableMap.logsCascades(event.body())) {
            context.onUnloggedCascades();
            doubt(Effect.changing(cascading::contains), "a server that doesn't log cascades has changed rows");
        }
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
                    Effect.changing(name::equals),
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

    /**
     * Copies that were begun after this transaction have it already, though they may have taken another table's identity. A description
     * can't come in the middle of one's edits.
     */
    private void doubt(Effect effect, String reason) throws IOException, Stall, InterruptedException {
        Gtid own = header().gtid();
        Set<String> names = new HashSet<>();
        copies.forEach((name, copy) -> {
            boolean isChanged = effect.changes().test(name)
                    || (copy.map.table().storesGenerated() && effect.rebuilds().test(name));
            if (effect.vacates().test(name) || (isChanged && !copy.since.has(own))) {
                names.add(name);
            }
        });
        Doubt doubt = new Doubt(names, effect.vacates(), outbox.taken().union(Gtids.of(own)), reason);
        counts = true;
        if (names.isEmpty() && lookedAfter.has(own)) {
            return;
        }
        if (written.isEmpty()) {
            describe(doubt);
        } else if (!names.isEmpty()) {
            throw context.startAgain(doubt);
        }
    }

    /** Whatever the doubt, every table's shape is compared with the catalog's. */
    private void describe(Doubt doubt) throws IOException, InterruptedException {
        List<Followed> kept = tables.all().stream()
                .filter(table -> !doubt.tables.contains(table.name()))
                .toList();
        Look look = context.describe(new Tables(0, kept, List.of()), doubt.by);
        Tables later = look.tables;
        lookedAfter = look.after;
        Set<Long> ids = tables.ids();
        if (!later.ids().equals(ids) || !later.leftOut().equals(tables.leftOut())) {
            later.all().stream()
                    .filter(table -> !ids.contains(table.id()))
                    .forEach(table -> LOG.info(
                            "Copying table {} of source {} afresh, because {}",
                            table.name(),
                            table.table().source(),
                            doubt.tables.contains(table.name()) ? doubt.reason : "it is new, or has another shape"));
            adopt(later);
            outbox.describe(later, doubt.vacated);
        }
    }

    private void adopt(Tables later) {
        Set<Long> ids = later.ids();
        copies.values().removeIf(copy -> !ids.contains(copy.map.table().id()));
        maps.values().removeIf(map -> !ids.contains(map.table().id()));
        later.all()
                .forEach(table -> copies.computeIfAbsent(
                        table.name(), _ -> new Copy(new TableMap(table), Gtids.parse(table.since()))));
        cascading = later.all().stream()
                .filter(Followed::cascades)
                .map(Followed::name)
                .collect(Collectors.toSet());
        tables = later;
    }

    private Header header() throws IOException {
        if (header == null) {
            throw new IOException("the log has a transaction without a GTID");
        }
        return header;
    }
}
