package io.freshet.postgres.decode;

import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.CodePage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts the edits of an open transaction's first blocks into the outbox, whenever that has little else. It ends at the first block
 * that has anything but plain changes to rows with keys, and leaves the rest to the {@link Decoder}. The server keeps those rows
 * locked, so no commit that comes between can change them unless their savepoint has been rolled back.
 */
final class Draft implements Senders.Findings {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_SAVEPOINTS = 1 << 20;
    private static final int MOST_RELATIONS = 1 << 12;

    /**
     * What has been drafted.
     *
     * @param writers the transaction and the savepoints that made its changes
     * @param relations its Relation messages
     */
    record Extent(int blocks, IntSet writers, List<Frame> relations) {}

    private final Parts parts;
    private final Outbox outbox;
    private final Outbox.Tables tables;
    private final Supplier<Standing> log;
    private final Senders senders;
    private final Tuples tuples;
    private final IntSet writers = new IntOpenHashSet();
    private final List<Frame> relations = new ArrayList<>();
    private int blocks;
    private volatile boolean ended;

    Draft(Parts parts, Outbox outbox, Supplier<Standing> log, @Nullable CodePage codePage) {
        this.parts = parts;
        this.outbox = outbox;
        this.tables = outbox.tables();
        this.log = log;
        this.senders = new Senders(outbox, this, codePage);
        this.tuples = new Tuples(codePage);
    }

    Parts parts() {
        return parts;
    }

    /** Returns once it has ended. */
    void run() {
        try {
            for (int block = 0; awaitBlock(block); block++) {
                draft(parts.block(block));
            }
        } catch (SQLException | InterruptedException | RuntimeException e) {
            // The decoder comes to the same block, and reports what is wrong with it.
            end();
        }
    }

    synchronized void onBlock() {
        notifyAll();
    }

    /** Nothing is added to the outbox after this. */
    synchronized Extent end() {
        ended = true;
        notifyAll();
        return new Extent(blocks, writers, relations);
    }

    @SuppressWarnings("ReferenceEquality") // Each description is a new object.
    boolean isForPresentTables() {
        return outbox.tables() == tables;
    }

    @Override
    public void doubt(Followed table, String reason) {
        end();
    }

    @Override
    public void stranger() {
        end();
    }

    @Override
    public void lookAgain() {
        end();
    }

    private boolean awaitBlock(int block) throws InterruptedException {
        synchronized (this) {
            while (!ended && parts.blocks() <= block) {
                wait();
            }
        }
        for (boolean slack = false; !ended && !slack; ) {
            slack = outbox.awaitSlack(POLL);
        }
        return !ended;
    }

    private void draft(List<Frame> block) throws SQLException, InterruptedException {
        Extent added = new Extent(1, new IntOpenHashSet(), new ArrayList<>());
        List<byte[]> pieces = new ArrayList<>();
        RowBuilder edits = new RowBuilder();
        long oldRowBytes = 0;
        for (Frame sent : block) {
            Frame frame = sent.withoutXid();
            if (frame.type() == 'R') {
                added.relations().add(frame);
                senders.describe(frame.body(), Long.MAX_VALUE);
                continue;
            }
            Senders.Sender sender = frame.type() == 'T' ? null : senders.of(frame.relation());
            if (sender == null || !encode(frame, sender, edits)) {
                end();
                return;
            }
            added.writers().add(sent.xid());
            oldRowBytes += sender.oldRowBytes(frame.type(), log.get());
            if (oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
                pieces.add(edits.toBytes());
                edits.clear();
                oldRowBytes = 0;
            }
        }
        pieces.add(edits.toBytes());
        add(added, pieces);
    }

    /** Equal rows of a table with no key are told apart by counting, which other commits would upset. */
    private boolean encode(Frame change, Senders.Sender sender, RowBuilder edits) {
        tuples.read(change);
        return sender.keyed()
                && !(change.type() == 'I' && tuples.after().hasUnchanged())
                && tuples.encode(change.type(), sender.encoder(), edits);
    }

    private synchronized void add(Extent added, List<byte[]> pieces) {
        ended = ended || !isForPresentTables() || writers.size() > MOST_SAVEPOINTS || relations.size() > MOST_RELATIONS;
        if (!ended) {
            pieces.forEach(outbox::draft);
            blocks += added.blocks();
            writers.addAll(added.writers());
            relations.addAll(added.relations());
        }
    }
}
