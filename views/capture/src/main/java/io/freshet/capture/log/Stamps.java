package io.freshet.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Likeness;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries out {@link StampedEdits}. After a partial put, a stored stamp also has the put's offset, and then the place of each column that
 * it left out, with the time of the put which gave that value.
 */
final class Stamps {
    private static final int LANE = 0;
    private static final int TIME = 1;
    private static final int OFFSET = 2;
    private static final int UNBROKEN_FROM = 3;
    private static final int FIRST_INHERITED = 3;
    private static final String COMPACTED = "compaction may have removed the record that had it";

    private final RowBuilder built = new RowBuilder();
    private final RowBuilder scratch = new RowBuilder();
    private final RowReader stamp = new RowReader();
    private final RowReader last = new RowReader();

    /** Gives the length of the row that it has stored, or 0. */
    int put(TableDef table, Slice key, Slice sentStamp, @Nullable Slice sent, Rows rows) {
        long tombstones = StampedEdits.tombstonesOf(table.id());
        Slice stored = copyOf(rows.get(table.id(), key));
        Slice tombstone = stored == null ? copyOf(rows.get(tombstones, key)) : null;
        Slice lastStamp = stored == null ? tombstone : afterColumns(stored, table);
        wrap(stamp, sentStamp);
        long lane = stamp.word(LANE);
        long time = stamp.word(TIME);
        long lastTime =
                lastStamp == null ? Long.MIN_VALUE : wrap(last, lastStamp).word(TIME);
        boolean isPartial = stamp.columns() > OFFSET;
        if (lastStamp != null && last.word(LANE) != lane && time <= lastTime) {
            if (time < lastTime || last.word(LANE) == StampedEdits.TIED) {
                return isPartial && stored != null && sent != null ? supply(table, key, sent, stored, rows) : 0;
            }
            lane = StampedEdits.TIED;
        }
        built.clear();
        Map<Integer, Long> inherited = Map.of();
        if (lane == StampedEdits.TIED) {
            StampedEdits.addFailed(
                    built, table, "whose latest records are in two partitions, with one timestamp. Send the key again");
        } else if (sent != null && isPartial && mayLackEarlierPut(stored)) {
            addWithoutUnchanged(table, sent, COMPACTED);
        } else if (sent != null) {
            addCompleted(table, sent, stored);
            inherited = isPartial ? inheritedBy(sent, stored, lastTime) : inherited;
        }
        boolean hasRow = built.length() > 0;
        built.addWord(lane).addWord(Math.max(time, lastTime));
        if (hasRow && isPartial) {
            addInherited(stamp.word(OFFSET), inherited);
        }
        Slice next = Slice.of(built);
        if (hasRow || stored != null) {
            rows.write(table.id(), key, stored, hasRow ? next : null);
        }
        if (!hasRow || tombstone != null) {
            rows.write(tombstones, key, tombstone, hasRow ? null : next);
        }
        return hasRow ? next.length() : 0;
    }

    Set<Likeness> compare(Changes edits, Database database) {
        Set<Likeness> found = EnumSet.noneOf(Likeness.class);
        while (edits.next()) {
            Slice sentStamp = StampedEdits.stampIn(edits.oldRow());
            Table rows = database.find(edits.tableId());
            TableDef table = rows == null ? null : rows.definition();
            if (sentStamp != null && rows != null && table != null) {
                Table tombstones = database.find(StampedEdits.tombstonesOf(table.id()));
                Slice stored = copyOf(rows.get(edits.key()));
                Slice tombstone = tombstones == null ? null : tombstones.get(edits.key());
                found.add(compare(table, sentStamp, edits.newRow(), stored, tombstone));
            }
        }
        return found;
    }

    Likeness compare(
            TableDef table, Slice sentStamp, @Nullable Slice sent, @Nullable Slice stored, @Nullable Slice tombstone) {
        Slice lastStamp = stored == null ? tombstone : afterColumns(stored, table);
        if (lastStamp == null) {
            return sent == null ? Likeness.UNKNOWN : Likeness.MISSING;
        } else if (wrap(last, lastStamp).word(LANE) != wrap(stamp, sentStamp).word(LANE)) {
            return Likeness.UNKNOWN;
        } else if (stamp.word(TIME) > last.word(TIME)) {
            return Likeness.DIFFERENT;
        }
        boolean isOlder = stamp.word(TIME) < last.word(TIME);
        if (stored == null) {
            return sent == null ? Likeness.SAME : isOlder ? Likeness.UNKNOWN : Likeness.MISSING;
        }
        Slice columns = new Slice(stored.data(), stored.offset(), stored.length() - lastStamp.length());
        if (sent != null && Edits.complete(sent, stored, scratch).equals(columns)) {
            return Likeness.SAME;
        }
        return isOlder ? Likeness.UNKNOWN : Likeness.DIFFERENT;
    }

    /** What is kept of a stored row's stamp once its key is gone. */
    static Slice tombstoneOf(Slice stored, TableDef table) {
        RowReader whole = wrap(new RowReader(), afterColumns(stored, table));
        return Slice.of(new RowBuilder().addWord(whole.word(LANE)).addWord(whole.word(TIME)));
    }

    private boolean mayLackEarlierPut(@Nullable Slice stored) {
        return stamp.word(UNBROKEN_FROM) != StampedEdits.UNBROKEN
                && (stored == null
                        || last.word(LANE) != stamp.word(LANE)
                        || last.columns() <= OFFSET
                        || last.word(OFFSET) < stamp.word(UNBROKEN_FROM));
    }

    /** An outdated put may still be the latest to have a value that the stored row has inherited. */
    private int supply(TableDef table, Slice key, Slice sent, Slice stored, Rows rows) {
        Map<Integer, Long> inherited = lastInherited();
        RowReader values = wrap(new RowReader(), sent);
        RowBuilder supplied = new RowBuilder();
        boolean hasNews = false;
        for (int place = 0; place < values.columns(); place++) {
            boolean isLeftOut = Edits.isUnchanged(values.data(), values.start(place));
            if (inherited.getOrDefault(place, Long.MAX_VALUE) > stamp.word(TIME)
                    || (isLeftOut && stamp.word(UNBROKEN_FROM) == StampedEdits.UNBROKEN)) {
                Edits.addUnchanged(supplied);
                continue;
            }
            hasNews = true;
            inherited.put(place, stamp.word(TIME));
            if (isLeftOut) {
                supplied.addError(absence(table, place, sent, COMPACTED));
            } else {
                supplied.addEncoded(values.data(), values.start(place), values.end(place) - values.start(place));
            }
        }
        if (!hasNews) {
            return 0;
        }
        built.clear();
        addCompleted(table, Slice.of(supplied), stored);
        built.addWord(last.word(LANE)).addWord(last.word(TIME));
        addInherited(last.word(OFFSET), inherited);
        rows.write(table.id(), key, stored, Slice.of(built));
        return built.length();
    }

    private Map<Integer, Long> inheritedBy(Slice sent, @Nullable Slice stored, long lastTime) {
        BitSet places = Edits.unchangedPlaces(sent);
        if (places.isEmpty()) {
            return Map.of();
        }
        Map<Integer, Long> before = stored == null ? Map.of() : lastInherited();
        Map<Integer, Long> times = new TreeMap<>();
        places.stream().forEach(place -> times.put(place, before.getOrDefault(place, lastTime)));
        return times;
    }

    private Map<Integer, Long> lastInherited() {
        Map<Integer, Long> times = new TreeMap<>();
        for (int at = FIRST_INHERITED; at < last.columns(); at += 2) {
            times.put((int) last.word(at), last.word(at + 1));
        }
        return times;
    }

    private void addInherited(long offset, Map<Integer, Long> times) {
        built.addWord(offset);
        times.forEach((place, time) -> built.addWord(place).addWord(time));
    }

    private void addCompleted(TableDef table, Slice sent, @Nullable Slice stored) {
        if (stored == null) {
            addWithoutUnchanged(table, sent, "no earlier record has");
            return;
        }
        Slice whole = Edits.complete(sent, stored, scratch);
        if (whole.length() > Edits.MOST_ROW_BYTES) {
            StampedEdits.addFailed(built, table, "whose row has grown past " + (Edits.MOST_ROW_BYTES >> 20) + " MB");
        } else {
            built.addEncoded(whole.data(), whole.offset(), whole.length());
        }
    }

    private void addWithoutUnchanged(TableDef table, Slice sent, String why) {
        for (int at = sent.offset(), place = 0; at < sent.offset() + sent.length(); place++) {
            int end = RowFormat.skip(sent.data(), at);
            if (Edits.isUnchanged(sent.data(), at)) {
                built.addError(absence(table, place, sent, why));
            } else {
                built.addEncoded(sent.data(), at, end - at);
            }
            at = end;
        }
    }

    private static SqlError absence(TableDef table, int place, Slice sent, String why) {
        return Edits.absence(
                table,
                place,
                SqlState.DATA_EXCEPTION,
                "an update left out, and " + why + ". Send all of the row with the key " + keyOf(table, sent));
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

    private static RowReader wrap(RowReader reader, Slice row) {
        return reader.wrap(row.data(), row.offset(), row.length());
    }

    private static @Nullable Slice copyOf(@Nullable Slice row) {
        return row == null ? null : row.copy();
    }
}
