package io.freshet.capture.log;

import io.freshet.connect.api.StampedEdits;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.expiry.Expirer;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import java.util.stream.Stream;

/**
 * An {@link Expirer.Step} as one edit among a transaction's. The leader has worked it out from rows that edits on their way may yet change, so it
 * has a hash of each in the old row's place, and is made whole or not at all. A step that only deletes keyed rows leaves out just those
 * that have changed, since one busy key would otherwise hold up all.
 */
public final class ExpiryEdits {
    /** No key is two NULLs, and a stamp is longer. */
    private static final Slice MARK = Slice.of(new byte[2]);

    /** In the old row's place, from cluster version 8: each change stands by itself. */
    private static final Slice SEPARATE = Slice.of(new byte[1]);

    /** Likewise, and each row leaves its stamp, as a deleted one does. */
    private static final Slice LEAVING_STAMPS = Slice.of(new byte[3]);

    private ExpiryEdits() {}

    /**
     * Encodes a step.
     *
     * @param leavesStamps for a table of {@link StampedEdits} whose older puts may be yet to come, from cluster version 8
     */
    public static byte[] of(Expirer.Step step, boolean leavesStamps) {
        RowBuilder guarded = new RowBuilder();
        RowBuilder hash = new RowBuilder();
        Changes.of(step.changes())
                .forEach((table, key, oldRow, newRow) -> Changes.append(
                        guarded,
                        table,
                        key,
                        oldRow == null ? null : Slice.of(hash.clear().addWord(oldRow.hash())),
                        newRow));
        RowBuilder edit = new RowBuilder();
        boolean areSeparate = ClusterVersion.spoken() >= 8
                && step.rule().rollups().isEmpty()
                && !step.rule().table().primaryKey().isEmpty();
        Changes.append(
                edit,
                step.rule().table().id(),
                MARK,
                leavesStamps ? LEAVING_STAMPS : areSeparate ? SEPARATE : MARK,
                Slice.of(guarded));
        return edit.toBytes();
    }

    static boolean isOne(Changes edit) {
        return MARK.equals(edit.key())
                && Stream.of(MARK, SEPARATE, LEAVING_STAMPS).anyMatch(mark -> mark.equals(edit.oldRow()));
    }

    /** Makes it, unless a table is gone or a row is no longer as it was. */
    static void apply(Changes edit, Database database, Rows rows) {
        Slice guarded = Check.notNull(edit.newRow(), "an expiry's changes");
        RowBuilder changes = new RowBuilder();
        for (Changes each = new Changes(guarded.data(), guarded.offset(), guarded.offset() + guarded.length());
                each.next(); ) {
            if (!database.defines(each.tableId())) {
                return;
            }
            Slice stored = rows.get(each.tableId(), each.key());
            Slice hash = each.oldRow();
            if (hash == null
                    ? stored == null
                    : stored != null && stored.hash() == RowFormat.word(hash.data(), hash.offset())) {
                Changes.append(changes, each.tableId(), each.key(), stored, each.newRow());
                if (stored != null && LEAVING_STAMPS.equals(edit.oldRow())) {
                    TableDef table =
                            Check.notNull(database.table(each.tableId()).definition(), "the table's definition");
                    Changes.append(
                            changes,
                            StampedEdits.tombstonesOf(table.id()),
                            each.key(),
                            null,
                            Stamps.tombstoneOf(stored, table));
                }
            } else if (MARK.equals(edit.oldRow())) {
                return;
            }
        }
        Changes.of(changes.toBytes()).forEach(rows::write);
    }
}
