package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.log.Edits;
import io.freshet.postgres.log.Mark;
import io.freshet.source.log.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an update brings into a publication's row filter. Each comes as an insert, but without the values that are
 * kept out of line and were left alone. Its commit waits in the outbox until the stream has shown what became of each such
 * value. One that lasts until the version of the row that its table has now is taken from there. One that is overwritten
 * or leaves the filter first is lost, and no frontier falls where the row has it.
 */
final class Entrants {
    private static final String REMEDY = "which REPLICA IDENTITY FULL would send";
    private static final String REASON = "a row entered its filter without its long values, " + REMEDY;
    private static final String LOST = "was not sent when its row entered the publication's filter, and " + REMEDY;
    private static final int MOST_FOUND_BYTES = 4 << 20;

    /** Gaps that keep overlapping would stall the views of every table. */
    private static final Duration LONGEST_GAPS = Duration.ofSeconds(1);

    private static final class Entrant {
        final Followed table;
        final long relation;
        final Slice sent;
        final Outbox.Pending pending;

        /** The places of the values that were not sent, and that the row still has. */
        final BitSet kept;

        final BitSet lost = new BitSet();
        Map<String, String> key;
        EnteringRows.Found found;
        long enteredMicros;

        /** Where the commit starts that lost the last of its values. */
        long lostAt;

        /** Whether the transaction that is being decoded has written it. */
        boolean written = true;

        Entrant(
                Followed table,
                long relation,
                Slice sent,
                Map<String, String> key,
                EnteringRows.Found found,
                Outbox.Pending pending) {
            this.table = table;
            this.relation = relation;
            this.sent = sent;
            this.kept = Edits.unchangedPlaces(sent);
            this.key = key;
            this.found = found;
            this.pending = pending;
        }

        long enteredAt() {
            return pending.doubt().committed();
        }

        void lose(BitSet places, long commitStart) {
            lostAt = places.isEmpty() ? lostAt : commitStart;
            lost.or(places);
            kept.andNot(places);
        }

        /** As it entered. */
        Slice row() {
            RowReader values = new RowReader().wrap(sent.data(), sent.offset(), sent.length());
            RowBuilder row = new RowBuilder();
            for (int place = 0; place < values.columns(); place++) {
                if (lost.get(place)) {
                    row.addError(Edits.absence(table.table(), place, SqlState.SNAPSHOT_TOO_OLD, LOST));
                } else {
                    row.addEncoded(values.data(), values.start(place), values.end(place) - values.start(place));
                }
            }
            return kept.isEmpty()
                    ? Slice.of(row)
                    : Edits.complete(Slice.of(row), Check.notNull(found.row(), "the row"), new RowBuilder());
        }
    }

    private final EnteringRows server;
    private final Outbox outbox;
    private final List<Entrant> open = new ArrayList<>();

    // The latest gaps that overlap.
    private long gapsSinceMicros;
    private long gapsUpTo;

    Entrants(EnteringRows server, Outbox outbox) {
        this.server = server;
        this.outbox = outbox;
    }

    /** Adds a row's insert, for the outbox to complete, and gives the reason to copy its table if it can't. */
    @Nullable
    String insert(Followed table, EditEncoder encoder, Decoder.Change change, RowBuilder out)
            throws InterruptedException {
        Map<String, String> key = encoder.keyTexts(change.fields());
        RowBuilder sent = new RowBuilder();
        encoder.insert(change.fields(), sent);
        Changes edit = Changes.of(sent.toBytes());
        if (encoder.wasSurprised() || !edit.next()) {
            return REASON;
        }
        Slice row = Check.notNull(edit.newRow(), "the row");
        // What was not sent may be only columns that have been dropped since.
        if (!Edits.unchangedPlaces(row).isEmpty()) {
            EnteringRows.Found found = find(table, encoder, key, change.xid());
            if (found == null) {
                return REASON;
            }
            Outbox.Pending pending = outbox.hold(new Outbox.Doubt(table.id(), change.commitStart(), REASON));
            open.add(new Entrant(table, change.relation(), row, key, found, pending));
        }
        Edits.insert(out, table.id(), edit.key(), row);
        return null;
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    /** Takes any later update or delete. */
    void onChange(EditEncoder encoder, Decoder.Change change, boolean deletes) throws InterruptedException {
        Fields old = change.old();
        Map<String, String> key = encoder.keyTexts(old == null ? change.fields() : old);
        if (key.isEmpty()) {
            giveUpIf(entrant -> entrant.relation == change.relation());
            return;
        }
        Entrant entrant = open.stream()
                .filter(each -> each.relation == change.relation() && !each.kept.isEmpty() && key.equals(each.key))
                .findFirst()
                .orElse(null);
        if (entrant == null) {
            return;
        }
        entrant.written = true;
        BitSet gone = (BitSet) entrant.kept.clone();
        if (!deletes) {
            gone.andNot(encoder.unchangedPlaces(change.fields()));
        }
        entrant.lose(gone, change.commitStart());
        if (old != null && !entrant.kept.isEmpty()) {
            entrant.key = encoder.keyTexts(change.fields());
            EnteringRows.Found found = find(entrant.table, encoder, entrant.key, change.xid());
            if (found == null) {
                giveUpIf(entrant::equals);
            } else {
                entrant.found = found;
            }
        }
    }

    void onCommit(Mark commit) throws InterruptedException {
        Predicate<Entrant> mayBeFound =
                entrant -> entrant.written && !entrant.kept.isEmpty() && entrant.found.row() != null;
        Set<Integer> savepoints = open.stream().anyMatch(mayBeFound.and(each -> each.found.writer() != commit.xid()))
                ? server.savepointsAt(commit.start())
                : Set.of();
        for (Iterator<Entrant> all = open.iterator(); all.hasNext(); ) {
            Entrant entrant = all.next();
            entrant.enteredMicros = entrant.enteredAt() == commit.start() ? commit.micros() : entrant.enteredMicros;
            int writer = entrant.found.writer();
            if (entrant.kept.isEmpty()
                    || (mayBeFound.test(entrant) && (writer == commit.xid() || savepoints.contains(writer)))) {
                settle(entrant, commit);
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

    private EnteringRows.@Nullable Found find(Followed table, EditEncoder encoder, Map<String, String> key, int xid)
            throws InterruptedException {
        if (key.isEmpty() || open.stream().mapToLong(each -> each.found.bytes()).sum() >= MOST_FOUND_BYTES) {
            return null;
        }
        EnteringRows.Found found = server.find(table, key, xid).orElse(null);
        if (found != null) {
            encoder.expectUnsent(found.bytes());
        }
        return found;
    }

    private void settle(Entrant entrant, Mark commit) {
        Slice row = entrant.row();
        boolean leavesGap = entrant.lostAt > entrant.enteredAt();
        if ((leavesGap && !admitsGap(entrant, commit)) || row.length() > Edits.MOST_ROW_BYTES) {
            giveUp(entrant);
        } else {
            outbox.release(
                    entrant.pending, row, leavesGap ? new Outbox.Gap(entrant.enteredAt(), entrant.lostAt) : null);
        }
    }

    private boolean admitsGap(Entrant entrant, Mark commit) {
        boolean overlaps = entrant.enteredAt() <= gapsUpTo;
        gapsSinceMicros = overlaps ? Math.min(gapsSinceMicros, entrant.enteredMicros) : entrant.enteredMicros;
        gapsUpTo = Math.max(gapsUpTo, entrant.lostAt);
        return !overlaps || commit.micros() - gapsSinceMicros <= TimeUnit.MICROSECONDS.convert(LONGEST_GAPS);
    }

    private void giveUpIf(Predicate<Entrant> hopeless) {
        for (Iterator<Entrant> all = open.iterator(); all.hasNext(); ) {
            Entrant entrant = all.next();
            if (hopeless.test(entrant)) {
                giveUp(entrant);
                all.remove();
            }
        }
    }

    /** Its table is then copied. */
    private void giveUp(Entrant entrant) {
        entrant.lose((BitSet) entrant.kept.clone(), entrant.enteredAt());
        outbox.release(entrant.pending, entrant.row(), entrant.pending.doubt());
    }
}
