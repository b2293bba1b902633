package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an update brings into a publication's row filter. Each comes as an insert, but without the values that are
 * kept out of line and were left alone. Those are read from the table as it is now, and are right if the stream comes to that
 * version of the row with no change to them. One that is overwritten or leaves the filter first is lost, and no frontier
 * falls where the row has it. If a row is given up, its table is copied.
 */
final class Entrants {
    private static final int MOST_KEYS_AT_ONCE = 4096;
    private static final Duration LEAST_GATHERING = Duration.ofMillis(5);
    private static final long MOST_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** Gaps that keep overlapping would stall the views of every table. */
    private static final Duration LONGEST_GAPS = Duration.ofSeconds(1);

    /**
     * Rows that were looked up together.
     *
     * @param position the stream must have come to their versions by here
     * @param lastFrame none of them has a later insert
     */
    private record Lookup(List<Entrant> rows, long position, long lastFrame) {}

    private final EnteringRows server;
    private final Spill spill;

    /** All whose inserts are held back, in their order. */
    private final Queue<Entrant> held = new ArrayDeque<>();

    /** The open ones that still have a value to lose. */
    private final Map<RowKey, Entrant> byKey = new HashMap<>();

    private final Set<Entrant> gathered = new LinkedHashSet<>();
    private final Queue<Lookup> lookups = new ArrayDeque<>();

    // Of the transaction that is being read: the rows that it has written, and the tables that are to be copied anyway.
    private final List<Entrant> written = new ArrayList<>();
    private final Set<Long> hopeless = new HashSet<>();

    private long heapBytes;
    private long reached;
    private long lookupDueAtNanos;
    private long lastLookupNanos;

    // The latest gaps that overlap.
    private long gapsSinceMicros;
    private long gapsUpTo;

    Entrants(EnteringRows server, Spill spill) {
        this.server = server;
        this.spill = spill;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    boolean isFull() {
        return heapBytes > MOST_HEAP_BYTES;
    }

    boolean isGathering() {
        return !gathered.isEmpty();
    }

    /** Rows gather for as long as the last lookup took, so that a far server's round trips take at most half of the time. */
    boolean isLookupDue() {
        return gathered.size() >= MOST_KEYS_AT_ONCE || (isGathering() && System.nanoTime() - lookupDueAtNanos >= 0);
    }

    void onInsert(Senders.Sender sender, Fields fields, Frame.Begun transaction, long frame) {
        EditEncoder encoder = sender.encoder();
        RowKey key = encoder == null ? null : encoder.rowKey(fields);
        if (encoder == null || key == null || hopeless.contains(key.tableId())) {
            return;
        }
        // What was not sent may be only columns that have been dropped since.
        BitSet unsent = encoder.unchangedPlaces(fields);
        if (!unsent.isEmpty()) {
            Entrant entrant = new Entrant(frame, sender.table(), key, unsent, transaction);
            held.add(entrant);
            heapBytes += entrant.heapBytes;
            noteWritten(entrant, transaction);
            gather(entrant, key);
        }
    }

    /** Takes any later update or delete. */
    void onChange(Senders.Sender sender, Tuples tuples, boolean deletes, Frame.Begun transaction) {
        EditEncoder encoder = sender.encoder();
        RowKey key = encoder == null ? null : encoder.rowKey(tuples.before());
        if (encoder == null || key == null) {
            if (sender.filtered() && !sender.table().published().key().isEmpty()) {
                openIn(sender.table()).forEach(this::giveUp);
            }
            return;
        }
        Entrant entrant = byKey.get(key);
        if (entrant == null) {
            return;
        }
        change(entrant, deletes ? new BitSet() : encoder.unchangedPlaces(tuples.after()), transaction);
        if (!entrant.kept.isEmpty() && tuples.old() != null) {
            RowKey next = encoder.rowKey(tuples.after());
            if (next == null) {
                giveUp(entrant);
            } else if (!next.equals(key)) {
                forget(entrant);
                gather(entrant, next);
            }
        }
    }

    void onTruncate(Followed table, Frame.Begun transaction) {
        openIn(table).forEach(entrant -> change(entrant, new BitSet(), transaction));
    }

    void onCommit(long end) {
        reached = Math.max(reached, end);
        for (Entrant entrant : written) {
            entrant.awaitsCommit = false;
            judge(entrant);
        }
        written.clear();
        hopeless.clear();
        reach(end);
    }

    /** Every commit that ends by this position has been read. */
    void reach(long position) {
        reached = Math.max(reached, position);
        while (!lookups.isEmpty() && lookups.element().position() <= reached) {
            lookups.remove().rows().forEach(this::judge);
        }
    }

    void lookUp() throws InterruptedException {
        long begun = System.nanoTime();
        Map<Long, List<Entrant>> byTable = gathered.stream()
                .collect(Collectors.groupingBy(each -> each.table.id(), LinkedHashMap::new, Collectors.toList()));
        gathered.clear();
        for (List<Entrant> rows : byTable.values()) {
            lookUp(rows);
        }
        lastLookupNanos = System.nanoTime() - begun;
    }

    /** Whether this frame is an insert that can't be completed yet. Those before it must have been taken. */
    boolean holdsBack(long frame) {
        Entrant first = held.peek();
        return first != null && first.frame == frame && first.state == Entrant.State.OPEN;
    }

    /** What completes this frame, if it is the insert of one that has not been given up. */
    @Nullable
    Completion take(long frame) throws SQLException {
        if (held.isEmpty() || held.element().frame != frame) {
            return null;
        }
        Entrant entrant = held.remove();
        heapBytes -= entrant.heapBytes;
        while (!lookups.isEmpty() && lookups.element().lastFrame() <= frame) {
            lookups.remove();
        }
        Entrant.Found found = entrant.found;
        entrant.found = null;
        Slice row = found == null ? null : Slice.of(spill.take(Check.notNull(found.row(), "the row")));
        Outbox.Gap gap = entrant.lostBy.equals(entrant.entered)
                ? null
                : new Outbox.Gap(entrant.entered.commitStart(), entrant.lostBy.commitStart());
        return entrant.state == Entrant.State.GIVEN_UP || (gap != null && !admitsGap(entrant))
                ? null
                : new Completion(entrant.table.id(), entrant.kept, entrant.lost, row, gap);
    }

    void giveUp() {
        held.stream().filter(each -> each.state == Entrant.State.OPEN).forEach(this::giveUp);
    }

    private void lookUp(List<Entrant> rows) throws InterruptedException {
        Long position = server.find(
                rows.getLast().table,
                rows.stream().map(each -> each.key).toList(),
                rows.stream().map(each -> each.writtenBy.xid()).collect(Collectors.toSet()),
                (key, row, writer, at) -> {
                    Entrant entrant = Check.notNull(byKey.get(key), "the entrant");
                    if (entrant.found != null) {
                        return false;
                    }
                    entrant.found = new Entrant.Found(spill.keep(row), writer, at);
                    return !spill.isFull();
                });
        if (position == null) {
            rows.forEach(this::giveUp);
            return;
        }
        lookups.add(new Lookup(
                rows,
                position,
                rows.stream().mapToLong(each -> each.frame).max().orElseThrow()));
        for (Entrant entrant : rows) {
            entrant.found = entrant.found == null ? new Entrant.Found(null, 0, position) : entrant.found;
            judge(entrant);
        }
    }

    /** The stream does not name savepoints, so a version that one wrote is known only to have come by a position. */
    private void judge(Entrant entrant) {
        if (entrant.state != Entrant.State.OPEN || entrant.awaitsCommit) {
            return;
        }
        Entrant.Found found = entrant.found;
        boolean passed = found != null && found.position() <= reached;
        if (entrant.kept.isEmpty()) {
            entrant.state = Entrant.State.SETTLED;
        } else if (found != null && found.row() != null && (passed || found.writer() == entrant.writtenBy.xid())) {
            entrant.state = Entrant.State.SETTLED;
            byKey.remove(entrant.key, entrant);
        } else if (passed) {
            giveUp(entrant);
        }
    }

    private boolean admitsGap(Entrant entrant) {
        boolean overlaps = entrant.entered.commitStart() <= gapsUpTo;
        gapsSinceMicros = overlaps ? gapsSinceMicros : entrant.entered.micros();
        gapsUpTo = Math.max(gapsUpTo, entrant.lostBy.commitStart());
        return !overlaps || entrant.lostBy.micros() - gapsSinceMicros <= TimeUnit.MICROSECONDS.convert(LONGEST_GAPS);
    }

    private void change(Entrant entrant, BitSet unchanged, Frame.Begun transaction) {
        noteWritten(entrant, transaction);
        entrant.keepOnly(unchanged, transaction);
        if (entrant.kept.isEmpty()) {
            forget(entrant);
        }
    }

    private void noteWritten(Entrant entrant, Frame.Begun transaction) {
        entrant.writtenBy = transaction;
        if (!entrant.awaitsCommit) {
            entrant.awaitsCommit = true;
            written.add(entrant);
        }
    }

    private void gather(Entrant entrant, RowKey key) {
        // The stream has then missed what took the key from that one.
        Entrant namesake = byKey.get(key);
        if (namesake != null) {
            giveUp(namesake);
        }
        if (gathered.isEmpty()) {
            lookupDueAtNanos = System.nanoTime() + Math.max(lastLookupNanos, LEAST_GATHERING.toNanos());
        }
        entrant.key = key;
        byKey.put(key, entrant);
        gathered.add(entrant);
    }

    private List<Entrant> openIn(Followed table) {
        return byKey.values().stream()
                .filter(each -> each.table.id() == table.id())
                .toList();
    }

    private void giveUp(Entrant entrant) {
        forget(entrant);
        entrant.state = Entrant.State.GIVEN_UP;
        if (entrant.awaitsCommit) {
            hopeless.add(entrant.table.id());
        }
    }

    /** Nothing more is wanted under its present key. */
    private void forget(Entrant entrant) {
        byKey.remove(entrant.key, entrant);
        gathered.remove(entrant);
        if (entrant.found != null && entrant.found.row() != null) {
            spill.drop(entrant.found.row());
        }
        entrant.found = null;
    }
}
