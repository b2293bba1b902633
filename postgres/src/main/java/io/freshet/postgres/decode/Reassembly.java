package io.freshet.postgres.decode;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.util.ArrayList;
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
    /** The savepoints of this many bytes of changes are asked about together. */
    private static final int BATCH_BYTES = 2 << 20;

    /** Takes keepalives, and the frames of whole transactions in the order of their commits. */
    interface Next {
        void accept(Frame frame) throws SQLException, InterruptedException;
    }

    interface Outcomes {
        /** Those of a committed transaction's savepoints that were rolled back. */
        IntSet rolledBack(IntSet savepoints) throws SQLException, InterruptedException;
    }

    /** A Relation message, and how many came before it. */
    private record Arrival(long number, Frame frame) {}

    /** A transaction that has been sent in part, and the last Relation message for each of its relations. */
    private record Open(FrameQueue frames, SequencedMap<Long, Arrival> described) {}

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
                    receiving = open.computeIfAbsent(
                            frame.xid(), _ -> new Open(new FrameQueue(spill), new LinkedHashMap<>()));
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
                transaction.frames().add(frame);
            }
            case 'I', 'U', 'D', 'T' -> transaction.frames().add(frame);
            default -> {} // Types and origins say nothing that is needed.
        }
        if (spill.isFull()) {
            throw new Streaming.Impossible(
                    "a capture node's disk has no room for a transaction that has yet to commit");
        }
    }

    private void abort(Frame frame) {
        Open transaction = frame.abortsAll() ? open.remove(frame.xid()) : null;
        if (transaction != null) {
            transaction.frames().clear();
        }
    }

    /** One that leaves no change is not passed on, since a stream that starts again may not send it at all. */
    private void commit(Frame commit) throws SQLException, InterruptedException {
        Open transaction = open.remove(commit.xid());
        if (transaction == null) {
            return;
        }
        boolean begun = false;
        while (!transaction.frames().isEmpty()) {
            for (Frame frame : nextKept(transaction.frames(), commit.xid())) {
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
    private List<Frame> nextKept(FrameQueue frames, int xid) throws SQLException, InterruptedException {
        List<Frame> batch = new ArrayList<>();
        IntSet savepoints = new IntOpenHashSet();
        for (long bytes = 0; bytes < BATCH_BYTES && !frames.isEmpty(); ) {
            Frame frame = frames.remove();
            batch.add(frame);
            savepoints.add(frame.xid());
            bytes += frame.bytes().length;
        }
        savepoints.remove(xid);
        IntSet undone = savepoints.isEmpty() ? savepoints : outcomes.rolledBack(savepoints);
        batch.removeIf(frame -> frame.type() != 'R' && undone.contains(frame.xid()));
        batch.replaceAll(Frame::withoutXid);
        return batch;
    }

    private void begin(Frame begin) throws SQLException, InterruptedException {
        next.accept(begin);
        while (!owed.isEmpty()) {
            next.accept(owed.pollFirstEntry().getValue());
        }
    }
}
