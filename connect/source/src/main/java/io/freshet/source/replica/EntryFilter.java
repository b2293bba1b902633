package io.freshet.source.replica;

import io.freshet.core.ClusterVersion;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.source.Selection;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.Changes;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.Patches;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts entries down to what one process reads, and leaves them entries: without the changes of other tables and keys, without updates
 * of unread columns, with nulls for unread values, and with {@link Patches} for the new rows of updates.
 */
final class EntryFilter {
    private static final int MOST_REUSED_BYTES = 128 << 10;
    private static final LogEntry NOTHING = new LogEntry.Commits(new int[0], new byte[0], List.of(), null, null);

    private final KeyRange range;
    private final Long2ObjectMap<BitSet> columns = new Long2ObjectLinkedOpenHashMap<>();
    private final RowBuilder reused = new RowBuilder();
    private final RowBuilder oldRow = new RowBuilder();
    private final RowBuilder newRow = new RowBuilder();

    EntryFilter(Selection selection) {
        this.range = selection.range();
        for (Selection.TableColumns table : selection.tables()) {
            IntStream.of(table.columns()).forEach(columns.computeIfAbsent(table.tableId(), _ -> new BitSet())::set);
        }
    }

    LongStream tables() {
        return columns.keySet().longStream();
    }

    CommittedEntry apply(CommittedEntry whole) {
        LogEntry entry = switch (whole.entry()) {
            case LogEntry.Commits commits -> {
                int[] ends = commits.ends().clone();
                yield new LogEntry.Commits(ends, cut(commits.changes(), ends), List.of(), null, null);
            }
            case LogEntry.SparseCommits commits -> {
                int[] ends = commits.ends().clone();
                yield new LogEntry.SparseCommits(
                        commits.positions(),
                        ends,
                        cut(commits.changes(), ends),
                        commits.head(),
                        commits.spoilsPieces());
            }
            case LogEntry.Piece piece ->
                new LogEntry.Piece(
                        piece.emptiedTables(), cut(piece.changes(), new int[] {piece.changes().length}), piece.start());
            case LogEntry.Begin _, LogEntry.Logged _, LogEntry.Sealing _, LogEntry.Abort _, LogEntry.Discard _ ->
                whole.entry();
            default -> NOTHING;
        };
        return new CommittedEntry(whole.parentLineage(), whole.point(), entry);
    }

    /** Moves the transactions' ends to where they are in the result. */
    private byte[] cut(byte[] changes, int[] ends) {
        RowBuilder kept = changes.length <= MOST_REUSED_BYTES ? reused.clear() : new RowBuilder();
        int start = 0;
        for (int i = 0; i < ends.length; i++) {
            for (Changes change = new Changes(changes, start, ends[i]); change.next(); ) {
                BitSet read = columns.get(change.tableId());
                if (read != null
                        && (range.count() == 1 || range.contains(change.key().hash()))) {
                    cut(changes, change, read, kept);
                }
            }
            start = ends[i];
            ends[i] = kept.length();
        }
        return kept.toBytes();
    }

    private void cut(byte[] data, Changes change, BitSet read, RowBuilder kept) {
        Slice before = change.oldRow();
        Slice after = change.newRow();
        if ((before != null && Bundles.isOne(before)) || (after != null && Bundles.isOne(after))) {
            // A bundle may shrink to one plain row, which its reader must find among the old ones.
            kept.addEncoded(data, change.start(), change.length());
            return;
        }
        Slice patch = before != null && after != null ? Patches.between(before, after, read, newRow) : null;
        if (patch == null || !Patches.changesNothing(patch)) {
            Changes.append(
                    kept,
                    change.tableId(),
                    change.key(),
                    blank(before, read, oldRow),
                    patch != null && ClusterVersion.spoken() >= 8 ? patch : blank(after, read, newRow));
        }
    }

    private static @Nullable Slice blank(@Nullable Slice row, BitSet read, RowBuilder scratch) {
        if (row == null) {
            return null;
        }
        scratch.clear();
        int end = row.offset() + row.length();
        int copied = row.offset();
        for (int at = copied, column = 0; at < end; column++) {
            int next = RowFormat.skip(row.data(), at);
            if (!read.get(column)) {
                scratch.addEncoded(row.data(), copied, at - copied).addNull();
                copied = next;
            }
            at = next;
        }
        return copied == row.offset() ? row : Slice.of(scratch.addEncoded(row.data(), copied, end - copied));
    }
}
