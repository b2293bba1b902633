package io.freshet.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Carries out {@link StampedEdits}. */
final class Stamps {
    private final RowBuilder built = new RowBuilder();
    private final RowBuilder scratch = new RowBuilder();

    /** Gives the length of the row that it has stored, or 0. */
    int put(TableDef table, Slice key, Slice stamp, @Nullable Slice sent, Rows rows) {
        long tombstones = StampedEdits.tombstonesOf(table.id());
        Slice stored = copyOf(rows.get(table.id(), key));
        Slice tombstone = stored == null ? copyOf(rows.get(tombstones, key)) : null;
        Slice last = stored == null ? tombstone : afterColumns(stored, table);
        long lane = laneOf(stamp);
        long time = timeOf(stamp);
        if (last != null && laneOf(last) != lane && time <= timeOf(last)) {
            if (time < timeOf(last) || laneOf(last) == StampedEdits.TIED) {
                return 0;
            }
            lane = StampedEdits.TIED;
        }
        built.clear();
        if (lane == StampedEdits.TIED) {
            StampedEdits.addFailed(
                    built, table, "whose latest records are in two partitions, with one timestamp. Send the key again");
        } else if (sent != null) {
            addCompleted(table, sent, stored);
        }
        boolean hasRow = built.length() > 0;
        Slice next = Slice.of(built.addWord(lane).addWord(last == null ? time : Math.max(time, timeOf(last))));
        if (hasRow || stored != null) {
            rows.write(table.id(), key, stored, hasRow ? next : null);
        }
        if (!hasRow || tombstone != null) {
            rows.write(tombstones, key, tombstone, hasRow ? null : next);
        }
        return hasRow ? next.length() : 0;
    }

    private void addCompleted(TableDef table, Slice sent, @Nullable Slice stored) {
        if (stored != null || Edits.canComplete(sent, null)) {
            Slice whole = stored == null ? sent : Edits.complete(sent, stored, scratch);
            if (whole.length() > Edits.MOST_ROW_BYTES) {
                StampedEdits.addFailed(
                        built, table, "whose row has grown past " + (Edits.MOST_ROW_BYTES >> 20) + " MB");
            } else {
                built.addEncoded(whole.data(), whole.offset(), whole.length());
            }
            return;
        }
        for (int at = sent.offset(), place = 0;
                at < sent.offset() + sent.length();
                at = RowFormat.skip(sent.data(), at), place++) {
            if (Edits.isUnchanged(sent.data(), at)) {
                built.addError(Edits.absence(
                        table,
                        place,
                        SqlState.DATA_EXCEPTION,
                        "an update left out, and no earlier record has. Send all of the row with the key "
                                + keyOf(table, sent)));
            } else {
                built.addEncoded(sent.data(), at, RowFormat.skip(sent.data(), at) - at);
            }
        }
    }

    private static String keyOf(TableDef table, Slice row) {
        return table.primaryKey().stream()
                .map(place -> ValueType.of(table.columns().get(place).type())
                        .format(Datum.decode(row.data(), RowFormat.skip(row.data(), row.offset(), place))))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static Slice afterColumns(Slice row, TableDef table) {
        int at = RowFormat.skip(row.data(), row.offset(), table.columns().size());
        return new Slice(row.data(), at, row.offset() + row.length() - at);
    }

    private static long laneOf(Slice stamp) {
        return RowFormat.word(stamp.data(), stamp.offset());
    }

    private static long timeOf(Slice stamp) {
        return RowFormat.word(stamp.data(), RowFormat.skip(stamp.data(), stamp.offset()));
    }

    private static @Nullable Slice copyOf(@Nullable Slice row) {
        return row == null ? null : row.copy();
    }
}
