package io.freshet.mirror.delivery;

import io.freshet.core.Check;
import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one pass over some rows has for one filter, which has a key or regions. A pass costs its rows, however many hands it serves. */
final class Hand {
    /** For all the hands of a pass. One that wants more than its share must read the rows by itself. */
    private static final long MOST_DEALT_BYTES = Heap.BYTES / 16;

    private final Filter filter;
    private final int batches;
    private final long mostBytes;
    private final List<RowBatch> rows = new ArrayList<>();
    private long bytes;
    private boolean isGivenUp;

    /** @param batches it wants the rows of so many of the pass's first batches */
    Hand(Filter filter, int batches, long mostBytes) {
        this.filter = filter;
        this.batches = batches;
        this.mostBytes = mostBytes;
    }

    /** The bytes that each of so many hands may take. */
    static long shareOf(int hands) {
        return MOST_DEALT_BYTES / Math.max(hands, 16);
    }

    /** Error rows go to nobody. */
    static void deal(List<RowBatch> pass, List<Hand> hands) {
        Sieve<Hand> sieve = new Sieve<>();
        Map<KeyColumns, Map<Slice, List<Hand>>> keyed = new LinkedHashMap<>();
        for (Hand hand : hands) {
            if (hand.filter.keyColumns().isEmpty()) {
                hand.isGivenUp = !sieve.add(hand, Check.notNull(hand.filter.regions(), "a dealt filter's regions"));
            } else {
                keyed.computeIfAbsent(hand.filter.keyColumns(), _ -> new HashMap<>())
                        .computeIfAbsent(hand.filter.key(), _ -> new ArrayList<>())
                        .add(hand);
            }
        }
        for (int next = 0; next < pass.size(); next++) {
            int place = next;
            RowBatch rows = pass.get(place);
            keyed.forEach((columns, byKey) -> dealByKey(place, rows, columns, byKey));
            if (!sieve.owners().isEmpty()
                    && !sieve.deal(rows, MOST_DEALT_BYTES / 16, (hand, own) -> hand.take(place, own))) {
                sieve.owners().forEach(hand -> hand.take(place, rows));
            }
        }
    }

    List<RowBatch> rows() {
        return rows;
    }

    /** Whether it has too many rows, or its filter fails. */
    boolean isGivenUp() {
        return isGivenUp;
    }

    private static void dealByKey(int place, RowBatch rows, KeyColumns columns, Map<Slice, List<Hand>> byKey) {
        RowBuilder scratch = new RowBuilder();
        Map<List<Hand>, RowBatch.Builder> found = new LinkedHashMap<>();
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            List<Hand> hands = ErrorRows.isError(row) ? null : byKey.get(columns.keyOf(row, scratch));
            if (hands != null) {
                found.computeIfAbsent(hands, _ -> RowBatch.builder()).add(row);
            }
        }
        found.forEach((hands, own) -> {
            RowBatch candidates = own.build();
            hands.forEach(hand -> hand.take(place, candidates));
        });
    }

    private void take(int place, RowBatch candidates) {
        try {
            RowBatch passed = isGivenUp || place >= batches ? RowBatch.EMPTY : filter.apply(candidates);
            bytes += passed.byteSize();
            isGivenUp |= bytes > mostBytes;
            if (!passed.isEmpty()) {
                Batches.append(rows, passed);
            }
        } catch (SqlException _) {
            isGivenUp = true;
        }
    }
}
