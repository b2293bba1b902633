package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.log.Edits;
import io.freshet.source.log.Changes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an update brings into a publication's row filter. Each comes as an insert, but without the values that are
 * kept out of line and were left alone. Those are taken from the row as its table has it now. Its commit then waits in the
 * outbox until the stream has come to that version of the row, and has shown that nothing on the way changed them.
 */
final class Entrants {
    private static final String REASON =
            "a row entered its filter without its long values, which REPLICA IDENTITY FULL would send";

    private static final class Entrant {
        final long relation;
        final Map<String, String> key;
        final BitSet missing;
        final EnteringRows.Found found;
        final Outbox.Pending pending;

        /** Whether the transaction that is being decoded has written it. */
        boolean written = true;

        Entrant(
                long relation,
                Map<String, String> key,
                BitSet missing,
                EnteringRows.Found found,
                Outbox.Pending pending) {
            this.relation = relation;
            this.key = key;
            this.missing = missing;
            this.found = found;
            this.pending = pending;
        }
    }

    private final EnteringRows server;
    private final Outbox outbox;
    private final List<Entrant> open = new ArrayList<>();

    Entrants(EnteringRows server, Outbox outbox) {
        this.server = server;
        this.outbox = outbox;
    }

    /** Adds a row's insert, and gives the reason to copy its table if it can't. */
    @Nullable
    String insert(Followed table, EditEncoder encoder, Decoder.Change change, RowBuilder out)
            throws InterruptedException {
        Map<String, String> key = encoder.keyTexts(change.fields());
        EnteringRows.Found found =
                key.isEmpty() ? null : server.find(table, key, change.xid()).orElse(null);
        RowBuilder sent = new RowBuilder();
        encoder.insert(change.fields(), sent);
        Changes edit = Changes.of(sent.toBytes());
        if (encoder.wasSurprised() || found == null || !edit.next()) {
            return REASON;
        }
        Slice row = Edits.complete(Check.notNull(edit.newRow(), "the row"), found.row(), new RowBuilder());
        if (row.length() > Edits.MOST_ROW_BYTES) {
            return REASON;
        }
        Edits.insert(out, table.id(), edit.key(), row);
        Outbox.Pending pending = outbox.hold(new Outbox.Doubt(table.id(), change.commitStart(), REASON));
        open.add(new Entrant(change.relation(), key, change.fields().unchanged(), found, pending));
        return null;
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    /** Takes any later update or delete. */
    void onChange(EditEncoder encoder, Decoder.Change change) {
        Fields old = change.old();
        Map<String, String> key = encoder.keyTexts(old == null ? change.fields() : old);
        giveUpIf(entrant -> {
            if (entrant.relation != change.relation() || !(key.isEmpty() || key.equals(entrant.key))) {
                return false;
            }
            entrant.written = true;
            BitSet overwritten = (BitSet) entrant.missing.clone();
            overwritten.andNot(change.fields().unchanged());
            return old != null || key.isEmpty() || !overwritten.isEmpty();
        });
    }

    void onCommit(int xid, long commitStart) throws InterruptedException {
        Set<Integer> savepoints = open.stream().anyMatch(entrant -> entrant.written && entrant.found.writer() != xid)
                ? server.savepointsAt(commitStart)
                : Set.of();
        for (Iterator<Entrant> all = open.iterator(); all.hasNext(); ) {
            Entrant entrant = all.next();
            if (entrant.written && (entrant.found.writer() == xid || savepoints.contains(entrant.found.writer()))) {
                outbox.release(entrant.pending, true);
                all.remove();
            }
            entrant.written = false;
        }
    }

    /** Its columns may have other places from now on. */
    void onDescribed(long relation) {
        giveUpIf(entrant -> entrant.relation == relation);
    }

    /** Gives up the rows that were read before this position, whose versions the stream should have come to. */
    void giveUpTo(long position) {
        giveUpIf(entrant -> entrant.found.position() <= position);
    }

    void giveUp() {
        giveUpIf(_ -> true);
    }

    /** Their tables are then copied. */
    private void giveUpIf(Predicate<Entrant> lost) {
        for (Iterator<Entrant> all = open.iterator(); all.hasNext(); ) {
            Entrant entrant = all.next();
            if (lost.test(entrant)) {
                outbox.release(entrant.pending, false);
                all.remove();
            }
        }
    }
}
