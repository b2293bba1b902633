package io.freshet.postgres.decode;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the parts of transactions that the server sends before they end, and passes each on at its commit, as if it had been
 * sent whole. The server does not announce every savepoint that is rolled back, so the changes made under one count only once it
 * is known to have committed.
 */
final class Reassembly {
    /** Takes keepalives, and the frames of whole transactions in the order of their commits. */
    interface Next {
        void accept(Frame frame) throws SQLException, InterruptedException;

        /** An open transaction has another block. */
        default void onBlock(Parts parts) {}

        /** A transaction has committed. Says how much of it has been drafted, if any. */
        default Draft.@Nullable Extent endDraft(Parts parts) {
            return null;
        }

        /** Returns whether its draft counts, now that the transaction has begun. */
        default boolean adopt(Parts parts) throws SQLException, InterruptedException {
            return false;
        }

        /** Gives up a transaction's draft, if it has one that doesn't count. */
        default void withdraw(Parts parts) {}
    }

    interface Outcomes {
        /** Those of a committed transaction's savepoints that were rolled back. */
        IntSet rolledBack(IntSet savepoints) throws SQLException, InterruptedException;
    }

    /** A Relation message, and how many came before it. */
    private record Arrival(long number, Frame frame) {}

    /** A transaction that has been sent in part, and the last Relation message for each of its relations. */
    private record Open(Parts parts, SequencedMap<Long, Arrival> described) {}

    private final Spill spill;
    private final Outcomes outcomes;
    private final Next next;
    private final Int2ObjectMap<Open> open = new Int2ObjectOpenHashMap<>();

    /** For each relation, the message that the server takes a whole transaction to be read by. */
    private final Map<Long, Arrival> inForce = new HashMap<>();

    /** Relation messages that the server counts as sent, and that had no transaction to go with. */
    private final SequencedMap<Long, Frame> owed = new LinkedHashMap<>();

    private @Nullable Open receiving;
    private long arrivals;

    Reassembly(Spill spill, Outcomes outcomes, Next next) {
        this.spill = spill;
        this.outcomes = outcomes;
        this.next = next;
    }

    /** Whether the next change will name its transaction or savepoint. */
    boolean isInPart() {
        return receiving != null;
    }

    void accept(Frame frame) throws SQLException, InterruptedException {
        if (frame.isKeepalive()) {
            next.accept(frame);
        } else if (receiving != null) {
            keep(receiving, frame);
        } else {
            switch (frame.type()) {
                case 'S' ->
                    receiving =
                            open.computeIfAbsent(frame.xid(), _ -> new Open(new Parts(spill), new LinkedHashMap<>()));
                case 'c' -> commit(frame);
                case 'A' -> abort(frame);
                case 'B' -> begin(frame);
                case 'R' -> {
                    inForce.put(frame.relation(), new Arrival(arrivals++, frame));
                    next.accept(frame);
                }
                default -> next.accept(frame);
            }
        }
    }

    private void keep(Open transaction, Frame frame) throws SQLException {
        switch (frame.type()) {
            case 'E' -> receiving = null;
            case 'R' -> {
                Frame relation = frame.withoutXid();
                transaction.described().putLast(relation.relation(), new Arrival(arrivals++, relation));
                add(transaction.parts(), frame);
            }
            case 'I', 'U', 'D', 'T' -> add(transaction.parts(), frame);
            default -> {} // Types and origins say nothing that is needed.
        }
    }

    private void add(Parts parts, Frame frame) throws SQLException {
        if (parts.add(frame)) {
            if (spill.isFull()) {
                throw new Streaming.Impossible(
                        "a capture node's disk has no room for a transaction that has yet to commit");
            }
            next.onBlock(parts);
        }
    }

    private void abort(Frame frame) {
        Open transaction = frame.abortsAll() ? open.remove(frame.xid()) : null;
        if (transaction != null) {
            next.withdraw(transaction.parts());
            transaction.parts().drop();
        }
    }

    /** One that leaves no change is not passed on, since a stream that starts again may not send it at all. */
    private void commit(Frame commit) throws SQLException, InterruptedException {
        Open transaction = open.remove(commit.xid());
        if (transaction == null) {
            return;
        }
        Parts parts = transaction.parts();
        Draft.Extent drafted = next.endDraft(parts);
        boolean begun = false;
        int block = 0;
        if (drafted != null
                && !drafted.writers().isEmpty()
                && rolledBack(drafted.writers(), commit.xid()).isEmpty()) {
            begun = true;
            begin(commit.asBegin());
            if (next.adopt(parts)) {
                block = drafted.blocks();
                for (Frame relation : drafted.relations()) {
                    next.accept(relation);
                }
            }
        }
        next.withdraw(parts);
        for (parts.endBlock(); block < parts.blocks(); block++) {
            for (Frame frame : kept(parts.block(block), commit.xid())) {
                if (!begun && frame.type() != 'R') {
                    begun = true;
                    begin(commit.asBegin());
                }
                if (begun) {
                    next.accept(frame);
                } else {
                    owed.putLast(frame.relation(), frame);
                }
            }
        }
        if (begun) {
            next.accept(commit.asCommit());
        }
        parts.drop();
        transaction.described().forEach((relation, own) -> {
            Arrival other = inForce.get(relation);
            if (other == null || other.number() < own.number()) {
                inForce.put(relation, own);
            } else if (!Arrays.equals(own.frame().message(), other.frame().message())) {
                owed.putLast(relation, other.frame());
            }
        });
    }

    /** A Relation message is kept whatever became of its savepoint, since the server may not send it again. */
    private List<Frame> kept(List<Frame> block, int xid) throws SQLException, InterruptedException {
        IntSet undone = rolledBack(IntOpenHashSet.toSet(block.stream().mapToInt(Frame::xid)), xid);
        return block.stream()
                .filter(frame -> frame.type() == 'R' || !undone.contains(frame.xid()))
                .map(Frame::withoutXid)
                .toList();
    }

    private IntSet rolledBack(IntSet writers, int xid) throws SQLException, InterruptedException {
        IntSet savepoints = new IntOpenHashSet(writers);
        savepoints.remove(xid);
        return savepoints.isEmpty() ? savepoints : outcomes.rolledBack(savepoints);
    }

    private void begin(Frame begin) throws SQLException, InterruptedException {
        next.accept(begin);
        while (!owed.isEmpty()) {
            next.accept(owed.pollFirstEntry().getValue());
        }
    }
}
