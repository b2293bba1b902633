package io.freshet.source.state;

import io.freshet.core.Check;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Filler;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.RowBlock;
import io.freshet.storage.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Adds {@link RowBlock}s to a table within one turn of its loop. Other threads help, each with the blocks of a stretch at a time. */
public final class BulkLoad {
    private static final int MOST_HELPERS = 7;
    private static final int ROWS_PER_HELPER = 4096;
    private static final int PREFETCHED = 32;

    private final Pool pool;
    private final Storage storage;

    /** Its number counts through all the blocks. */
    public record Row(int number, Slice key, Slice value) {}

    /** @param touched see {@link Filler#prefetch} */
    private record Outcome(int rows, long bytes, List<Row> refused, int touched) {}

    public BulkLoad(Pool pool, Storage storage) {
        this.pool = pool;
        this.storage = storage;
    }

    /**
     * Adds the rows whose keys are new to the table, and gives the others in their order.
     *
     * @param expected see {@link LogEntry.Load}
     * @param withheld for the rows that are not to be added in any case. Any thread may ask it.
     */
    public List<Row> addNew(Table table, List<RowBlock> blocks, long expected, Predicate<Row> withheld) {
        return add(table, blocks, expected, withheld, false);
    }

    /** Does on a replica what the voters did. */
    public void replay(Database database, LogEntry.Load load) {
        Table table = database.table(load.tableId());
        int[] skipped = load.skipped();
        List<Row> left =
                add(table, load.blocks(), load.expected(), row -> Arrays.binarySearch(skipped, row.number) >= 0, true);
        Check.that(left.size() == skipped.length, "%s already has some rows that are new", table);
        Changes.of(load.changes()).forEach(database::write);
    }

    private List<Row> add(Table table, List<RowBlock> blocks, long expected, Predicate<Row> withheld, boolean allNew) {
        int[] firsts = new int[blocks.size() + 1];
        Arrays.setAll(
                firsts, i -> i == 0 ? 0 : firsts[i - 1] + blocks.get(i - 1).rows());
        List<Row> refused = new ArrayList<>();
        if (table.takesFiller() && !blocks.isEmpty()) {
            fill(table, blocks, firsts, expected, withheld, allNew).forEach(outcome -> refused.addAll(outcome.refused));
            refused.sort(Comparator.comparingInt(Row::number));
        } else {
            for (int i = 0; i < blocks.size(); i++) {
                Cursor rows = new Cursor(blocks.get(i).plain());
                IntStream.range(firsts[i], firsts[i + 1]).forEach(number -> refused.add(rows.next(number)));
            }
        }
        // What a filler refuses depends on what has spilled, and what is left must be the same on every node.
        List<Row> left = new ArrayList<>();
        for (Row row : refused) {
            if (withheld.test(row) || table.get(row.key) != null) {
                left.add(row);
            } else {
                table.write(row.key, null, row.value);
            }
        }
        return left;
    }

    private List<Outcome> fill(
            Table table, List<RowBlock> blocks, int[] firsts, long expected, Predicate<Row> withheld, boolean allNew) {
        int rows = firsts[blocks.size()];
        long bytes = RowBlock.plainBytesOf(blocks);
        table.base().reserve(expected, expected * (bytes / rows), storage.roomBytes());
        Filler filler = table.base().filler(rows, bytes, allNew);
        Outcome[] outcomes = new Outcome[blocks.size()];
        SideBySide.run(pool, Math.min(MOST_HELPERS, rows / ROWS_PER_HELPER), Filler.STRETCHES, stretch -> {
            for (int i = 0; i < outcomes.length; i++) {
                if (blocks.get(i).stretch() == stretch) {
                    outcomes[i] = fill(filler, blocks.get(i), firsts[i], withheld);
                }
            }
        });
        Arrays.stream(outcomes).forEach(outcome -> table.finish(filler, outcome.rows, outcome.bytes));
        return List.of(outcomes);
    }

    private static Outcome fill(Filler filler, RowBlock block, int first, Predicate<Row> withheld) {
        byte[] plain = block.plain();
        Cursor ahead = new Cursor(plain);
        Cursor rows = new Cursor(plain);
        long[] places = new long[PREFETCHED];
        List<Row> refused = new ArrayList<>();
        long bytes = 0;
        int touched = 0;
        for (int done = 0; done < block.rows(); done += PREFETCHED) {
            int count = Math.min(PREFETCHED, block.rows() - done);
            for (int i = 0; i < count; i++) {
                places[i] = ahead.next(0).key.place();
            }
            touched += filler.prefetch(places, count);
            for (int i = 0; i < count; i++) {
                Row row = rows.next(first + done + i);
                Check.that(Filler.stretchOf(places[i]) == block.stretch(), "a row is in the wrong block");
                if (withheld.test(row) || !filler.add(places[i], row.key, row.value)) {
                    refused.add(row);
                } else {
                    bytes += row.key.length() + row.value.length();
                }
            }
        }
        return new Outcome(block.rows() - refused.size(), bytes, refused, touched);
    }

    private static final class Cursor {
        private final byte[] plain;
        private int at;

        Cursor(byte[] plain) {
            this.plain = plain;
        }

        Row next(int number) {
            return new Row(number, nextValue(), nextValue());
        }

        private Slice nextValue() {
            Slice value = new Slice(plain, RowFormat.payloadOffset(plain, at), RowFormat.payloadLength(plain, at));
            at = value.offset() + value.length();
            return value;
        }
    }
}
