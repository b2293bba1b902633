package io.freshet.connect.api;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import java.nio.ByteBuffer;

/**
 * The keys in {@link Edits} of a followed table hold PostgreSQL's text for each column of its primary key, since a read by key
 * looks under that. That of a row with no key is a digest of its values. A table that has several {@link Part}s puts a tag before each.
 */
public final class Keys {
    /** The tag of keys that have none. */
    public static final long WHOLE = 0;

    private Keys() {}

    /** The tag for a part's positive number. */
    public static long tag(long number, boolean counted) {
        return number << 1 | (counted ? 1 : 0);
    }

    /** Starts a key. What follows may not start with a NULL. */
    public static RowBuilder start(RowBuilder key, long tag) {
        return tag == WHOLE ? key.clear() : key.clear().addNull().addWord(tag);
    }

    public static long tagOf(Slice key) {
        return key.data()[key.offset()] == RowFormat.NULL ? RowFormat.word(key.data(), key.offset() + 1) : WHOLE;
    }

    /** Whether a key of this table is a digest. */
    public static boolean isDigest(TableDef table, Slice key) {
        long tag = tagOf(key);
        return tag == WHOLE ? table.primaryKey().isEmpty() && !table.isDeclared() : (tag & 1) == 1;
    }

    /** The key under which one of several equal rows is stored. */
    public static Slice numbered(Slice digest, long number) {
        return Slice.of(ByteBuffer.allocate(digest.length() + Long.BYTES)
                .put(digest.data(), digest.offset(), digest.length())
                .putLong(number)
                .array());
    }

    public static Slice digestOf(Slice numbered) {
        return new Slice(numbered.data(), numbered.offset(), numbered.length() - Long.BYTES);
    }
}
