package io.freshet.connect.api;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.Changes;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes as a stream gives them, which is without old rows. They are packed like {@link Changes}, but where
 * the old row would be there is the old key, or nothing for an insert. The new row may have {@link #UNCHANGED} values.
 */
public final class Edits {
    public static final int MOST_ROW_BYTES = 16 << 20;

    /** A shorter value takes about as much room as its refusal would, and may be part of a key. */
    private static final int LEAST_REFUSED_BYTES = 4 << 10;

    /** Stands for a value that PostgreSQL keeps out of line, and did not send because the update left it alone. */
    private static final byte[] UNCHANGED = {11, 0, 0, 0, 0};

    /** No {@linkplain Keys key} is a lone NULL. */
    private static final Slice ANY_ROW = Slice.of(new RowBuilder().addNull());

    /** A stored error is only a code and a message. */
    private static final Pattern REFUSED_BYTES = Pattern.compile(" MB, with its (\\d{1,10}) bytes\\. [\\w ]+$");

    private Edits() {}

    public static void insert(RowBuilder out, long tableId, Slice key, Slice row) {
        Changes.append(out, tableId, key, null, row);
    }

    public static void update(RowBuilder out, long tableId, Slice oldKey, Slice key, Slice row) {
        Changes.append(out, tableId, key, oldKey, row);
    }

    public static void delete(RowBuilder out, long tableId, Slice key) {
        Changes.append(out, tableId, key, key, null);
    }

    /** The same edits, with the rows that they insert in an {@linkplain TableDef#isAppended append table} stored many under one key. */
    public static RowBuilder bundled(RowBuilder edits, long tableId) {
        RowBuilder bundled = new RowBuilder(edits.length());
        Bundles.pack(new Changes(edits.data(), 0, edits.length()), tableId, bundled);
        return bundled;
    }

    /** For a stream that doesn't know whether the key has a row: gives it this one, or with null none. The table must have a key. */
    public static void put(RowBuilder out, long tableId, Slice key, @Nullable Slice row) {
        Changes.append(out, tableId, key, ANY_ROW, row);
    }

    /** Whether this is the old key of a {@link #put}. */
    public static boolean isOfPut(@Nullable Slice oldKey) {
        return oldKey != null && oldKey.length() == 1 && oldKey.equals(ANY_ROW);
    }

    /** Adds the mark of an unchanged value to a row. It is an error value with no bytes, which no real one is. */
    public static void addUnchanged(RowBuilder row) {
        row.addEncoded(UNCHANGED, 0, UNCHANGED.length);
    }

    /** What is stored in place of a value that Freshet can't hold. It fails only the views that read it. */
    public static SqlError refusal(TableDef table, int place, SqlState state, String reason) {
        return absence(table, place, state, reason + ". Update or delete that row in PostgreSQL");
    }

    /** The same, where nothing is left to mend. */
    public static SqlError absence(TableDef table, int place, SqlState state, String reason) {
        return new SqlError(
                state,
                "column " + table.qualifiedName() + "."
                        + table.columns().get(place).name() + " has a value that " + reason);
    }

    /** For a value of this many bytes, or of 0 if it was too long to be read. */
    public static SqlError refusalOfLength(TableDef table, int place, int bytes) {
        return refusal(
                table,
                place,
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "makes its row bigger than " + (MOST_ROW_BYTES >> 20) + " MB"
                        + (bytes == 0 ? "" : ", with its " + bytes + " bytes"));
    }

    /** Whether an update has left a refused value alone, and made room for it in the whole row. */
    public static boolean makesRoomForRefused(Slice sent, Slice whole) {
        RowReader values = new RowReader().wrap(whole.data(), whole.offset(), whole.length());
        return unchangedPlaces(sent).stream()
                .filter(place -> RowFormat.tag(values.data(), values.start(place)) == RowFormat.ERROR)
                .mapToObj(place -> REFUSED_BYTES.matcher(values.error(place).message()))
                .anyMatch(size -> size.find() && whole.length() + Long.parseLong(size.group(1)) <= MOST_ROW_BYTES);
    }

    /** The row that was sent, with as many of its long values refused as it takes to be this much shorter. */
    public static Slice shorten(TableDef table, Slice row, int excess) {
        RowReader values = new RowReader().wrap(row.data(), row.offset(), row.length());
        Set<Integer> refused = new HashSet<>();
        int left = excess;
        for (int place : IntStream.range(0, values.columns())
                .boxed()
                .sorted(Comparator.comparingInt(place -> values.start(place) - values.end(place)))
                .toList()) {
            int length = values.end(place) - values.start(place);
            if (left > 0 && length >= LEAST_REFUSED_BYTES) {
                refused.add(place);
                left -= length;
            }
        }
        RowBuilder shorter = new RowBuilder();
        for (int place = 0; place < values.columns(); place++) {
            if (refused.contains(place)) {
                shorter.addError(refusalOfLength(table, place, values.length(place)));
            } else {
                shorter.addEncoded(values.data(), values.start(place), values.end(place) - values.start(place));
            }
        }
        return Slice.of(shorter);
    }

    /** The row with its unchanged values taken from the old one: itself, or a copy in {@code scratch}. */
    public static Slice complete(Slice row, Slice oldRow, RowBuilder scratch) {
        byte[] data = row.data();
        int copied = row.offset();
        int end = row.offset() + row.length();
        scratch.clear();
        for (int at = row.offset(), column = 0; at < end; at = RowFormat.skip(data, at), column++) {
            if (isUnchanged(data, at)) {
                int old = RowFormat.skip(oldRow.data(), oldRow.offset(), column);
                scratch.addEncoded(data, copied, at - copied);
                scratch.addEncoded(oldRow.data(), old, RowFormat.skip(oldRow.data(), old) - old);
                copied = at + UNCHANGED.length;
            }
        }
        return copied == row.offset() ? row : Slice.of(scratch.addEncoded(data, copied, end - copied));
    }

    public static BitSet unchangedPlaces(Slice row) {
        BitSet places = new BitSet();
        for (int at = row.offset(), place = 0; at < row.offset() + row.length(); at = RowFormat.skip(row.data(), at)) {
            places.set(place++, isUnchanged(row.data(), at));
        }
        return places;
    }

    /** Whether {@link #complete} can be called with this old row, or null for none. */
    public static boolean canComplete(Slice row, @Nullable Slice oldRow) {
        byte[] data = row.data();
        int oldAt = oldRow == null ? 0 : oldRow.offset();
        for (int at = row.offset(); at < row.offset() + row.length(); at = RowFormat.skip(data, at)) {
            if (oldRow != null && oldAt < oldRow.offset() + oldRow.length()) {
                oldAt = RowFormat.skip(oldRow.data(), oldAt);
            } else if (isUnchanged(data, at)) {
                return false;
            }
        }
        return true;
    }

    public static boolean isUnchanged(byte[] data, int at) {
        return RowFormat.tag(data, at) == RowFormat.ERROR && RowFormat.payloadLength(data, at) == 0;
    }
}
