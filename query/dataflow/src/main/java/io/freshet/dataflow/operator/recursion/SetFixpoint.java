package io.freshet.dataflow.operator.recursion;

import static io.freshet.dataflow.state.StateStore.NONE;

import io.freshet.core.Hashing;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * UNION: each distinct row is given once, in the first round that derives it. All its derivations are counted by round.
 * When the first is lost the row is taken back, and comes again in the round of the next one if that is still there by
 * then.
 */
final class SetFixpoint extends FixpointOperator {
    /** The blob of the row as it was given, or none. */
    private static final int SHOWN = 0;

    private static final int SHOWN_ROUND = 1;
    private static final int ROW_AT = 2 * Integer.BYTES;

    private final Packing packing;
    private final KeyedTable facts;
    private final Blobs shownRows;
    /** Each key is a fact's id, a round, and the row as it was written in that derivation. */
    private final SortedBag derivations;

    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    SetFixpoint(Op.Fixpoint fixpoint, Workspace workspace) {
        super(fixpoint, workspace);
        IntStream canonical = IntStream.rangeClosed(width + 1, 2 * width);
        this.packing = new Packing(
                IntStream.concat(canonical, IntStream.range(0, width)).toArray(), width);
        this.facts = workspace.store().table(2);
        this.shownRows = facts.blobs(SHOWN);
        this.derivations = workspace.store().sortedBag();
        this.cursor = derivations.cursor();
    }

    @Override
    void arrive(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            PackedRows rows = packing.pack(changes, scratch);
            facts.makeRoom();
            for (int row = 0; row < changes.size(); row++) {
                int round = (int) changes.vector(width).word(row);
                int start = rows.start(row);
                int keyLength = rows.keyLength(row);
                int fact = facts.findOrAdd(rows.data(), start, keyLength, rows.hash(row));
                TreeKeys.appendInt(TreeKeys.start(key, facts.id(fact)), round);
                key.addElements(ROW_AT, rows.data(), start + keyLength, rows.length(row) - keyLength);
                derivations.add(key, changes.diffs()[row]);
                schedule(round, rows.data(), start, keyLength, 1);
            }
        }
    }

    @Override
    void settle(long round, byte[] row, int offset, int length, long count) {
        facts.makeRoom();
        int fact = facts.find(row, offset, length, (int) Hashing.hash(row, offset, length));
        if (fact == NONE) {
            return;
        }
        if (!TreeKeys.seekFirst(cursor, facts.id(fact), key)) {
            hide(fact);
            facts.remove(fact);
            return;
        }
        cursor.copyKey(key);
        int first = TreeKeys.readInt(key, Integer.BYTES);
        if (first > round) {
            if (facts.word(fact, SHOWN_ROUND) <= round) {
                hide(fact);
            }
            schedule(first, row, offset, length, 1);
        } else if (!isShown(fact, first)) {
            hide(fact);
            facts.setWord(fact, SHOWN, shownRows.add(key.elements(), ROW_AT, key.size() - ROW_AT));
            facts.setWord(fact, SHOWN_ROUND, first);
            write(fact, 1);
        }
    }

    /** Whether the fact is shown as the derivation in {@link #key}. */
    private boolean isShown(int fact, int round) {
        int blob = (int) facts.word(fact, SHOWN);
        if (blob == NONE || facts.word(fact, SHOWN_ROUND) != round) {
            return false;
        }
        byte[] shown = shownRows.get(blob);
        return Arrays.equals(shown, 0, shown.length, key.elements(), ROW_AT, key.size());
    }

    private void hide(int fact) {
        if (facts.word(fact, SHOWN) != NONE) {
            write(fact, -1);
            shownRows.remove((int) facts.word(fact, SHOWN));
            facts.setWord(fact, SHOWN, NONE);
        }
    }

    private void write(int fact, long diff) {
        byte[] row = shownRows.get((int) facts.word(fact, SHOWN));
        output.addRow(diff).addEncoded(row, 0, row.length).addWord(facts.word(fact, SHOWN_ROUND));
    }
}
