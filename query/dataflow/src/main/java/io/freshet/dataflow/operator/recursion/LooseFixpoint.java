package io.freshet.dataflow.operator.recursion;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.stream.IntStream;

/**
 * UNION, where nothing depends on the round in which a row is found. Rounds are then only an order that keeps a row from resting on itself: it
 * stays as long as it has a derivation no later than its own <em>rank</em>, and its own derivations come after that. A new row is ranked well after
 * its first derivation. So when a row has to come later than it did, those that stem from it soon absorb the difference, and the rest stay as they are.
 */
final class LooseFixpoint extends FixpointOperator {
    private static final long SLACK = Sizes.of(1 << 20, 2);

    /** In this round the rows that were taken back, and have not come again, are forgotten. */
    private static final long LAST_ROUND = Long.MAX_VALUE;

    /** A fact's rank, which is positive while it is shown. */
    private static final int RANK = 0;

    private static final long NEVER_SHOWN = 0;
    private static final long TAKEN_BACK = -1;

    private final Packing packing;
    private final KeyedTable facts;

    /** Each key is a fact's id and a round. */
    private final SortedBag derivations;

    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    LooseFixpoint(Op.Fixpoint fixpoint, Workspace workspace) {
        super(fixpoint, workspace);
        this.packing = new Packing(IntStream.range(0, fixpoint.copied()).toArray());
        this.facts = workspace.store().table(RANK + 1);
        this.derivations = workspace.store().sortedBag();
        this.cursor = derivations.cursor();
    }

    @Override
    void arrive(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            PackedRows rows = packing.pack(changes, scratch);
            facts.makeRoom();
            for (int row = 0; row < changes.size(); row++) {
                long round = changes.vector(width).word(row);
                int fact = facts.findOrAdd(rows.data(), rows.start(row), rows.keyLength(row), rows.hash(row));
                TreeKeys.appendLong(TreeKeys.start(key, facts.id(fact)), round);
                derivations.add(key, changes.diffs()[row]);
                long rank = facts.word(fact, RANK);
                if (rank <= 0 || (changes.diffs()[row] < 0 && round <= rank)) {
                    schedule(rank > 0 ? rank : round, rows.data(), rows.start(row), rows.keyLength(row), 1);
                }
            }
        }
    }

    @Override
    void settle(long round, byte[] row, int offset, int length, long count) {
        facts.makeRoom();
        int fact = facts.find(row, offset, length, (int) Hashing.hash(row, offset, length));
        if (fact == StateStore.NONE || round < facts.word(fact, RANK)) {
            return;
        }
        long rank = facts.word(fact, RANK);
        long first = firstDerivationOf(fact);
        if (rank > 0 && first > rank) {
            write(row, offset, length, rank, -1);
            rank = TAKEN_BACK;
            facts.setWord(fact, RANK, rank);
        }
        if (rank > 0) {
            return;
        }
        if (first == LAST_ROUND && (rank == NEVER_SHOWN || round == LAST_ROUND)) {
            facts.remove(fact);
        } else if (first > round) {
            schedule(first, row, offset, length, 1);
        } else {
            // One that comes again does so as early as it can.
            long shown = first + (rank == TAKEN_BACK ? 1 : SLACK);
            facts.setWord(fact, RANK, shown);
            write(row, offset, length, shown, 1);
        }
    }

    /** Nothing reads where a row stems from. */
    private void write(byte[] row, int offset, int length, long rank, long diff) {
        RowBuilder out = output.addRow(diff).addEncoded(row, offset, length);
        for (int column = packing.keyColumns(); column < width; column++) {
            out.addNull();
        }
        out.addWord(rank);
    }

    private long firstDerivationOf(int fact) {
        if (!TreeKeys.seekFirst(cursor, facts.id(fact), key)) {
            return LAST_ROUND;
        }
        cursor.copyKey(key);
        return TreeKeys.readLong(key, Integer.BYTES);
    }
}
